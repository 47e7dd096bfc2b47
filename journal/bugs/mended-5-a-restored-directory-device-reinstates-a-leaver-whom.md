# mended-5: a restored directory device reinstates a leaver whom its admin had revoked

Status: open.

**Found by.** Independent testing of the fixes.

**How it showed.** A run suspended a leaver, the folder was backed up, and its admin revoked her by hand there. The restored folder's next run reinstated her.

**Cause.** On one device the second suspension is `Unchanged`, so only the folder records it.

**Attempt.** None yet. Logging it would do, but a repeated `revoke` would then need two reinstatements.

**Test.** Its script in open-bugs.

**Cost.** None.
