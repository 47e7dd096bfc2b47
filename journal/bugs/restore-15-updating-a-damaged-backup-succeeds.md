# restore-15: Updating a damaged backup succeeded, and its restore failed

Status: fixed. Found by independent testing of backups and restores.

**How it showed.** One bit of an old record had flipped in the backup.

**Cause.** An update skipped whatever the backup already listed.

**Fix.** An update reads the whole copy back. It copies a damaged chunk again, and fails as `LogDamaged` for anything else.

**Test.** `updating_a_backup_mends_its_chunks_and_fails_for_its_records`.

**Cost.** An update reads the whole backup, though it still fetches only what is new.
