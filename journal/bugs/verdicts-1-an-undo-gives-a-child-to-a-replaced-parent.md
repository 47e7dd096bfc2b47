# verdicts-1: an undo gives a child to the row that the same write put under its parent's key

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** One write deleted Rosa's bed and inserted Omar's. Its undo gave him her insulin.

**Cause.** `REPLACE`, and a delete and an insert of one key, travel as an update. So the children were filed as deleted, and their parent was not.

**Fix.** [The key passes](../passed-keys.md#a-delete-and-an-insert-in-one-write). A first fix only filed the former row, and [was taken out](core-1-to-3-a-filed-row-whose-key-did-not-pass.md).

**Test.** `fold/passed_keys.rs`: `an_undo_gives_no_child_to_the_row_that_has_its_parents_key`, and the two that follow it.

**Cost.** To undo what an edit by `REPLACE` has taken by accident, the new row must first be deleted, unless its key is a UUID.
