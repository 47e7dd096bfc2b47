# fold-1: the bound on a row's size could split a spanning write

Status: fixed.

**How it showed.** A write inserted a store row and set a circle's column to 100 bytes. Another write had just brought that row near 8 MiB. The store's part applied and the circle's lost, which breaks promise 5.

**Cause.** An update of a plain column goes out with no guard, since nothing could make it lose. The bound of [trust-7](trust-7-very-large-row.md) now could.

**Fix.** Only a long value can break the bound: one of more than 2 MiB divided by the number of columns. A spanning write that updates to a long value is guarded against every write to its circle. The fold and the guard ask the same function, in `fold/row_size.rs`.

**Test.** `a_spanning_write_that_the_bound_could_stop_in_its_circle_is_guarded_against_every_write` in `crates/circlestore-rows/tests/fold/large_rows.rs`.

**Cost.** A rule of format 6. A row can reach about 10 MiB, and a spanning write with a long value may be sent again.

**Attacked.** The attack ran spanning updates of 100 to 162,000 bytes against a nearly full row, also across migrations that add columns or double the value. Each applied or lost whole.
