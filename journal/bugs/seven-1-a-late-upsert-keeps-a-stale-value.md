# seven-1: a late insert was merged into a row, and its value was lost

Status: fixed.

**How it showed.** The table is `dose (/* merge: upsert */ id TEXT PRIMARY KEY, status TEXT)`.

1. Ben, offline, inserts `('a', 'due')`.
2. Ada inserts `('a', 'given')`, and migrates: `ALTER TABLE dose ADD done INTEGER NOT NULL DEFAULT 0; UPDATE dose SET done = 1 WHERE status = 'given'; ALTER TABLE dose DROP status`.
3. Ben syncs. His write ended `applied`, `done` stayed 1, and there was no conflict. In plain SQLite, with his upsert before the migration, it is 0.

A NULL in a column that a migration had moved was lost in the same way.

**Cause.** A converted insert was kept from merging only if the conversion had altered it. Here the computed value was the new column's default, so the insert looked unaltered and said nothing of `done`.

**Fix.** If a migration computes one column from another, and has dropped that input or altered the insert, the insert expects that no row has its key (`state/converting/whole_rows.rs`).
If one has, the write loses as `SchemaChanged`, and the conflicts keep it.

**Test.** `a_late_insert_is_not_merged_into_a_row_that_would_keep_what_a_migration_made_of_its_old_values`, in `rows/tests/fold/late_writes.rs`.
