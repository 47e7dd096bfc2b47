# adapters-6: a Python migration's `OR REPLACE` erased a row that had taken one of its keys

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** Another process inserted a row before the commit. It got a key that the migration's text had too.

**Cause.** The transaction that made the keys is rolled back, so nothing reserves them.

**Fix.** An insert with a made key and a conflict clause rests on that key being free, as on a read. Otherwise the commit fails as `Busy`. A plain insert already lost by name.

**Test.** `test_a_migration_replaces_no_row_that_has_taken_one_of_its_keys`. It failed without the fix.

**Cost.** Such a migration must be run again if its table is written during the commit.
