# recheck-6: a value for a circle's row reached the whole store

Status: fixed. Found by independent testing of the fixes to the SDKs.

**How it showed.** An outsider read it in `circlestore_circle_migrations`.

**Cause.** Any update or upsert joined a migration that only added things outside a transaction. The fix of orms-2 had brought that. And the guard looked only at parameters in the condition.

**Fix.** Only a backfill of the new column, or a copy into the new table, joins. The guard also refuses a condition that has a literal, if it names the key or the statement has parameters.

**Test.** `test_values_for_single_rows_of_circles_do_not_go_into_a_migration`, in `sdk/python/tests/test_dbapi_migrations.py`.

**Cost.** None measured.
