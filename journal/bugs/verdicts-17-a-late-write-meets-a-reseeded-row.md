# verdicts-17: a late write lands on the row that a migration has put under its key

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** 6 g applied as 6 mg.

**Cause.** Only rows from a query counted as replacing others.

**Fix.** Where a migration both removes and inserts rows, each changed key passes. See [Holders](../passed-keys.md#holders). Refusing every late write to the table would have lost those to other rows.

**Test.** `attacks/lost_predecessors.rs`, `a_late_change_is_kept_if_a_migration_has_overwritten_replaced_or_archived_its_row`.

**Cost.** A late edit of a reseeded row is kept as `RowDeleted`.
