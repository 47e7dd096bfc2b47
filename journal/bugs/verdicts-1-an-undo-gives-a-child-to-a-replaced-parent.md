# verdicts-1: an undo gives a child to the row that the same write put under its parent's key

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** One write deleted Rosa's bed and inserted Omar's. Its undo gave him her insulin.

**Cause.** `REPLACE`, and a delete and an insert of one key, travel as an update. So the children were filed as deleted, and their parent was not.

**Fix.** A part lists each such update of a row whose children it takes, and the fold files the former row. An undo compares that with the present row, and leaves the children out while they differ.
A restore or a retry cannot tell a replacement from an update, so it lists both.

Letting the key pass was rejected. Many apps edit by `REPLACE`, and each such edit would turn every concurrent edit and child into a conflict.

**Test.** `fold/passed_keys.rs`: `an_undo_gives_no_child_to_the_row_that_has_its_parents_key`, and the two that follow it.

**Cost.** One more list in format 8's `Handovers`, and one record for each such row. To undo what an edit by `REPLACE` has taken by accident, the row must first get its former values, or be deleted.
