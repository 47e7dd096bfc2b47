# known-7: a removed reader erased a photo's last copy

Status: fixed.

**Found by** a script for a known issue.

**How it showed.** A reader learnt of a restore and her removal together, and erased a photo that the restore had lost.

**Cause.** A purge spared only the device's own files.

**Fix.** It erases the key, and keeps the sealed chunks until a relay has them. Uploading needs no key. [The design](../files-that-last.md) has the rule.

**Test.** `a_reader_who_loses_access_after_a_restore_does_not_erase_the_last_copy`.

**Cost.** A device that is revoked before its first check after a restore keeps sealed chunks, which open for whoever has their reference.
