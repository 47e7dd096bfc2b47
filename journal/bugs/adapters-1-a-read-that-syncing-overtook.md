# adapters-1: a Python migration erased a correction that came between its query and its first ALTER

Status: partly fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** A script read a dose of 5, made a label of it and dropped its column. A correction to 50 had arrived just after the query, and was in no row and no conflict.

**Cause.** Only the text of a query outside a transaction was kept. Its tables were first hashed when the migration began. A bare drop was not checked at all, repeats pushed other queries out, and `ROLLBACK TO` forgot reads.

**Fix.** The connection keeps a hash of each answer, and asks again when the migration begins. A drop rests on every such query. A savepoint's reads outlast it, up to its first change.
Hashing the tables at each query would cost a scan of them.

**Test.** `test_a_read_that_syncing_overtook_before_the_migration_began_is_stale` and the two after it, in `sdk/python/tests/test_dbapi_migrations.py`. Each failed without the fix.

**Cost.** Each query outside a transaction hashes its rows, which was not timed. A migration repeats those queries.

**What is left.** It keeps 256 queries, and 256 answers of each. Older answers, and those of a query that uses the time or chance, are checked only from the migration's start. Keeping all would let a connection that only reads grow for ever, and refusing for want of them would refuse every long conversion.
`test_the_first_of_very_many_lookups_is_checked_too` is an expected failure.

**Attacked.** A new tester found eight faults in this fix and its neighbours, which [afresh-1](afresh-1-to-9-faults-in-the-drivers-fixes.md) lists.
