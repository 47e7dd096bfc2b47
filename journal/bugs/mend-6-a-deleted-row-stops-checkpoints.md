# mend-6: a very large deleted row stopped checkpoints

Status: fixed.

**How it showed.** A migration had grown a row to 13 MB of control characters, which take 77 MB as JSON. After a delete of that row, every checkpoint that covered the delete failed as `BadCheckpoint`, until the retention had passed.

**Cause.** The record of a deleted row could be longer than the 64 MiB that a checkpoint's frame holds.

**Fix.** A checkpoint carries a record of over 56 MiB without its content (`state/deletions.rs`). No undo can bring such a row back, and one on the loading device counts it as left, as on the others.

**Test.** `a_deleted_row_that_is_too_long_for_a_checkpoint_does_not_stop_checkpoints`, in `crates/circlestore-rows/tests/fold/large_rows.rs`, failed without the fix.

**Cost.** Checkpoints have records of the new kind `too long`. Only the devices that have folded the delete list that row's content.

**Attacked.** Only by reading. A made-up `too long` record inserts nothing, and raises the count of rows that an undo has left.
