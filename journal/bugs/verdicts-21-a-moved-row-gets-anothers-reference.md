# verdicts-21: an undo sets a reference on a row that a move has brought under that key

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** Another circle's note became Rosa's.

**Cause.** A moved row never counted as a new one.

**Fix.** [Holders](../passed-keys.md#holders).

**Test.** `attacks/reused_keys.rs`, `an_undo_sets_no_reference_on_a_row_that_a_move_has_brought_under_that_key`.

**Cost.** That of holders.
