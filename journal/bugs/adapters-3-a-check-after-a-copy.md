# adapters-3: a check after a copy was not repeated, and the drop erased a saved value

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** A revision copied some rows, checked that none was left, and dropped the original. A row that had come meanwhile was lost.

**Cause.** No read after a copy counted for a later drop.

**Fix.** Every read counts. Only a bare count of the copy's source or target may differ, and only if the copy has taken every row of the synced source.

**Test.** `test_a_check_after_a_copy_is_repeated_if_the_copy_leaves_a_row_behind`. It failed without the fix.

**Cost.** A rebuild that looks at its copy now fails as `Busy` if a write reaches those tables during the commit.
