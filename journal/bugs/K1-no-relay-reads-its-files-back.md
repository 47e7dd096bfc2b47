# K1: a relay reads back only the files that some device still has

Status: fixed.

**Found by** a reading of the journal.

**How it showed.** A file that every device had evicted rotted unnoticed, until a reader met it. By then the last backup with a sound copy could be gone.

**Cause.** Only a device's check made a relay read a file.

**Fix.** Each relay reads every file once in each retention, a share in each round. Damage is noted, logged and counted as when a reader meets it, so the alert fires and any device that has the file sends it again.

Damage that comes after the last device has given up its copy destroys the only copy there is. No check can prevent that. It takes a mirror, a cluster or a backup, as for the log.

**Test.** `a_relay_finds_damage_in_a_file_that_no_device_asks_about`.

**Cost.** Each relay reads all files once a week, one chunk at a time. In a cluster with object storage, that is a download for each relay.
