# sdks-9 and device-14: a query went by what its process had last read

Status: fixed.

**How it showed.** `circlestore_user()` was NULL in a first query. After another process had applied a migration, a query skipped the check that stops
a name from being redirected to a circle's column. A process that was opened during a join went on failing as `StoreReloading`.

**Cause.** A query ran outside any transaction of the library, and only those read the user and the schema.

**Fix.** A query runs in such a transaction until the user is known. After that, one that has seen a new commit compares the schema's counter, and is
run again in a transaction if that has moved (`Database::query`).

**Test.** `a_first_query_knows_whose_device_it_is` and `a_query_is_judged_by_the_migration_that_another_process_has_applied`, in
`crates/circlestore-cli/tests/end_to_end/sharing.rs`.

**Cost.** One more read for the first query after a commit. Opening a device now reads its outbox, which used to wait for the first write or sync.

**Attacked.** After another handle's migration, the redirected name was tried in a query, after both kinds of `BEGIN`, in a live query, on the event loop's short path
and in an `INSERT … SELECT`. None gave the circle's value. A new connection knew its user while another had a write open.
