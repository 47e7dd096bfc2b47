# Migrations defeated `merge: sum` and `merge: first`

Status: fixed.

**How it showed.** After a migration had moved or filled such a column, a late write overwrote a confirmed one, or was added to a constant. A rebuild with a subquery left the rule behind.

**Cause.** A late write was judged by the rule of the column that a conversion writes, and not of those that it reads. A migration gave no row a new version. And only write rules had to be carried over to a namesake.

**Fix.** A conversion reads a value with a rule only after it has been merged into the stored row. If that column is gone or converted, the write loses as `SchemaChanged`. So does an insert that is merged into a row, and an addition to a NULL that has been filled with
something other than zero. A `first` column gets a new version if a statement changes it that late writes do not go through. A new table or column that takes the name of one with a merge rule must state a rule.

**Tests.** In `crates/circlestore-rows/tests/fold/late_writes.rs`, from `a_late_write_to_a_column_with_a_merge_rule_does_not_overwrite_what_a_migration_made_of_it` on.

**Cost.** Rules of format 6. Some late writes that applied now lose.

**Attacked.** With sums that were converted by a subquery, a join, `REPLACE`, an upsert, a temporary table and a second column. Each took a late amount unconverted, which is [migrations-1](migrations-1-late-values-left-unconverted.md).
