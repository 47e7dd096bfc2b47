# retest-1: the budget for files held up a revocation

Status: fixed.

**Found by** independent testing of the fixes to files.

**How it showed.** A nurse revoked his phone and his lost tablet together. That waited for a video that was over budget, and the tablet read on.

**Cause.** Signing out had been made to wait for every upload.

**Fix.** A revocation that also ends another device waits only while the relay takes the files.

**Test.** `a_refused_upload_holds_up_no_other_devices_revocation_and_its_only_copy_stays`.

**Cost.** The refused file then stays on the revoked phone alone.
