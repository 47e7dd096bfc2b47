# known-15: an undo skips a conversion from a generated column

Status: fixed.

**Found by.** A review of what the journal and the docs admit, and then a script on the real programs.

**How it showed.** The restored visit had nothing billed.

**Cause.** Reading a generated column counted as reading other rows.

**Fix.** From format 8 the conversion computes it first (`compute_formulas`).

**Test.** `attacks/late_values.rs`, `an_undo_repeats_a_statement_that_reads_a_generated_column`.

**Cost.** None.
