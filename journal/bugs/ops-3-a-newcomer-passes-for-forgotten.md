# ops-3: after a restore from a backup of over nine days, newcomers were taken for people who had been put out

Status: fixed by [resuming](../resume.md). No device puts anyone out by itself. `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it showed.** It was found by random histories on the command line. The backup was older than the rosters remember. A device returned after the restart, and met a link that it had not read, which had been given back.
It then sent nothing, for good: it waited for an admin to cancel that link, and said so only in its log. A returning manager removed a member whom another had added after the restart.

**Cause.** A device puts out again whomever its roster may have forgotten. It took that to be anyone whom it did not know, and who came in at a position before its roster's horizon. But the horizon is a position in the lost log.
The restored log is shorter, so all that is given back or new in it can lie before that.

**Fix.** A change after the restart cannot have been forgotten if it is a new change to the store, or if its first form had seen the device's latest roster snapshot. Those no longer count (`too_new_to_be_forgotten`).
Counting nothing after the restart was tried first. That let a device stay in whose revocation had been forgotten, once an admin who had not read the revocation gave back its enrolment.

That needs the change's entry, and a snapshot of the restored log can have taken its place. So a device also keeps the ids that the snapshots which it has read have forgotten (`forgotten.rs`).
If those cover the lost part, it takes no other device or code that has come in since the restart for a forgotten one.

To excuse every new add to a circle let a removed member read new writes ([late-2](late-2-a-resent-add-undoes-a-forgotten-removal.md)). So a device now lists whom each circle's roster has forgotten (`forgotten_members.rs`).
If it has read every snapshot that forgot a removal, it takes nobody else for a forgotten member.

**What remains.** The old rule holds in a circle for a device that has started from a snapshot which had forgotten a removal, or has passed over one, and for an admin outside it. It cannot know whom that removal was of.
It also holds for a device that had passed over a snapshot of the store's roster in the lost part.

**Tests.** Those in `crates/circlestore/tests/attacks/old_backups.rs`. The first failed with the first attempt. In `restart_old_adds.rs` one tells a newcomer from a forgotten member, and the last is expected to fail.

**The tests were checked.** The last two in `old_backups.rs` were marked as expected to fail while the excuse was out. Someone who had not written them compared them with their earlier form, and ran them.
Only the marks had been added. Both failed at their last assertion, since the newcomer had no rows. They pass now, and only the marks have gone.

**Attacked.** A revoked and forgotten device whose enrolment is given back is revoked again, also behind a snapshot. Only read: a device that claims a newer first form for its own join is still put out by way of its forgotten code.
A second attack staged an add that is sent again for lack of a receipt, and found late-2.
A third only read the lists of forgotten members, and found no way to pass a removed member off as a newcomer. A rewind or a purge empties a list, and the old rule then holds until the list is whole again.

**Cost.** A device keeps up to 4,096 ids, and those of one more snapshot. The circles' lists are counted under late-2.
