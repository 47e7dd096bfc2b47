# verdicts-8: a restore puts a moved row back in the store

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** A private task was in the store again, and a newcomer read it.

**Cause.** A third circle kept it as the deleted parent of its rows.

**Fix.** From format 8 a move leaves no parents.

**Test.** `attacks/reused_keys.rs`, `a_restore_puts_no_row_back_in_the_store_that_was_moved_out_of_it`.

**Cost.** Those rows can be restored only once the task is moved back.
