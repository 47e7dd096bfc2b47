# A plain folder that was opened on a full disk said `StorageFailed`

Status: fixed.

**How it showed.** [The promise check](../../deploy/promise-check/README.md) filled the disk of a device that no process had open. Every command then failed as `StorageFailed`, with "disk I/O error", and not as `DiskFull`.
A query failed too. Nothing was lost, and the device went on once there was room. It broke P98.

**Cause.** SQLite must size its `-shm` file, the index of its log, before the first read. It reports a lack of room there as an I/O error, which the library did not take for a full disk.

**Fix.** That error is now `DiskFull`. When opening meets it, SQLite is asked to keep the index in memory, so the folder can be read. Such a connection cannot write, so it is closed after each use, and the next use
tries again for an ordinary one (`storage/full_disk.rs`). A try upsets other processes that are reading so: of 120 queries by six processes on a full tmpfs, 35 failed as `DiskFull`. So there is no try while the last one has failed and the disk still has no room.

The command line also took a failed look at a remembered `ca.pem` or `allow-plain` for its absence. It now fails as `StorageFailed`.

**Tests.** The three with `on_a_full_disk` in their names, and `a_failed_look_at_a_remembered_setting_is_not_taken_for_its_absence`, in `crates/circlestore-cli/tests/end_to_end/failing_calls.rs`.

**Cost.** While the disk stays full, a handle that was opened on it connects again for each call.

**Attacked.** It was read, and not run, for live queries and open transactions across a closed connection, and for a reconnection that fails. No wrong answer was found.
The test for room counts the blocks that a file system keeps for root. There other users still try for the index, and can make each other's queries fail as `DiskFull`.
