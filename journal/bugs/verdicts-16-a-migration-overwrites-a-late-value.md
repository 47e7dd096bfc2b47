# verdicts-16: a late value vanishes under a migration's `UPDATE` with a `WHERE`

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** A correction applied, and was nowhere.

**Cause.** With a `WHERE` the column counted as one of its own inputs.

**Fix.** The device also converts the row with its former value and with an unrelated one. If all three end the same, the write loses with its content. Comparing only the first two would also refuse what `upper` merely respells.

**Test.** `attacks/lost_predecessors.rs`, `a_late_change_is_kept_if_a_migration_has_overwritten_replaced_or_archived_its_row`.

**Cost.** One more conversion for each changed value.
