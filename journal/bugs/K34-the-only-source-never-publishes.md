# K34: after an old backup, the store stays closed if its only source is gone

Status: open. Restoring again opens it.

**Found by** seed 6567 of `restores`.

**How it showed.** A returned roster snapshot has a horizon past the backup. The source is lost between the restart and its checkpoint, and no other device has reported rows as recent.

**Cause.** The snapshot is in the log by then, and it has forgotten how to check the backup's writes. So nobody can replay them.

**Fix.** None was built. Opening the store means dropping a logged entry, which is what restoring again does. Logging the snapshot only after the checkpoint would move every roster change that follows it.

**Test.** `a_store_opens_from_an_old_backup_although_its_only_source_is_gone`, an expected failure in `restoring/scenes/reopening.rs`.

**Cost.** None.
