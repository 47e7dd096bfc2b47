# seven-3: an undo says `left: 0`, but lacks a value that a migration has moved

Status: open.

**A reference.** The tables are `p (id TEXT PRIMARY KEY)` and `r (id TEXT PRIMARY KEY, p TEXT REFERENCES p ON DELETE SET NULL)`.

1. Insert `'e'` and `('r', 'e')`. Delete the parent, and sync.
2. Migrate: `ALTER TABLE r ADD w TEXT REFERENCES p ON DELETE SET NULL; UPDATE r SET w = p; ALTER TABLE r DROP p`.
3. Undo the delete. It returns `left: 0`, and `r.w` stays NULL. An undo that was queued before the migration ends `applied`, with the same rows.

**A child's value.** The tables are `t (id TEXT PRIMARY KEY)` and `o (id TEXT PRIMARY KEY REFERENCES t ON DELETE CASCADE, a)`.

1. Insert `'x'` and `('x', 'ox')`. Delete from `t`, and sync.
2. Migrate: `ALTER TABLE t ADD c; UPDATE t SET c = (SELECT a FROM o WHERE o.id = t.id)`. In a second migration, `DROP TABLE o`.
3. Undo the delete. It returns `left: 0`, and the row is back with NULL in `c`. 52ec8ed2 does the same. If step 2 is one migration, the answer is now `left: 1`, and the value stays listed.

In both, the value is in no table, conflict or record afterwards. The guide says that `left` counts what a migration cannot convert.

**Cause.** `erase_among` in `state/deletions/erasing.rs` converts only whole rows, and `copied_columns` looks only at the migration that drops the table. Any other record becomes `erased`, which `reversal` takes for nothing to do.

**A way to fix it.** Convert a nulled reference before its column is erased. Where a migration has drawn on a value that cannot be converted, leave a record that counts as `left`.
