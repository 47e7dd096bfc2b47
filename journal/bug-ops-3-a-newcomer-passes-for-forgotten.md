# ops-3: after a restore from a backup of over nine days, newcomers were taken for people who had been put out

Status: partly fixed.

**How it showed.** It was found by random histories on the command line. The backup was older than the rosters remember. A device returned after the restart, and met a link that it had not read, which had been given back.
It then sent nothing, for good: it waited for an admin to cancel that link, and said so only in its log. A returning manager removed a member whom another had added after the restart.

**Cause.** A device puts out again whomever its roster may have forgotten. It took that to be anyone whom it did not know, and who came in at a position before its roster's horizon. But the horizon is a position in the lost log.
The restored log is shorter, so all that is given back or new in it can lie before that.

**Fix.** A change after the restart cannot have been forgotten if it is new, or if its first form had seen the device's latest roster snapshot. Those no longer count (`too_new_to_be_forgotten`).
Counting nothing after the restart was tried first. That let a device stay in whose revocation had been forgotten, once an admin who had not read the revocation gave back its enrolment.

**What remains.** The device needs the change's entry for this. If it returns so late that a snapshot of the restored log has taken that entry's place, the old rule holds.

**Tests.** Those in `crates/circlestore/tests/attacks/old_backups.rs`. Two fail without the fix, and one is expected to fail. The first failed with the first attempt.

**Cost.** None.
