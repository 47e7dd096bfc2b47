# rows-8: an undo, a restore or a move was merged into an existing row

Status: fixed.

**How it showed.** In a `merge: upsert` table, two undos of one delete doubled a sum, and a move overwrote the row that had its key.

**Cause.** The fold merged every insert into such a table, whatever the part's purpose.

**Fix.** From format 6 only an edit's inserts are merged, and the others lose as `DuplicateKey`. The mover's device also refuses a move onto a key that it has, in any format.

**Test.** `from_format_6_two_circles_that_restore_one_parent_do_not_double_its_sum` and `a_move_does_not_overwrite_a_row_of_a_table_that_merges_inserts` in `crates/circlestore-rows/tests/fold/kept_writes.rs`.

**Cost.** A rule of format 6. In a store of format 5 two concurrent restores still add up.

**Attacked.** Eight random histories were written in format 5 by the program from before this fix, with cascades, upserts and undos. New devices replayed each to the same rows, conflicts and digests, and went on agreeing across a raise.
