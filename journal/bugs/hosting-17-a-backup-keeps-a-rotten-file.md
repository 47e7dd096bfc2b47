# hosting-17: a backup that was brought up to date kept a rotten file

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** The update succeeded, and the restore lacked the photo.

**Cause.** An update skipped whatever the backup already listed.

**Fix.** An update reads the whole copy back. It copies a damaged chunk again, and fails as `LogDamaged` for anything else.

**Test.** `updating_a_backup_mends_its_chunks_and_fails_for_its_records`.

**Cost.** An update reads the whole backup, though it still fetches only what is new.
