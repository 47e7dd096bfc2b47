# mended-9: one bad block near the end of an encrypted folder silently takes back what a sync had received

Status: open.

**Found by** independent testing of [K25's fix](K25-damage-to-a-folder.md).

**How it showed.** After a clean `sync`, one block was zeroed. The device showed older rows, with no error, until its next sync. Its unsent commits survived.

**Cause.** What a device receives is committed without waiting for the disk, and closing does not move the sync mark. Damage above the mark passes for a write that a power cut has torn.

**Fix.** None was attempted. Syncing the file and moving the mark when a device closes or goes idle would end it.

**Test.** `damage_does_not_take_back_an_unsynced_commit_of_a_file_that_was_closed`, in `crates/circlestore-pages/tests/pages/decay.rs`, is an expected failure.

**Cost.** None.
