# probe-5: after a kill, a load that did not fit an encrypted folder never gave its room back

Status: fixed.

**How it showed.** A store had outgrown a disk of 14 MB. Two syncs failed as `DiskFull` and gave their room back, as [device-7](device-7-load-fills-an-encrypted-folder.md) has it. The third was killed when the disk was nearly full. It stayed so, and the app's writes failed.

**Cause.** The third load runs in place, in one transaction. A rollback cuts a transaction's frames off the page file, but nobody did so for a writer that had died. No merge fitted beside them.

**Fix.** The next writer cuts them off, by the same code as a rollback (`cut_off_uncommitted` in `circlestore-pages`). A load that runs out of room in place is now followed by a merge too, if one is due.

**Test.** `the_next_writer_frees_the_room_that_a_killed_transaction_has_taken`, in `crates/circlestore-pages/tests/pages/processes.rs`, failed without the fix. On a tmpfs of 14 MB, by hand, 11 MB were free again after the next sync in three runs of three. The added merge has no test.

**Cost.** The first write after such a kill truncates and syncs the file.

**Attacked.** A commit of several frames to an encrypted folder was killed at each system call, or failed there, with and without a follower. The next writer always worked, and the rows agreed with another device's. The disk was not full in these runs.
