# files-15: a device that was not ahead missed the restore

Status: fixed.

**Found by** independent testing of files.

**How it showed.** After a restore, a reader did not upload a lost photo, and its revoked author erased the only copy.

**Cause.** Files were checked only if the device's log had parted from the relay's. An upload does not move the log.

**Fix.** Every resume of the store puts all files in doubt, in the transaction that reads it and ahead of any purge. [The design](../files-that-last.md) has the rule.

**Test.** `a_reader_who_loses_access_after_a_restore_does_not_erase_the_last_copy`.

**Cost.** Every device checks its files after a restore.
