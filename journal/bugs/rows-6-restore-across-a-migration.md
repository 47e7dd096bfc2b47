# A restore or an undo across a migration brought back NULLs or unconverted values

Status: fixed.

**How it showed.** After `mg = grams * 1000` and a drop of `grams`, a restored row had NULL, and its conflict was gone. An undo did the same, and said that nothing was left. A write that had lost as `SchemaChanged` was restored with dollars in a column of cents.

**Cause.** Dropped columns were left out before the conversion ran. And a conflict was taken to be in the terms of its own position, also when its conversion had failed.

**Fix.** A conflict is converted first, an update together with the row that it meets, and dropped columns are left out afterwards. Where that cannot be done, the restore fails as `CannotRestore` and the conflict stays:

- A part that could not be converted is kept as `SchemaChanged`, whatever made its write lose.
- A row that a migration set aside because the conversion failed on it.
- A parent that was deleted by a migration which also converted its table.

A drop erases its column from the records of deleted rows. An undo counts a row as left if a conversion needs such a value.

**Tests.** The first five in `crates/circlestore-rows/tests/fold/kept_rows.rs`, and `a_late_update_of_a_deleted_row_is_not_converted_from_values_that_are_gone`.

**Cost.** The fold of a named restore, and the name of such a conflict, change in format 6. In format 5 a restore spells out the rows that readers would convert otherwise, so a very large one may not fit in a write. A `SchemaChanged` conflict must be typed in
again. A delete from before a column was moved can no longer be undone.

**Attacked.** With an undo, and a restore of a lost update, across a conversion and across one by a subquery. The first gave converted values. Since [migrations-1](migrations-1-late-values-left-unconverted.md) the second fails by name.
