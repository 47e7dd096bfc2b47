# procedures-3: `move` keeps the damage in its early copy

Status: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** An object of a photo was damaged in the cluster's storage after the early copy. `move` succeeded, and retired the folder with the only sound chunk.

**Cause.** A copy skips the chunks that its destination lists. Only `backup` read those back.

**Fix.** `restore` and `move` read back each store that the destination already had, and copy again what is damaged. `restore --from-archive` does not, since reading every file would prolong an outage, and it retires no copy.

**Test.** `a_move_mends_a_photo_that_was_damaged_in_its_early_copy`.

**Cost.** `move` reads the whole early copy while the old relay is stopped.
