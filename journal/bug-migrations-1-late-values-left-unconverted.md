# migrations-1: a late value was applied unconverted

Status: partly fixed.

**How it showed.** A migration turned dollars into cents by a subquery or a join. A write that had missed it then added 3 to 1,000 cents, or set a price to 7, and was `applied`.
So it was after `REPLACE`, an upsert, or a trip through a temporary table. A conversion that passed through a second column also left the late value as it was.

**The cause.** Only statements that work on each row by itself are repeated for late writes, and the others were passed over. And a late update's own value always won over a conversion's output that was made from other columns.

**The fix.** The schema records the columns that such a statement computes from their own values, and each `sum` that it assigns to (`SideEffectKind::Converted`). A late value for one loses whole, as `SchemaChanged`.
The store's part now counts every rewrite that it has seen, so a write that is made afterwards is not mistaken for a late one. A value that goes through a second column is followed there and back.

**The tests.** The three in `rows/tests/fold/late_writes.rs` that start with `a_late_value_`. Two failed without the fix, and the third has the backfills and seeds that must not make a write lose.

**The cost.** Rules of format 6. The test goes by a statement's text. So `SET name = name || '-2' WHERE id IN (SELECT …)` makes every late write of `name` lose, inserts too, whichever rows it changed.
A column without a merge rule that is overwritten from other values still takes the late value. So does one that gets its own back by a subquery in a later migration than the one that copied them out.
`a_late_value_loses_if_two_migrations_together_have_converted_its_column` shows that, and is expected to fail.

**Attacked.** A conversion through an alias got round it: [breaker-1](bug-breaker-1-conversion-through-an-alias.md), now fixed.
