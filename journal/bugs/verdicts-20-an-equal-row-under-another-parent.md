# verdicts-20: an equal row under another parent passes for the same

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** Omar's morning round got the insulin of Rosa's.

**Cause.** Rows were compared by their own values alone.

**Fix.** [Holders](../passed-keys.md#holders).

**Test.** `attacks/reused_keys.rs`, `an_equal_row_under_another_parent_is_another_row`.

**Cost.** That of holders.
