# recheck-9: 300 upserts after a `CREATE` were refused

Status: fixed. Found by independent testing of the fixes to the SDKs.

**How it showed.** They were over the limit for a migration.

**Cause.** Any update or upsert joined a migration that only added things outside a transaction. The fix of orms-2 had brought that.

**Fix.** Only a backfill of the new column, or a copy into the new table, joins.

**Test.** `test_ordinary_writes_after_an_addition_stay_ordinary`, in `sdk/python/tests/test_dbapi_migrations.py`.

**Cost.** None measured.
