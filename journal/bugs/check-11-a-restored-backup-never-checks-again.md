# check-11: a restored backup never checks its writes again

Status: fixed.

**How it showed.** Ben's device is restored from a backup, and takes a new id. At any later time he makes two writes. A dishonest relay gives a receipt for the first, and logs only the second.
Ben loads a checkpoint past both. The first write is `applied`, and is in nobody's rows. On a device that was never restored it ends with `NoVerdict`.

**Cause.** It came with [the fix of check-10](check-10-a-backups-write-gets-no-verdict.md). `are_in_doubt` in `sync/receive/expected_writes.rs` made no comparison on a device that had a former id, and a device has that for good.
But another copy can have sent only the writes that are older than the new id.

**Fix.** Under a new id, the expected count and hash say nothing at first, and again whenever they count a write that is older than the id. They are then taken from the audience's state, as after a restart, and compared from there on.

**Test.** `nor_does_it_on_a_restored_backup_that_has_long_had_its_new_id`, in `crates/circlestore/tests/attacks/drops.rs`, failed without the fix.

**Cost.** A device that has changed its id keeps one small record for each of its audiences, even those that it never writes to. No format changes.
Writes that a load passes together with an older one are still not compared, which is part of [admitted-u](admitted-u-a-dropped-write-passes-for-applied.md).

**Attacked.** By someone who had not written the fix. Staged: the dropped write is the first to the store under the new id, or the first to a circle that is younger than that id.
Both end with `NoVerdict`, and as `applied` if the fix is undone. They are tests in `drops.rs`. A second change of id, and a restart in between, were not tried.
