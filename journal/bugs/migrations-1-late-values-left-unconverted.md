# migrations-1: a late value was applied unconverted

Status: fixed.

**How it showed.** A migration turned dollars into cents by a subquery or a join. A write that had missed it then added 3 to 1,000 cents, or set a price to 7, and was `applied`.
So it was after `REPLACE`, an upsert, or a trip through a temporary table. A conversion that passed through a second column also left the late value as it was.

**The cause.** Only statements that work on each row by itself are repeated for late writes, and the others were passed over. And a late update's own value always won over a conversion's output that was made from other columns.

**The fix.** The schema records the columns that such a statement computes from their own values, and each `sum` that it assigns to (`SideEffectKind::Converted`). A late value for one loses whole, as `SchemaChanged`.
The store's part now counts every rewrite that it has seen, so a write that is made afterwards is not mistaken for a late one. A value that goes through a second column is followed there and back.

Two migrations can also convert a column together: one copies it out, and a later one brings it back. So a missed overwrite counts as a conversion if any earlier migration has drawn on the column, whether or not the author had seen that one
(`may_return_to` in `state/translation.rs`). This holds only for migrations that have the mark of [check-1](check-1-lost-migration-called-malformed.md), so logs that exist keep their verdicts.

**The tests.** The three in `rows/tests/fold/late_writes.rs` that start with `a_late_value_`. Two failed without the fix, and the third has the backfills and seeds that must not make a write lose.
`a_late_value_loses_if_two_migrations_together_have_converted_its_column` was expected to fail, and the test after it has writes that miss only the second.

**The cost.** Rules of format 6. The test goes by a statement's text. So `SET name = name || '-2' WHERE id IN (SELECT …)` makes every late write of `name` lose, inserts too, whichever rows it changed.
A late value also loses to the overwrite of a column that a migration once read for an unrelated reason. A folder's schema has one more kind of side effect.
A column without a merge rule that no migration has drawn on still takes the late value after an overwrite. If the app itself had copied its values out, that cannot be told from a backfill.

**Attacked.** A conversion through an alias got round it: [breaker-1](breaker-1-conversion-through-an-alias.md), now fixed.

[Random histories across an upgrade](../random-histories-across-an-upgrade.md) found nothing more. `a_late_value_still_applies_after_migrations_that_are_not_revised` now holds the older verdict in place.
