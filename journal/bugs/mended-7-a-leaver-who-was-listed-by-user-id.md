# mended-7: a leaver who was listed by user id elsewhere stayed in silently

Status: partly fixed.

**Found by.** Independent testing of the fixes.

**How it showed.** After an upgrade, or on another device, a run removed her from her circle. A later run with `--revoke` said nothing.

**Cause.** The warning of frontends-1 came only with `--revoke`.

**Fix.** Any run warns when it removes such a user. One who was in no circle still gets no warning there: nothing in the store shows that a file had listed her.

**Test.** frontends-1's test.

**Cost.** None.
