# feed-9: a dump that was restored under a running feed left the copy wrong

Status: fixed.

**Found by** independent testing of the connectors (twice: reports-1 is the same).

**How it showed.** After `pg_restore --clean` the changes since the dump were missing for good, and a lost circle's rows were back.

**Cause.** The stored cursor was read only on connecting, and each commit overwrote it.

**Fix.** Each transaction locks the stored row, goes on from its cursor, and checks that each table still has its OID. An idle feed does that every second. See [the design](../postgres-copy-transactions.md).

**Test.** `a_restore_under_an_idle_feed_is_noticed`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** About ten more round trips for each transaction, one small commit a second while idle, and 3 s before all rows are copied again.
