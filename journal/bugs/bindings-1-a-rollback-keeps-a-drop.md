# bindings-1: a rollback succeeded and kept a `DROP TABLE`

Status: fixed. Found by independent testing of the clients and connectors.

**How it showed.** The table was gone on every device.

**Cause.** A `SELECT` inside the transaction sent the migration.

**Fix.** [The whole transaction is one migration](../one-migration-for-a-transaction.md).

**Test.** `test_generated_programs_end_as_in_sqlite3`, in `sdk/python/tests/test_dbapi_migrations.py`.

**Cost.** See that page.
