# frontends-12: a DB-API migration published one circle row's value

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** `SET flag = CASE id WHEN '1' THEN 'HIV' END` joined a migration, which an outsider read.

**Cause.** Only a condition on the primary key counted as singling out a row.

**Fix.** No expression may have both a value and a column that identifies rows: a key, a unique column or a reference. A parameter must be a whole assigned value. A literal that is compared with any other column cannot be told from a constant of the app's, and is still taken for one.

**Test.** `test_no_statement_of_a_migration_singles_out_a_circles_row`.

**Cost.** Some backfills from a key must be ordinary writes.

**The rest.** The driver cannot see where a value came from. Refusing all values would refuse `SET kind = 'visit'`, the usual revision. Refusing those that equal something that the connection has read would miss any that the app has changed.
So once a connection has read a table of circles, each value in its migrations needs `mark_public`. The mark names values and not statements, since Alembic writes most statements itself, and a statement can have a constant beside a secret.
