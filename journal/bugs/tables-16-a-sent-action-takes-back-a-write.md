# tables-16: a delete nulls a reference that names another parent by then

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** A bed that had moved west was in no ward after the delete of east.

**Cause.** Actions that the fold cannot derive travelled as plain updates.

**Fix.** Such a write is strict. A conditional update would lose less often, but needs another kind of change, which migrations would have to convert. `REPLACE` stays as it was, or two devices that replace one row would conflict.

**Test.** `attacks/overtaken_deletes.rs`, `an_action_that_is_sent_reaches_no_child_that_has_another_parent_by_then`.

**Cost.** Such a delete loses to any change of its rows, and can be restored.
