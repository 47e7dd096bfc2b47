# mend-1: a late value was overwritten, or left unconverted, after a conversion in several steps

Status: fixed.

**How it showed.** Random migrations turned dollars into cents in two to four steps, and plain SQLite said what a write just before them would have left. In about one case of fifteen, a late write was `applied` with another result.

| the migrations | a late price of 7 became |
| --- | --- |
| fill another column by a join, and then set the price from it, under a `WHERE` or by `coalesce` | NULL, or the old price in cents |
| copy the prices out through a generated column, and bring them back | 7 |
| copy the rows out, and bring them back by `REPLACE`, or by a delete and an insert in separate migrations | 7 |
| set the price to a constant, and then overwrite it from a copy that the author had seen | 7 |
| rename the column or the table, and in a later migration fill one that has its old name | a value under the new name only |

**Cause.** A statement that works on each row was repeated for the late write, although one of its inputs had come from a statement that was not. And the checks for the other routes each looked at one migration, or at the columns that a statement names.

**Fix.** A late value loses as `SchemaChanged` in each case.

- Within a migration, a column is *stale* once such a statement has assigned to it, and so is whatever is made from it (`Flow::is_stale`). Across migrations, `mixes_in_a_copy` and `stale_after` in `state/translation.rs` do the same.
- Reading a generated column counts as reading what it is made from.
- Deleting rows and inserting a query's are recorded apart, so they count together whichever migrations they are in.
- A name counts as passed on if it is the one that the write's author knew.

**Tests.** The last four in `crates/circlestore-rows/tests/fold/late_writes.rs`. Three failed without the fix, and the fourth has a conversion that must still be repeated.

**Cost.** Rules of format 6, for migrations that have [the mark](check-1-lost-migration-called-malformed.md), so logs that exist keep their verdicts. A folder's schema has three more kinds of side effect. More late writes lose, with their content kept.

**Attacked.** [Random histories across an upgrade](../random-histories-across-an-upgrade.md) found no device that disagreed, and no log of e911abe3 that replays otherwise. They do not compare a late value with plain SQLite.
