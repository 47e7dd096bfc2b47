# admitted-y: a member can have a protected row set aside

Status: open.

**How it showed.** A table lets members update its rows, and only managers delete them. A member with a modified library sends a spanning write that points a row at a store parent which never existed. The orphan rule sets the row aside.
Its content is kept, and only a manager can dismiss it. It can be restored once that parent has been inserted.

**Cause.** The orphan rule cannot tell a parent that never existed from one that was deleted just before the write.

**Fix.** None was built. The reference history has deletions, but devices prune it at different times, and a verdict may not depend on that. And where she may write the parent's table she needs no modified library:
she inserts a parent, points the row at it and deletes it, and no delete in the store may be refused for a circle's sake.

Anyone can also take the key of a row that was set aside. Its restore then fails as `DuplicateKey` until the new row is deleted, and the content stays.

**Test.** `a_member_cannot_have_a_protected_row_set_aside_by_naming_a_parent_that_never_existed`, in `crates/circlestore-rows/tests/fold/write_rules.rs`, is expected to fail.
