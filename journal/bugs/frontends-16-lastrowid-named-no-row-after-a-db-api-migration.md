# frontends-16: lastrowid named no row after a DB-API migration

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** An app stored the rowid of a row in a table with no key, or of one from `INSERT … SELECT NULL`. The migration numbered that row anew.

**Cause.** The driver followed only declared integer keys that an insert leaves out.

**Fix.** A later statement that uses such a number is refused too.

**Test.** `test_no_rowid_that_the_migration_would_replace_can_be_stored`.

**Cost.** None.
