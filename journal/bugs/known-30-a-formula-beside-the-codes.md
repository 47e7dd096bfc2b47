# known-30: the file of codes carries a formula

Status: fixed. Found by a review of the known issues.

**How it showed.** A name that began with `=` was printed unchanged beside everyone's codes.

**Cause.** Cells were only quoted for CSV.

**Fix.** A cell that begins like a formula gets an apostrophe.

**Test.** `no_cell_beside_a_code_is_a_formula`, in `cli/src/directory/report.rs`.

**Cost.** Such an id differs from the file's, except in `--json`.
