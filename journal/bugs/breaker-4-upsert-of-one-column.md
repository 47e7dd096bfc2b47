# breaker-4: a migration's upsert of one column made every late write lose

Status: fixed.

**How it showed.** After `INSERT … SELECT … ON CONFLICT DO UPDATE SET price = …` in a migration, late deletes and late updates of other columns lost as `SchemaChanged`.

**The cause.** Every upsert counted as removing rows, so the table counted as refilled with copies.

**The fix.** An upsert counts so only if it assigns to the key, for which `rowid` now counts as a name too. Otherwise it is judged as an update, and the rule of [breaker-1](breaker-1-conversion-through-an-alias.md) sees what its query reads. Late values of the converted column still lose.

**The test.** `an_upsert_of_one_column_makes_only_the_late_values_of_that_column_lose`, in `rows/tests/fold/late_writes.rs`, failed without the fix.

**The cost.** A rule of format 6.

**Attacked.** The attack ran upserts by `excluded`, a row value and the column itself. Late values lost, and late deletes applied. `coalesce(excluded.price, price)` gets round it (probe-3).
