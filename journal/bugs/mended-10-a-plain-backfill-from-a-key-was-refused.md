# mended-10: a plain backfill from a key was refused

Status: fixed.

**Found by.** Independent testing of the fixes.

**How it showed.** `SET label = substr(id, 1, 8)` failed as `SqlNotAllowed`.

**Cause.** The fix of frontends-12 refused any expression with a key and a value.

**Fix.** It must also compare or look something up.

**Test.** frontends-12's test.

**Cost.** None.
