# verdicts-10: rows that an undo has left out go to another parent at the next one

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** The second undo gave Rosa's medication to Ruth.

**Cause.** Conflicts that were carried over lost their position and their `parents`.

**Fix.** [Holders](../passed-keys.md#holders).

**Test.** `attacks/reused_keys.rs`, `a_restore_leaves_out_the_rows_whose_parents_key_another_has_until_their_own_is_back`.

**Cost.** That of holders.
