# tables-19: a device's own rowid gets into a synced column

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** By a default, a local table, a later row of `VALUES`, an own index, or a recursive query.

**Cause.** The tracer followed none of these.

**Fix.** It follows them. A local column that has held such rowids is remembered while its table lasts. `last_insert_rowid()` in an `INSERT … SELECT` still passes, since one that gives a single row is ordinary and right.

**Test.** `fold/rowids.rs`, `a_rowid_is_followed_through_defaults_local_tables_own_indexes_and_recursion`.

**Cost.** One small table in the folder.
