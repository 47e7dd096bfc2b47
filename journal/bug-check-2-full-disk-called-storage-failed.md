# check-2: a plain folder that is opened on a full disk says `StorageFailed`

Status: open.

**How it showed.** [The promise check](../deploy/promise-check/README.md) filled the disk of a device that no process had open. Every command then failed as `StorageFailed`, with "disk I/O error", and not as `DiskFull`.
A query failed too. Nothing was lost, and the device went on once there was room. It breaks P98.

**Cause.** SQLite must size its `-shm` file before the first read. It reports a lack of room there as an I/O error, which the library does not take for a full disk.

**Fix.** None has been tried.

**Test.** `a_plain_folder_that_is_opened_on_a_full_disk_says_that_the_disk_is_full`, in `crates/circlestore-cli/tests/end_to_end/failing_calls.rs`, is expected to fail.
