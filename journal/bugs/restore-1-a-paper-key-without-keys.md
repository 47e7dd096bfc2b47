# restore-1: after a restore, a paper key opens nothing

Status: fixed.

**Found by** independent testing of backups and restores.

**How it showed.** A key that was made after the backup got `BadKey` for good.

**Cause.** Returned changes have no wraps, and an audience with no source opened no epoch until its next write.

**Fix.** A key's holder opens the next epoch of any audience that has had none since its resume.

**Test.** `a_paper_key_that_was_made_after_the_backup_opens_the_store`.

**Cost.** One opening for each audience, which its first write would have made.
