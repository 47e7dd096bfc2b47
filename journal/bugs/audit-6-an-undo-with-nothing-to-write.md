# audit-6: an undo applied whole, and a circle's reference stayed NULL

Status: fixed.

**How it showed.** A delete in the store had nulled a reference in a circle. An undecided write hid that row or pointed it elsewhere, and the delete was undone. All the undo's writes applied, with nothing left. The earlier write lost, and the reference was NULL.

**Cause.** An undo [names the writes that it relies on](promises-4-restore-without-its-row.md) in its own writes, and it had none for that circle.

**Fix.** It then queues a write with no changes, which names them and loses with them as `DependsOnLostWrite`. The undo can be repeated.

**Test.** `an_undo_that_has_nothing_to_write_in_a_circle_loses_with_the_write_that_hid_its_row`, in `attacks/undecided_restores.rs`.

**Cost.** An undo reads the delete's records once more.

**Attacked.** With an undecided write that points the row elsewhere, and one that sets it aside by deleting another parent in the store. It held (`so_does_one_whose_row_was_pointed_elsewhere_or_set_aside_with_another_parent`).
