# fold-3: a row of over 8 MiB that was set aside could never be restored

Status: fixed.

**How it showed.** A row of 10 MB from before the raise to format 6 was set aside with its parent. Its restore lost as `CheckFailed`, and with it that of every other row which the delete had set aside there.

**Cause.** The bound took the restore's insert for a row that grew from nothing.

**Fix.** It applies only to a stored row. A new one has fitted in a write, or was in the table before.

**Test.** `a_row_beyond_the_bound_that_was_set_aside_can_be_restored` in `crates/circlestore-rows/tests/fold/large_rows.rs`.

**Cost.** A rule of format 6.

**Attacked.** A circle's row of 9.9 MB that was set aside came back by a restore and by an undo. A deleted one does not (probe-4).
