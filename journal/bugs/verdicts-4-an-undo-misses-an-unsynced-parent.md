# verdicts-4: an undo misses a new parent that is undecided or unread

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** Rosa's drip came back to Omar.

**Cause.** Only the undoing device compared rows, and only with confirmed deletes.

**Fix.** [Holders](../passed-keys.md#holders).

**Test.** `attacks/reused_keys.rs`, `an_undo_gives_no_child_to_a_row_that_is_undecided_or_unread`.

**Cost.** That of holders.
