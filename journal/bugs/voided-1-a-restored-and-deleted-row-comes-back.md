# voided-1: a row that was restored and then deleted comes back with its author

Status: partly fixed. It remains if the author returns only after the delete has been forgotten, a retention later.

**Found by** a review of the first fix of `voided restore`.

**How it showed.** Ben restores a lost insert, and Ada deletes the row. Its author returns, sends her insert again, and the row is back for everyone.

**Cause.** Inserts are restored without waiting for their author, since her repeat loses as a duplicate. Once the row is gone it does not.

**Fix.** Before it sends such a write, a device catches up and looks for deletes of its rows since the resume. If there is one, the write goes out withdrawn, and loses as `DuplicateKey`. Deletes that she had read before the loss do not count (`sync/recovery/later_deletes.rs`). See [the design](../restoring-lost-changes.md).

**Test.** `a_restored_row_that_is_then_deleted_stays_deleted_when_its_author_returns` and `a_lost_insert_still_follows_the_lost_delete_that_had_freed_its_key`, in `attacks/voided_rows.rs`. The rest is an expected failure in `attacks/resuming/gaps.rs`.

**Cost.** Lost writes go out only once their device is current. A delete that is logged during that very round trip counts as concurrent.
