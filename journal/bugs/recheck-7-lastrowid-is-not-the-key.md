# recheck-7: `lastrowid` was not the key that a migration gave

Status: fixed. Found by independent testing of the fixes to the SDKs.

**How it showed.** A child was stored under no parent.

**Cause.** Any update or upsert joined a migration that only added things outside a transaction. The fix of orms-2 had brought that. An upsert's key was not written into it.

**Fix.** Only a backfill of the new column, or a copy into the new table, joins. Every insert of one row of values gets its key. Using any other made key is refused.

**Test.** `test_a_key_that_the_migration_would_change_cannot_be_used`, in `sdk/python/tests/test_dbapi_migrations.py`.

**Cost.** None measured.
