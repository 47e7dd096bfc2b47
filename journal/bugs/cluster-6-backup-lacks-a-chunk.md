# A backup that lacked the only copy of the rows reported success

Status: fixed.

**How it showed.** With one chunk damaged, `backup` and `restore` succeeded in silence, and a new device got no rows.

**Cause.** A copy left out damaged chunks with a message that no command showed, and never noticed missing ones.

**Fix.** A copy now replays the destination from its snapshot, and reads back every chunk that a trim point or an imported store's first rows stand on. One that has rotted in the destination is copied again.
If neither side has it, the copy fails with `ChunkLost`, and an earlier backup keeps its old trim points. The other stores are still copied. Other damaged chunks are named on stderr.

**Tests.** `a_copy_that_lacks_the_only_chunk_with_some_rows_fails_by_name`, `a_chunk_that_has_rotted_in_a_backup_is_copied_again` and `a_backup_does_not_take_trim_points_that_stand_on_a_lost_chunk`. All failed before.

**Cost.** Every copy reads those checkpoints, and the log since the snapshot, once more. A store with a lost chunk cannot be moved until its trim point stands on another checkpoint.

**Attacked.** An imported store's first checkpoint was damaged and backed up. The backup failed as `ChunkLost` (`a_backup_fails_by_name_if_a_chunk_of_the_first_rows_is_damaged`).
