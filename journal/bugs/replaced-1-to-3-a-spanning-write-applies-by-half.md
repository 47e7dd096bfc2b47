# replaced-1 to replaced-3: a spanning write applies by half if its circle's row was replaced

Status: fixed.

**Found by.** Independent testing of the fix to [passed-4](passed-4-a-late-write-meets-a-delete-and-insert.md).

**How it showed.** One write deleted a circle's plan and inserted another. A late write to the store and to that plan then applied in the store, and lost in the circle.

**Cause.** That fix let a plain update lose, and such a part goes without a guard (replaced-1). And a handover's summary said that it only adds, so a guard let a late child pass, in a circle (replaced-2) and in the store (replaced-3).

**Fix.** A circle's part of a spanning write is folded as if the row were deleted, so its update is kept as `RowDeleted`. A summary counts a handover as a delete. Swaps of keys had the same fault.

**Test.** `a_spanning_write_applies_whole_or_loses_whole_if_its_circles_row_is_replaced`, in `attacks/reused_keys.rs`.

**Cost.** More guards fail after a handover, and their writes are tried again.
