# hosting-5: a restore into a running cluster had a relay stop the store as damaged

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** `STORE STOPPED` came after a restore that had succeeded.

**Cause.** A device connected while the first records were in the archive and not yet in etcd, and that was remembered as a rollback.

**Fix.** An archive that is ahead is no loss while a copy mark covers it.

**Test.** `a_restore_that_was_cut_short_between_the_archive_and_etcd_raises_no_alarm`.

**Cost.** None.
