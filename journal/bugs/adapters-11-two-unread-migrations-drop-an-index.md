# adapters-11: two migrations that the PostgreSQL copy reads at once drop its indexes and grants

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** One migration made an unrelated table, and the next rebuilt a table with a column filled by a subquery. The rows were right, but the index and the grant on that column had gone.

**Cause.** The replaced column is erased from the earlier unread description too. The copy meets that first, and drops the column.

**Fix.** The copy drops a table or a column only at its commit, so a successor with the same name takes it over. Keeping the column in earlier descriptions would have shown every other consumer NULLs that no row had.

**Test.** `indexes_outlast_replacements_behind_an_unread_migration`.

**Cost.** None.
