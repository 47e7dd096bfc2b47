# sdks-4: a read waited for another connection's write

Status: fixed.

**How it showed.** With a write open on one DB-API connection, a read on another hung until that write had been rolled back as idle. Any message from the
relay set it off. After a plain `BEGIN` it needed none.

**Cause.** The syncer waited for SQLite's write lock while it had its handle's mutex, which a query needs. After `BEGIN`, a read took the write lock.

**Fix.** A thread that finds the write lock taken gives the mutex up while it waits (`storage/shared.rs`). So does a purge that waits to empty the
write-ahead log. A syncer's wait also ends at its timeout, and when its device is closed, since the closing thread may be the one that has the lock.

After a plain `BEGIN`, reads share one snapshot and take no write lock (`Device::begin_deferred`). The first write takes it and runs those
reads again. It fails as `Busy` if a result has changed.

**Test.** `a_handle_can_be_read_while_it_waits_for_an_idle_writer_and_then_gives_up`, in `storage/shared.rs`, and in `test_dbapi.py`
`test_no_timeout_read_or_closing_waits_for_another_connections_write` and the two tests with `after_begin` in their names.

**Cost.** A transaction that reads after `BEGIN` and then writes runs its reads twice, and can now fail as `Busy`, as in SQLite. `BEGIN IMMEDIATE` does neither.

**Attacked.** With a write open on one connection, plain and encrypted, another was opened, read after a migration and after `BEGIN`, watched, exported, went
offline and closed. None waited. A write that is tried again after `Busy` fails as `RolledBack`, and so does its commit.
