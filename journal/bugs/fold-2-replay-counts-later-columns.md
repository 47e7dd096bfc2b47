# fold-2: a replayed circle measured a row with columns that were added later

Status: fixed.

**How it showed.** An update left a row just under 8 MiB, and applied. A migration then added a column with a default of 100 bytes. On a device that joined afterwards the update lost, and the circle's readers differed for good.

**Cause.** A device replays a circle in today's tables, and the bound counted every value that it read there.

**Fix.** It counts the columns that the row has at the write's position.

**Test.** `a_column_that_is_added_later_does_not_count_towards_the_bound_when_a_circle_is_replayed` in `crates/circlestore-rows/tests/fold/large_rows.rs`.

**Cost.** A rule of format 6.

**Attacked.** The attack ran a write that loses at the bound, then an added, dropped, filled, emptied or rebuilt column, then two newcomers. All digests agreed.
