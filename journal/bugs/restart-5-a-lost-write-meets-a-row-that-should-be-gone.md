# restart-5: a lost write loses to a row that should be gone

Status: fixed.

**How it showed.** A row that a lost delete had set aside was still there when a later write came back. An insert of its unique value lost as `UniqueTaken`, if any new write had reached that table.
A move of its parent lost in the circle that it left, and applied in the other, so the row was in both.

**Cause.** A write was [undisputed](check-3-circle-writes-behind-the-stores-deletes.md) in its unique values only if its whole table was untouched, and never in the children of what it deletes.

**Fix.** The giver compares the unique values that new writes have taken, and looks at the tables below a deleted row. The fold then leaves both cases to the correction.

**Tests.** `a_lost_write_takes_its_unique_value_again_although_a_new_write_has_reached_its_table` and `a_lost_move_leaves_no_copy_behind_although_a_child_that_had_been_set_aside_is_in_its_way`, in `attacks/restart_order.rs`.
The generated histories failed in both ways without the fix.

**Cost.** A rule of the fold in format 6, for a tag that no earlier log has. An index with an expression or a condition still counts for its whole table.

**Attacked.** Both tests fail with the fix undone. A new write that deletes from the table still made the insert lose. That is fixed under [restart-7](restart-7-conflicts-that-differ-after-a-correction.md).
