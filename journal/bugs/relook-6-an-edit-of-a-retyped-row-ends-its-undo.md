# relook-6: an undo leaves out the children of a row that was typed in again and edited

Status: fixed.

**Found by.** Independent testing of the fixes to keys.

**How it showed.** The undo failed as `NothingToUndo`.

**Cause.** It compared the deleted row with the present values.

**Fix.** The fold compares them when the row arrives. See [Holders](../passed-keys.md#holders).

**Test.** `attacks/reused_keys.rs`, `an_undo_returns_children_to_a_row_that_was_typed_in_again_and_edited`.

**Cost.** That of holders.
