# frontends-5: a row's audit left out migrations that had changed it

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** A migration replaced a column, or deleted the row's parent. The row's log had neither.

**Cause.** Only statements on the table's own rows counted.

**Fix.** A dropped column, an added default, and a change to any table whose deletes can reach this one count too.

**Test.** `a_log_has_the_migrations_that_replace_a_column_or_delete_a_parent`.

**Cost.** A child's log also lists migrations that only updated its parent.
