# retest-3: a restore shared an unshared photo

Status: fixed.

**Found by** independent testing of the fixes to files.

**How it showed.** A removed member had copied a reference in vain. After a restore from an earlier backup, that row's readers got the photo.

**Cause.** A source could claim any file that had no claim. That was part of the fix for rows that come back without their claims.

**Fix.** [The relay judges by the row's writer](../files-that-last.md#after-a-restore).

**Test.** `a_restore_brings_a_claim_back_only_if_its_writer_could_share_the_file`.

**Cost.** Each device keeps the writers of its latest 100,000 references, and searches each write that it folds.
