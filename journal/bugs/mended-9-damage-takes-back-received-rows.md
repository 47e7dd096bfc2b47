# mended-9: one bad block near the end of an encrypted folder silently takes back what a sync had received

Status: partly fixed.

**Found by** independent testing of [K25's fix](K25-damage-to-a-folder.md).

**How it showed.** After a clean `sync`, one block was zeroed. The device showed older rows, with no error, until its next sync. Its unsent commits survived.

**Cause.** What a device receives is committed without waiting for the disk, and closing does not move the sync mark. Damage above the mark passes for a write that a power cut has torn.

**Fix.** A connection that has committed syncs the file and moves the mark when it closes. A process that is killed still leaves such commits above the mark. So does one that closes while another holds the append lock.
After a kill, nothing tells damage there from a write that a power cut has torn. Only a sync for each received block would, and the next sync fetches those rows again.

**Test.** `damage_does_not_take_back_an_unsynced_commit_of_a_file_that_was_closed`, in `crates/circlestore-pages/tests/pages/decay.rs`. The test after it is the expected failure for a kill.

**Cost.** One more sync at such a close.
