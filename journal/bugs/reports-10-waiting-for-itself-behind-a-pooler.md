# reports-10: Behind a transaction pooler the feed waited for its own earlier run

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** A second `--once` through PgBouncer never ended.

**Cause.** The session's advisory lock, and its settings, stayed on the pooled connection.

**Fix.** Locks and settings last for one transaction. See [the design](../postgres-copy-transactions.md).

**Test.** `through_kills`, in `tests/cluster/feeds.rs`, waits until a transaction takes the lock. The tester's case was run again with PgBouncer, which the project's tests do not install.

**Cost.** See [feed-9](feed-9-a-restored-dump-is-never-noticed.md).
