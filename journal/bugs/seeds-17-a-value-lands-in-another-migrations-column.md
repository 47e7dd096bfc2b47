# seeds-17: after a loss of the log, a value lands in another migration's column

Status: fixed.

**How it showed.** `circlestore-sim restores 9138` at be17713d: "r3 has Integer(5) in c3 of note 5". One admin added the column `c1`, and a member wrote to it in a circle. The relay's folder was then copied back from before that migration.
The other admin, who had never seen `c1`, added `c3`. After the store was resumed, the member's row had its value in `c3`.

**Cause.** The write was never sent again, so the first guess, `fate_of`, was wrong. The store resumed from before the migration, and the circle from another member's copy, which had the write.
A device keeps such a copy only if it needs no lost write of the store. That test counted only the migrations that drop or rewrite something, and not those that add a column or a table.
The copy names columns by number, and so does its digest. So it loaded under the new schema without an error. The rows of a lost table moved to the next new table in the same way.

**Fix.** A copy is only listed if, before its last entry, a lost migration added a table that can hold circles' rows, or a column to one. A circle's checkpoints are marked with the same migrations.

A scene then showed a second fault. A copy from before the lost migration was written out with the lost column, and the circle resumed without its writes. It is now written with the columns that the store had at its cut.

| option | result |
| --- | --- |
| Give up every copy when any migration is lost | Simplest. It gives up writes that have nothing to do with that migration. |
| Give it up only if it has a value in a lost column or table | Exact, but it must also search conflicts, deleted rows and row versions. Not built. |
| Compare the migration's position with that of the copy's last entry | Chosen. It also gives up a copy whose later entries did not use the new column or table, which limit A allows. |

`restoring/scenes/lost_migrations.rs` has the scenes. Three of the four failed before the fix. The fourth checks that a column of the store's own tables costs no copy.

**Attacked.** By someone else, who read the fix and staged five lost migrations with real devices. A lost unique index is a rebuild, so it already cost the copy. No value landed in another column.
But the fix [at first gave up a copy whenever the lost text contained `drop`](lost-migration-1-the-word-drop-costs-a-circles-copy.md), and [a conflict keeps the names of a lost rename](lost-migration-2-a-conflict-keeps-a-lost-name.md).
