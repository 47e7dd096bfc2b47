# apps-1: a migration took a missing column for a string

Status: fixed.

**How it showed.** The migration `DELETE FROM visit WHERE "staet" != 'planned'` applied, and deleted every row. An `INSERT … SELECT` filled a column with a misspelt name.

**Cause.** The fix of [sdks-1](sdks-1-quoted-names.md) covered an app's statements, and not those in a migration.

**Fix.** The device that makes a migration respells its inserts, updates and deletes in the same way. Readers' rules do not change. Views, triggers and other
definitions keep their text, and SQLite's reading of it.

**Test.** `test_a_migration_does_not_take_a_missing_column_for_a_string`, in `sdk/python/tests/test_names.py`.

**Cost.** A migration's writes must have their strings in single quotes.

**Attacked.** The name was put behind `WITH`, a comment, a byte order mark and a trigger, and in `REPLACE`, `CREATE TABLE … AS` and local tables. Each was refused. A `CHECK`, a
generated column and an index's `WHERE` take it for a string, as SQLite does.
