# promises-3: a move that met a delete in the store was set aside in both circles

Status: partly fixed.

**How it showed.** An outsider's delete of a row's parent reached the log just before a move of that row. The move applied, and both circles kept a copy. An undo brought the row back where it had come from, and a restore made two.

**Cause.** The delete had set the row aside in the old circle. The move's own delete of the missing row passed, and the orphan rule set the inserted row aside too.

**Fix.** A move's guards now name the store's tables from which a delete could reach its rows. The relay refuses an overtaken move, the device reads the delete, and the move loses whole. One copy is kept, in the old circle.

Still open: a write that deletes a row which has already been set aside applies and leaves that conflict, so undoing the parent's delete brings the row back. Taking one row out of an earlier position's conflicts needs a new record in delta checkpoints, and would shift the ordinals that pending restores name.

**Test.** `a_move_that_meets_a_delete_in_the_store_loses_and_leaves_one_copy_to_bring_back` in `crates/circlestore/tests/attacks/moves.rs`. `a_row_whose_delete_applied_does_not_come_back_with_its_parent` in the rows' `kept_writes.rs` shows what is open.

**Cost.** A move is sent again if any delete from those tables overtakes it. The relay sees those tables' numbers, as it does for a write that goes early. No format changes.
