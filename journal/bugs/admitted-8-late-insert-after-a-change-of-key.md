# A late insert was `applied` and missing after its table got another key

Status: fixed.

**How it showed.** A rebuild widened a primary key and copied every row. A write from before it was `applied`. Its update of another table was there, and its insert was a `TableDropped` conflict that could not be restored.

**Cause.** A table with another key is a new table, and the fold could not tell the old one from a table that was meant to go.

**Fix.** The schema records what a migration's statements took out of each store table (`schema/migrate/side_effects.rs`). If each row was copied by itself into one new table, a late insert goes through that copy, and so does a restored one.
Any other late change to that table loses whole as `SchemaChanged`. So does a late value for a dropped column that a statement has taken elsewhere. The copy and the drop may be in different migrations.

**Tests.** The first two in `crates/circlestore-rows/tests/fold/late_writes.rs`.

**Cost.** A rule of format 6, for migrations that are folded in it. A device stores the record after its schema. A late update or delete cannot follow a change of key, nor an insert into a table whose key the migration numbers: those lose, and cannot be
restored.

**Attacked.** With copies through temporary tables, by joins and `WITH`, and across three migrations. Those held. A copy that kept the old table under another name did not: see [migrations-2](migrations-2-late-change-misses-a-copy.md).
