# admitted-f: `ON DELETE SET DEFAULT` could not be undone, and a very large parent is not kept

Status: fixed in format 7. A large parent is part of the circle's state, so every device believes it ([undoing](../undoing.md)). The rest of this page is from before that.

**How it showed.** An undo brought the parent back, left its children at their default, and said that nothing was left.

**Cause.** The writer carries out `SET DEFAULT` and sends it as updates. Readers noted only references that had become NULL.

**Fix.** A write that deletes now also has its changes to such references noted. An undo sets those that still have their default.

A circle's conflicts do not keep a deleted store row whose JSON is over 16 MiB. A device now keeps that write's deletions past the retention, for as long as it has those conflicts (`state/renewals.rs`), and an undo brings everything back.
Checkpoints leave such renewed records out, since they would show outsiders that a circle has a conflict.
A restore takes such a parent from those records too, if the rows that it brings back need it (`capture/restore.rs`).
For a device that joins after the retention, the circle's own checkpoints carry such a parent, as a record that is in no digest. That device keeps it for as long as it has the conflicts, and passes it on.

**Tests.** `an_undo_sets_the_references_that_still_have_the_default_which_the_delete_gave_them` and `a_parent_too_large_for_the_conflicts_can_be_undeleted_for_as_long_as_they_are_there`, in `crates/circlestore-rows/tests/fold/undeleting.rs`. Beside them are `a_restore_brings_back_a_parent_of_any_size` and `a_restore_brings_back_only_the_large_rows_that_its_own_rows_need`.
`a_device_that_joins_after_the_retention_restores_a_parent_of_any_size` used to fail.

**Cost.** One more record for each such child, for the retention. Members keep what such a write deleted for longer. A circle's checkpoint grows by each row of over 8 MiB that such a write deleted, in a record of the new kind `parent`, which an older reader passes over.

**Still open.** No vouch covers that record, and any member can publish one. So it is not believed for a table with `write: admins` or `write: author`, where it could have an admin insert a forged row.
There a device that joins after the retention still fails to restore, as `ParentMissing`. The circle's own rows are all kept, and any device that was there can restore them.
A hash of the parent in the conflicts would change the digest for deletes that logs already hold. `a_device_that_joins_after_the_retention_restores_a_large_parent_that_only_admins_may_write` is expected to fail.

**Attacked.** [Random histories across an upgrade](../random-histories-across-an-upgrade.md) had `SET DEFAULT` with undos, also of deletes that e911abe3 had folded, and all devices agreed. They had no very large parents.
A large parent was also restored with a small parent of its own, after a migration, and after it had been typed in again. Nothing was found, and that is now the last test of `undeleting.rs`.
Made-up `parent` records were staged, and did harm in two ways: see [records-4](records-4-made-up-parents.md). A device that has the true parent from both checkpoints passes it on.
By reading, the record has only a store row, goes with its circle in a purge, and loses dropped columns like the others.
