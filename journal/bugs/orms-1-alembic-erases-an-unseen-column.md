# orms-1: Alembic erased a column that its author had not seen

Status: fixed. Found by independent testing of real apps and their libraries.

**How it showed.** A rebuild on a laptop that was behind succeeded, and took a newer column with its saved values.

**Cause.** The driver synced and then called `migrate`, so statements for the old schema were signed for the new one.

**Fix.** A connection notes the schema's head when it reads the schema. `migrate_from` compares that under the write lock, and fails as `SchemaChanged`. [The whole transaction is one migration](../one-migration-for-a-transaction.md).

**Test.** `test_a_rebuild_does_not_erase_a_column_that_the_connection_had_not_seen`, in `sdk/python/tests/test_dbapi_migrations.py`.

**Cost.** Such a revision must be run a second time.
