# frontends-12: a DB-API migration published one circle row's value

Status: partly fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** `SET flag = CASE id WHEN '1' THEN 'HIV' END` joined a migration, which an outsider read.

**Cause.** Only a condition on the primary key counted as singling out a row.

**Fix.** No expression may have both a value and a column that identifies rows: a key, a unique column or a reference. A parameter must be a whole assigned value. A literal that is compared with any other column cannot be told from a constant of the app's, and is still taken for one.

**Test.** `test_no_statement_of_a_migration_singles_out_a_circles_row`.

**Cost.** Some backfills from a key must be ordinary writes.

**What is left.** A value that the app has taken from a circle, and binds as a whole backfill. The driver cannot see where a value came from. Refusing all values would refuse `SET kind = 'visit'`, the usual revision.
Refusing those that equal something that the connection has read would miss any that the app has changed, and refuse a constant that a row happens to have.
`test_a_value_that_came_from_a_circle_is_not_bound_into_a_backfill` is an expected failure.
