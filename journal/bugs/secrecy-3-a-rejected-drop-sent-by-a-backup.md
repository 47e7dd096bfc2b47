# A backup sent a destructive migration that had been rejected

Status: fixed.

**How it showed.** `migrate --destroy` ended as `NeedsConsent`. Two admins later turned consent off. A restored backup that held the migration then sent it, and every circle lost the table.

**Cause.** The device asked only whether consent was required at the moment of sending.

**Fix.** A device that reads the end of consent notes the destructive migrations that were queued before it, and rejects them (`storage/overtaken.rs`). One that is queued behind the device's own consent to that end goes out.
A backup that skips both the start and the end of consent by one roster snapshot cannot know of it. That case was not run.

**Test.** `a_destructive_migration_that_has_needed_consent_is_not_sent_once_consent_is_off`, in `attacks/shutting_out.rs`.

**Cost.** An admin who migrates before her device has heard that consent is off must run the command again.

**Attacked.** Only read. The roster keeps no record of a time of consent that has ended, so [the fix for appointments](schema-3-an-appointment-behind-a-snapshot.md) does not carry over to the case of a snapshot.
