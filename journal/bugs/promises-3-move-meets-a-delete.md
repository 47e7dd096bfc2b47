# promises-3: a move that met a delete in the store was set aside in both circles

Status: fixed.

**How it showed.** An outsider's delete of a row's parent reached the log just before a move of that row. The move applied, and both circles kept a copy. An undo brought the row back where it had come from, and a restore made two.

**Cause.** The delete had set the row aside in the old circle. The move's own delete of the missing row passed, and the orphan rule set the inserted row aside too.

**Fix.** A move's guards now name the store's tables from which a delete could reach its rows. The relay refuses an overtaken move, the device reads the delete, and the move loses whole. One copy is kept, in the old circle.

Any other write that deletes a row which has already been set aside still applies, and the conflict stays. Each reader now notes that row, and those that would have gone with it, among the write's deletions (`state/deleted_since.rs`). A restore or an undo
of the conflicts leaves such rows out, and undoing the later write brings them back. That record is no part of the state, so this changes no verdict and holds in format 5 too.

The record is renewed past the retention for as long as a conflict has the row (`state/renewals.rs`). A row under a write rule is noted if the writer could have deleted it. Leaving it out then takes the same right, or a manager:
anyone else's restore fails as `NotPermitted`, and her undo counts the rows as left.

The fold looks through 1 MiB of conflicts at most. Where there are more, it notes the bare key, and the search is completed when a restore or an undo is drafted, or when that record expires.

For a row under a write rule, the fold also keeps the deleter's roles beside the bare keys, so the completed search can judge her.
No vouch covers a checkpoint's records, and a forged one must not have a manager discard a protected row. So a checkpoint carries such a delete only as a claim. A device that has only the claim neither discards the row
nor brings it back: its restore fails as `CannotRestore`, and its undo counts the rows as left. A device that has folded the delete can restore them. So can any, once the doubted row has been inserted again, or its user has [undone the claimed delete](records-2-a-claim-blocks-a-restore-for-good.md).
A record that expired while an undecided write hid its conflict was lost: see [records-3](records-3-a-record-expires-beneath-a-dismissal.md).

**Test.** `a_move_that_meets_a_delete_in_the_store_loses_and_leaves_one_copy_to_bring_back` in `crates/circlestore/tests/attacks/moves.rs`. The tests in `crates/circlestore-rows/tests/fold/undeleting.rs` that have `whose_delete_applied` or `write_rule` in their names are for the other deletes. Those two cases had brought the row back, behind a mebibyte and after a load.

**Cost.** A move is sent again if any delete from those tables overtakes it. The relay sees those tables' numbers, as it does for a write that goes early. A circle's delete that finds no row makes readers look through up to 1 MiB of conflicts, and 4 MiB of deletions if it finds one there. Behind more conflicts, once they are resolved, such a delete can be undone only on a device that had completed its search. When a circle's deletions expire, its set-aside rows are read once.
A member who publishes a false claim holds up that restore on the devices that load it, until their users undo the claimed delete. A circle's checkpoints have records of the new kind `claimed`, which an older reader never inserts.
One that an older program has published has no claims.

**Attacked.** [Random histories across an upgrade](../random-histories-across-an-upgrade.md) had deletes of rows that were set aside, restores and undos, and all devices agreed. They had no moves, no write rules and no mebibyte of conflicts.

True and false claims were then staged on devices that load a checkpoint, which found records-2. The expiry beneath a dismissal was staged too, and was real.
By reading, a checkpoint cannot pair false keys with a device's own `roles` record, since a loader passes over the positions that it holds. A purge deletes the new kinds with the circle's other records.
The program of 256507fc loaded a circle's checkpoint with a claim, and this one loaded one of its checkpoints. Undos and restores applied on both. The deleted row came back in both, as the cost implies.
