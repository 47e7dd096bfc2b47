# A queued delete with a large cascade stopped its device for good

Status: fixed. The rows of a large delete wait on disk ([large deletes](../large-deletes.md)). The rest of this page is from before that.

**How it showed.** A delete that reached hundreds of megabytes in the device's circles failed as `StorageFailed`. If the rows came after the delete was queued, every sync failed so.

**Cause.** All that a queued write had done was kept in one column, with each row that it set aside a second time as JSON. SQLite allows a row 10⁹ bytes.

**Fix.** An undo of over 1 MB is kept in pieces, in a table of its own (`storage/stored_undo.rs`). More than 1 MB of conflicts is left out of it, and the write is then folded like any other when the log confirms it.

**Test.** `a_queued_delete_may_reach_more_than_fits_in_one_row`, in `storage/rebase/tests.rs`. It lowers SQLite's limit to 2 MB, and failed before the fix.

**Cost.** The folder has one more table, and a commit runs one more small statement.

**What is left.** The fold of one write still holds all the rows that it reaches in memory, on every reader, and a queued write's undo is encoded in memory before it is cut. Ending that needs a fold that works in slices, and it has not been built.

A shorter way was tried, and taken out again: a cascade kept only each row's keys and references. That ends the growth of the undo, but the deleted values are needed after the verdict: for the digest, for the conflicts of rows that are set aside,
for the record from which a delete is undone, and to take a queued write off. Sixteen of the fold's first 229 tests changed their outcome, with wrong rows among them. Each of those uses would have to read its rows from disk, where a write that loses must find them too.

`a_small_delete_does_not_hold_all_the_rows_that_it_reaches_in_memory`, in `crates/circlestore-rows/tests/fold/costs.rs`, is expected to fail.

**Attacked.** Two queued deletes each came to reach megabytes of rows. They were taken off and put back, one undo shrank to fit its column again, and both were confirmed. The device ended as one that had not queued them, with no piece left.
That is now the test before the first. That a purge and a fresh enrolment cover the table of pieces was only read.
