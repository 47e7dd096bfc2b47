# roster-6: Signing out stranded a photo

Status: fixed.

**Found by** independent testing of rosters.

**How it showed.** A nurse filed a photo, revoked her own phone and synced. The note applied, and the photo never came.

**Cause.** The revocation waited for writes, and not for their files.

**Fix.** It waits until every file that a row names is claimed and uploaded. [The design](../files-that-last.md) has the rule.

**Test.** `signing_out_waits_for_the_files_that_rows_name`.

**Cost.** Signing out waits for a budget or a quota that holds up such a file. Another device can still revoke this one at once.
