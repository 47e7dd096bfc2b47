# retest-5: a rejected write used up a new photo's claim

Status: fixed.

**Found by** independent testing of the fixes to files.

**How it showed.** Two writes named a new photo. The first was rejected and the second lost. Restored from its conflict, the row had no photo.

**Cause.** Which write was a file's first was decided at the commit.

**Fix.** When that write is rejected, the next one becomes the first.

**Test.** `a_lost_write_claims_a_new_file_that_only_a_rejected_one_has_named_before`.

**Cost.** None.
