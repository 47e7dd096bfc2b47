# A failed update of a backup destroyed the backup

Status: fixed.

**How it showed.** The relay had trimmed past the end of a backup, and the update of that backup failed. `restore` then failed with `LogDamaged`.

**Cause.** Records with gaps were copied first, and the trim points that explain them last. The check that the log continues looked only at the backup's last record, which the relay had kept.

**Fix.** A copy never adds a gap to a complete copy. It fails with `LogsDiffer` before any change if the source is trimmed past its end, and at the first gap if that happens meanwhile.

**Tests.** `a_backup_can_be_restored_after_an_update_that_was_interrupted` failed before.

**Cost.** An update that used to succeed by luck, after more than the retention, now needs a new folder, as the docs always said.

**Attacked.** A first backup, an update and a restore were each killed, given a failing `fsync` and given a full disk, at points all through their syncs and writes. A new device then read what could be restored. No update spoiled its backup, and every run could be repeated. An interrupted first backup could pass for a whole one: see [servers-5](servers-5-a-backup-without-some-stores.md).
