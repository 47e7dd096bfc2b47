# bindings-6: `BEGIN IMMEDIATE` let go at a `CREATE`

Status: fixed. Found by independent testing of the clients and connectors.

**How it showed.** A value that was read before the `CREATE` and written after it wiped out another device's addition.

**Cause.** Sending the migration ended the transaction, and synced.

**Fix.** Nothing is sent before the commit, which reads again what the transaction had read. [The whole transaction is one migration](../one-migration-for-a-transaction.md).

**Test.** `test_values_that_were_computed_from_a_stale_read_are_refused`, in `sdk/python/tests/test_dbapi_migrations.py`.

**Cost.** See that page.
