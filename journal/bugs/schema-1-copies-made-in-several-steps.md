# schema-1: a late delete was `applied` to a row that several steps had replaced by a copy

Status: fixed.

**How it showed.** One migration inserted each row under a new key, and the next deleted the old ones. A delete that had missed both was `applied`, and its row stayed. So it was if a rebuild left the old rows out,
and if the table was renamed and a view of its copy took its name. In that last case a late insert or update went to the table that apps no longer read.

**The cause.** [The earlier fix](migrations-2-late-change-misses-a-copy.md) looked for a read, an insert and a `DELETE` in one migration, and for a table that had taken the name. Across migrations it judged only the columns that a change writes, and a delete writes none.

**The fix.** Any late change loses whole, as `SchemaChanged`, if missed migrations have read its table, and have from then on both filled it from a query and taken rows from it. A rebuild whose copy cannot be repeated for one row counts as taking rows.
So it does if, from that read on, the table's former name has gone to a view that does not name the table.

**The tests.** `a_late_change_loses_however_many_steps_have_replaced_its_rows_by_copies` is in `rows/tests/fold/late_writes.rs`. Without the fix, the late delete applied on each of its routes.
`a_migration_that_is_revised_only_once_keeps_its_keys_and_its_verdicts` holds the older verdict in place.

**The cost.** A longer mark in each new migration's salt, which leaves 72 random bits, and two more kinds of side effect in the folder. Older migrations keep their verdicts. A late write also loses if the three steps had nothing to do with each other.

**What it does not cover.** A migration that copies rows to a table with another name, as to an archive, leaves the first table where apps look. A late write goes there, and does not reach the copies.

**Attacked.** The test fails with the fix undone. Twelve more routes were staged, each with a late insert, update and delete. Those by a cascade, and two by views, got past the fix: see [rekeyed-1](rekeyed-1-copies-whose-originals-went-by-cascade.md).
With the shorter mark, all twelve gave the same verdicts and rows as a build from before the fix. That a restore of conflicts is unchanged behind an older migration was only read.
