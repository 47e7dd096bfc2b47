# mended-2: a delete or a copy still saw children that a cascade had taken

Status: fixed.

**Found by.** Independent testing of the fixes.

**How it showed.** `INSERT … SELECT` from a child table, after its parent's delete, saved rows that the app never saw.

**Cause.** The fix of frontends-7 excused every delete and every copy.

**Fix.** Only the copy of a table that the migration drops is excused.

**Test.** Two more programs in frontends-7's test.

**Cost.** None.
