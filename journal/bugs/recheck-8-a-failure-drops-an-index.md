# recheck-8: a failed update took an earlier unique index with it

Status: fixed. Found by independent testing of the fixes to the SDKs.

**How it showed.** Duplicates then applied.

**Cause.** Any update or upsert joined a migration that only added things outside a transaction. The fix of orms-2 had brought that.

**Fix.** Only a backfill of the new column, or a copy into the new table, joins. If that fails, a rollback still keeps the addition, unless Alembic or a script is at work.

**Test.** `test_an_addition_outside_a_transaction_outlasts_a_failed_backfill_as_in_sqlite3`, in `sdk/python/tests/test_dbapi_migrations.py`.

**Cost.** None measured.
