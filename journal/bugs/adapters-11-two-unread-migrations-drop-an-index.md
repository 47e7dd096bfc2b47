# adapters-11: two migrations that the PostgreSQL copy reads at once drop its indexes and grants

Status: open.

**Found by.** Independent testing of clients and connectors.

**How it showed.** One migration made an unrelated table, and the next rebuilt a table with a column filled by a subquery. The rows were right, but the index and the grant on that column had gone.

**Cause.** The replaced column is erased from the earlier unread description too. The copy meets that first, and drops the column.

**Fix.** None was tried. The column could stay in earlier descriptions, as a key's does.

**Test.** Its script in `open-bugs/adapters/`.

**Cost.** None.
