# verdicts-2: an undo misses a parent that was moved, set aside or migrated away

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** A dose came back under a new medication with the old number.

**Cause.** Only deletes left records to compare.

**Fix.** [Holders](../passed-keys.md#holders).

**Test.** `attacks/reused_keys.rs`, `an_undo_gives_no_child_to_another_row_however_its_parent_left`.

**Cost.** That of holders.
