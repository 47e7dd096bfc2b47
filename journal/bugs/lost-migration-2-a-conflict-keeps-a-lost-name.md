# lost-migration-2: a conflict from after a lost rename cannot be restored

Status: fixed. It is also K69.

**Found by** an attack on the fix of [seeds-17](seeds-17-a-value-lands-in-another-migrations-column.md).

**How it showed.** A lost migration renames a circle's table or column, and two members then insert the same key. The circle resumes with the right rows. Restoring the loser's conflict fails as `CannotRestore`.

**Cause.** A conflict keeps the names that held at its position, and the resumed store's schema has never had those.

**Fix.** A device that leaves lost migrations gives later conflicts the names at the cut (`take_back_names`). Each device that has such a conflict has read the rename, so all do the same, and their digests agree.

**Test.** `a_conflict_from_after_a_lost_rename_can_be_restored`, in `attacks/resuming.rs`.

**Cost.** None.
