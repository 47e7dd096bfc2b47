# retest-6: a revoked phone discarded a file that a row names

Status: fixed.

**Found by** independent testing of the fixes to files.

**How it showed.** `file discard` erased the only copy of a saved note's video.

**Cause.** A revocation forgot every file's audiences, so each looked unnamed.

**Fix.** It keeps those of the files that stay.

**Test.** `a_refused_upload_holds_up_no_other_devices_revocation_and_its_only_copy_stays`.

**Cost.** None.
