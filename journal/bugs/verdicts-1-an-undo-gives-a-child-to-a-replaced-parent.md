# verdicts-1: an undo gives a child to the row that the same write put under its parent's key

Status: open.

**Found by.** Independent testing of verdicts.

**How it showed.** One write deleted Rosa's bed and inserted Omar's. Its undo gave him her insulin.

**Cause.** `REPLACE`, and a delete and an insert of one key, travel as an update.

**Considered.** The part could list the key as passed. But `REPLACE` is how many apps edit a row, and the two uses make the very same changes. Each such edit would then turn every concurrent edit and child into a conflict, and the children that a `REPLACE` takes by accident could never be undone. It was not built.

**Test.** An expected failure in `attacks/unfixed_rows.rs`.
