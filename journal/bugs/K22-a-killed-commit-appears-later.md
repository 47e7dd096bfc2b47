# K22: a killed commit was absent from a read, and took effect later

Status: fixed.

**Found by** reading [the design](../killed-commits.md), which stated both cases.

**How it showed.** A write was killed in its sync. The next reader could not write to the disk, and lacked the row. Once the other processes were killed too, the row appeared.

**Cause.** The reader tried to overwrite the killed commit, failed, and read on by an index that did not have it.

**Fix.** It then marks the log's index as not built, which is in shared memory. SQLite rebuilds it from the log, so the read shows what any later recovery would.

**Test.** `nor_does_one_that_a_process_has_not_seen_which_the_disk_keeps_from_writing`, in `crates/circlestore-cli/tests/end_to_end/failing_calls.rs`. It failed without the fix.

**Cost.** On such a disk the commit may not be synced, so a power cut can still take it.

A read that meets a second process with the write lock [fails by name](../killed-commits.md).
