# adapters-7: `lastrowid` named no row once its transaction had become a migration

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** After `INSERT … SELECT` and an index, the row had another key.

**Cause.** The migration makes such keys anew, and was refused only if its own text used one.

**Fix.** It is refused if the app has read that `lastrowid`. Read afterwards, it is None.

**Test.** `test_no_app_gets_a_rowid_that_the_migration_replaces`. It failed without the fix.

**Cost.** None.
