# tables-10: a row whose key another takes is not listed, and an undo gives that one its children

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** After a delete and a renumbering in one write, the undo said `left: 0` and gave Rosa's insulin to Omar.

**Cause.** Only net deletes were filed, and an undo took any row with the parent's key for the parent.

**Fix.** The fold files displaced rows and updated keys. An undo asks `PassedKeys`. A restore runs a displaced row's delete actions. See [Keys that pass to other rows](../passed-keys.md).

**Test.** `fold/passed_keys.rs`, `an_undo_gives_no_child_to_the_row_that_has_its_parents_key`, and three more.

**Cost.** One small record for each updated key. Children no longer return to a different row that was inserted under the old key.
