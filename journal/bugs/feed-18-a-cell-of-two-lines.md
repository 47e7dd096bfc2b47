# feed-18: a quoted address of two lines refuses the file

Status: fixed. Found by independent testing of the connectors, and of reports as reports-11.

**How it showed.** The file failed as `BadDirectory`, so no leaver was removed.

**Cause.** One delimiter in a cell's later line counted as a swallowed row.

**Fix.** A cell of several lines is refused only if its quote is not closed properly, or one of its lines is a valid row.

**Test.** `a_quoted_cell_may_have_several_lines_unless_they_are_rows`, in `cli/src/directory/file.rs`.

**Cost.** None.
