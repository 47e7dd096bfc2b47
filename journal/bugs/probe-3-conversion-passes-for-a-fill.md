# probe-3: a late value was applied unconverted after a conversion that passed for filling NULLs

Status: fixed.

**How it showed.** A migration turned dollars into cents by `coalesce(excluded.price, price)`, by `coalesce(x.price, 0)` over a join, or under `WHERE o.price IS NULL`. Another copied the prices out, set them to NULL and filled them again. A write that had missed it set a price to 7, and was `applied`.

**Cause.** [The test for a conversion](breaker-1-conversion-through-an-alias.md) let through whatever looked like filling NULLs. It did not ask whose column was tested, or where the NULLs were from.

**Fix.** Each assignment by a statement that cannot be repeated for one row is now recorded (`Assignment` in `schema/migrate/side_effects.rs`), and counts as a conversion unless it is shown to be one of two things.

- A fill tests the updated row's own column, which the migration has not changed before. It is harmless unless an earlier missed migration may have made the NULLs.
- A replacement reads nothing that can hold the column's values. It is harmless unless the same migration converts the column too, a later one computes it from others, or an earlier migration has copied it.

A late value also loses if such a statement has read its column, and the column's name has passed to another.

**Tests.** `a_late_value_loses_to_a_conversion_that_only_looks_like_filling_nulls`, in `crates/circlestore-rows/tests/fold/late_writes.rs`, failed without the fix. The test after it has the fills that must still pass.

**Cost.** Rules of format 6, for migrations that have [the mark](check-1-lost-migration-called-malformed.md), so logs that exist keep their verdicts. A folder's schema has one more kind of side effect.
More late writes lose as `SchemaChanged`, with their content kept: one migration may change a column and then fill its NULLs from the same column.
A constant still lets a late value pass, as in `SET price = 700 WHERE price = 7 AND id IN (SELECT …)`. That cannot be told from a correction of some rows, after which the later write should win.

**Attacked.** By some thousands of random conversions in several steps, against plain SQLite. No false fill passed, but other routes did: [mend-1](mend-1-conversion-by-a-detour.md), now fixed.
