# verdicts-3: an undo follows a unique value to another row

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** A drip came back to the next patient in Rosa's bed.

**Cause.** Only primary keys were compared.

**Fix.** [Holders](../passed-keys.md#holders).

**Test.** `attacks/reused_keys.rs`, `an_undo_gives_no_child_to_another_row_however_its_parent_left`.

**Cost.** That of holders.
