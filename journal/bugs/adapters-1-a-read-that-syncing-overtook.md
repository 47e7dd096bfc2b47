# adapters-1: a Python migration erased a correction that came between its query and its first ALTER

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** A script read a dose of 5, made a label of it and dropped its column. A correction to 50 had arrived just after the query, and was in no row and no conflict.

**Cause.** Only the text of a query outside a transaction was kept. Its tables were first hashed when the migration began. A bare drop was not checked at all, repeats pushed other queries out, and `ROLLBACK TO` forgot reads.

**Fix.** The connection keeps a hash of each answer, and asks again when the migration begins. A drop rests on every such query. A savepoint's reads outlast it, up to its first change.
Hashing the tables at each query would cost a scan of them.

**Test.** `test_a_read_that_syncing_overtook_before_the_migration_began_is_stale` and the two after it, in `sdk/python/tests/test_dbapi_migrations.py`. Each failed without the fix.

**Cost.** Each query outside a transaction hashes its rows, which was not timed. A migration repeats those queries.

**The rest.** That fix kept only 256 queries, and 256 answers of each, and passed over a query that uses the time or chance. Now nothing is forgotten: at 10,000 answers the connection hashes their tables, and keeps no more answers from those.
That is one scan of each table between two transactions. The device's position alone would need no scan, but would refuse a long conversion after a write to any table. So it serves only for a query that varies by itself, whose answer proves nothing.

**Attacked.** A new tester found eight faults in this fix and its neighbours, which [afresh-1](afresh-1-to-9-faults-in-the-drivers-fixes.md) lists.
