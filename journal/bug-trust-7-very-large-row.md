# trust-7: deleting one very large row stopped every reader

Status: partly fixed.

**How it showed.** A member grew one row to 170 MB, a column at a time, and deleted it. Its JSON in the record of deletions was more than SQLite holds, and every sync failed.

**Cause.** Nothing bounded a row.

**Fix.** From format 6 a write loses as `CheckFailed` if it leaves a row with more than 8 MiB of text and blobs, and with more than before. In any format a deleted row of more than 128 MiB is not noted for an undo.
In a store of format 5, a circle's row of that size which is set aside can still stop that circle's readers. Raising the store prevents new ones.

**Test.** `from_format_6_a_row_cannot_grow_beyond_8_mib_and_a_larger_one_can_shrink` in `crates/circlestore-rows/tests/fold/peers_bytes.rs`. The bound of 128 MiB has no test of its own.

**Cost.** A rule of format 6. An imported row that is larger cannot grow. A spanning write's update of a plain column has no guard, so it can lose in its circle alone if another write has just brought that row near the bound.
