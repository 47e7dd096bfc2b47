# seven-3: an undo says `left: 0`, but lacks a value that a migration has moved

Status: fixed. The value still does not come back, but the undo says so.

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

**The fix.** Where an erasure takes what a migration has drawn on, a record with no content stays (`unnoticed_loss` in `erasing.rs`). It counts as `left`, and a queued undo that names it loses
as `SchemaChanged`. If the row had other nulled references, those still come back, and the empty record is filed beside theirs.

The reference is not converted, since records follow migrations as conflicts do, and a restored update never sets another column. The child's value is not kept listed, since its table was dropped.

**What remains.** `left` errs on the high side: a dropped table's rows count if a migration has read the table since the delete, for whatever purpose. A queued undo of a row with two references
applies for the one that stays, and only the next undo counts the other.

**Checked by** the tests in `rows/tests/fold/deleted_rows.rs` whose names speak of a moved reference or of an earlier migration. They include a late replay and both kinds of checkpoint.
