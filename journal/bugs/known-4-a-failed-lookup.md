# known-4: `#N/A` becomes a shared circle

Status: fixed. Found by a review of the known issues.

**How it showed.** Two carers of different teams were moved to a circle named `#N/A`.

**Cause.** Any text was a name.

**Fix.** Spreadsheets' errors and exports' nulls are bad lines in any column that is read. A new circle with a name such as `n/a` is doubted, since that could be meant.

**Test.** `a_bad_line_is_named_with_its_cause`, in `cli/src/directory/file.rs`.

**Cost.** No circle in a file can be named `NULL`.
