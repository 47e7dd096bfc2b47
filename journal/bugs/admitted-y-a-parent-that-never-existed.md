# admitted-y: a member can have a protected row set aside

Status: fixed in format 7. Changing a cascading reference of a circle's row takes the right to delete it and what hangs on it (`fold/reparenting.rs`). The rest of this page is from before that.

**How it showed.** A table lets members update its rows, and only managers delete them. A member with a modified library sends a spanning write that points a row at a store parent which never existed. The orphan rule sets the row aside.
Its content is kept, and only a manager can dismiss it. It can be restored once that parent has been inserted.

**Cause.** The orphan rule cannot tell a parent that never existed from one that was deleted just before the write.

**Why there is no fix.** Where she may write the parent's table, she needs no modified library. She inserts a parent, points the row at it and deletes it, and no delete in the store may be refused for a circle's sake.

Elsewhere the fold would have to treat her write otherwise, by asking the reference history for the deletion or by leaving the row as it was. Devices prune that history at different times, and a verdict may not depend on that.
Leaving the row changes the outcome of the honest race too, which logs of format 6 already hold. A mark on new writes would spare those logs, but she would leave it off. So that rule needs a new store format.

**What was tried.** A circle's part was made to lose as `NotPermitted` if a missing parent would set aside a stored row that its writer may not delete. The expected failure then passed.
But an honest spanning write that met a delete of its new parent applied in the store and lost in the circle, since its guard does not name the store's deletes. A guard like a move's could prevent that for new writes.
It would not help the honest races that logs already hold, which would replay to other rows. So the rule was taken out.

`write: append` or `write: author` on the table prevents it today.

Anyone can also take the key of a row that was set aside. Its restore then fails as `DuplicateKey` until the new row is deleted, and the content stays.

**Test.** `a_member_cannot_have_a_protected_row_set_aside_by_naming_a_parent_that_never_existed`, in `crates/circlestore-rows/tests/fold/write_rules.rs`, is expected to fail.
