# engines-6: With PostgreSQL down, a store that had been idle took no writes

Status: fixed. Found by independent testing of a cluster's disasters.

**How it showed.** After ten idle minutes a sync failed as `RelayUnreachable`.

**Cause.** Every relay had closed the store, and opening it read the archive.

**Fix.** A relay keeps the snapshot of each store that it closes. If the history cannot be read within a second, and etcd shows the same head and trim points, it goes on from that. Never closing stores was rejected, since an open one also holds its recent records.

**Test.** `a_store_that_was_closed_for_being_idle_takes_writes_without_its_history`.

**Cost.** Up to 256 MiB of snapshots in memory.
