# trace-2: one failed sync put off the end of a purge in an encrypted folder

Status: fixed.

**How it showed.** Seed 410418 at 2b041fbf. The disk refused one sync, and the device ended with its disk yet to be scrubbed.

**Cause.** In an encrypted folder only a merge removes what a purge has wiped. After any failed merge the device paused merges, for an hour if it had 360 MB. That pause is meant for a full disk.

**Fix.** If a purge's merge fails and the disk is not full, the device tries again at once. Only a second failure starts the pause.

**Test.** `one_failed_sync_does_not_put_off_the_merge_that_ends_a_purge`, in `crates/circlestore-sim/src/regressions/purges.rs`. It fails without the fix.

**Cost.** A disk that keeps failing is written to once more in each run of the app.

**Attacked.** Only read. A second failure pauses, so it cannot loop. Nothing was found.
