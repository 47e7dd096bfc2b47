# migrations-2: a late change was `applied` to rows that a migration had replaced by copies

Status: fixed.

**How it showed.** A migration changed keys by an insert and a delete, as the guide advises. A late delete was `applied`, and its row stayed. Another renamed a table to `backup` and filled a new one under its name. A late insert was `applied`, and went to the backup.

**The cause.** The fold looked for copies only if the table had been dropped.

**The fix.** A late change loses whole, as `SchemaChanged`, if a migration has both removed rows from its table and filled it from a query, and its rows have been read. So it does if its table has been read, and another now has the name.

**The test.** `a_late_change_loses_if_a_migration_has_left_only_copies_where_the_app_looks`, in `rows/tests/fold/late_writes.rs`, failed without the fix.

**The cost.** A rule of format 6. All late writes to such a table lose, also those to rows that the migration left alone.

**Attacked.** Ten ways of replacing rows by copies were staged, each against a late insert, update and delete. Five got past the fix, and are [schema-1](schema-1-copies-made-in-several-steps.md).
