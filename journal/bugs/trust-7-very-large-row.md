# trust-7: deleting one very large row stopped every reader

Status: fixed.

**How it showed.** A member grew one row to 170 MB, a column at a time, and deleted it. Its JSON in the record of deletions was more than SQLite holds, and every sync failed.

**Cause.** Nothing bounded a row.

**Fix.** From format 6 a write loses as `CheckFailed` if [a long value](fold-1-spanning-update-meets-the-row-bound.md) of its leaves a row with more than 8 MiB of text and blobs, and with more than before. In any format a deleted row of more than 128 MiB is not noted for an undo.
A conflict whose text SQLite could not hold keeps NULL for its longest values, and leaves out a parent that is so large. Only format 5 lets a row grow so far, and its readers stopped there.

**Test.** `from_format_6_a_row_cannot_grow_beyond_8_mib_and_a_larger_one_can_shrink` in `crates/circlestore-rows/tests/fold/peers_bytes.rs`. `in_format_5_a_row_whose_text_no_conflict_can_hold_does_not_stop_its_circle` in `large_rows.rs` beside it needs 4 GB, so it runs only with `--ignored`.

**Cost.** A rule of format 6. An imported row that is larger cannot grow. In format 5, the longest values of a row with a gigabyte of JSON are gone for good once it is deleted or set aside.

**Attacked.** A row of 170 MB was grown and deleted through a relay in format 5, and syncs went on. The bound itself had three faults: [fold-1](fold-1-spanning-update-meets-the-row-bound.md), [fold-2](fold-2-replay-counts-later-columns.md) and [fold-3](fold-3-large-row-cannot-be-restored.md).
