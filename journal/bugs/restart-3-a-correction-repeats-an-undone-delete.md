# restart-3: a member who had not read an undo sets its rows aside again

Status: fixed.

**How it showed.** In the lost part a delete set a circle's rows aside, and Ben undid it. After the restart he gave that back. Cleo, who had not read the undo, then returned and set the rows aside again.

**Cause.** The undo finds no conflicts when it comes back, if its rows came back behind the delete. So Cleo's [former circle](check-3-circle-writes-behind-the-stores-deletes.md) had nothing to follow, and her correction went by the delete alone.

**Fix.** A device looks at what such a write had resolved in the lost log, and leaves those rows to whoever gave it back (`FormerCircle::leave_resolved`).

**Test.** `a_member_who_had_not_read_an_undo_does_not_set_its_rows_aside_again`, in `attacks/restart_order.rs`. The generated histories failed without the fix.

**Cost.** A former conflict also keeps its position.

**Attacked.** Its test fails with the fix undone. After a second restore the undo names positions of the first log, so the rows were set aside again. That is fixed under [restart-7](restart-7-conflicts-that-differ-after-a-correction.md).
