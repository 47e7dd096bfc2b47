# engines-8: `restore --from-archive` succeeded without an imported store's rows

Status: fixed. Found by independent testing of a cluster's disasters.

**How it showed.** No newcomer could load them.

**Cause.** It lacked the check of checkpoints that other restores make.

**Fix.** It makes that check after stopping each store, and fails as `ChunkLost`. The rows do not come back from a device: the store needs a backup or the mirror.

**Test.** `a_restore_from_the_archive_names_a_lost_checkpoint_whose_rows_are_nowhere_else`.

**Cost.** The command reads those checkpoints.
