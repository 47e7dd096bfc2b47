# Restoring a relay from a backup ended the store, and undid removals

Status: fixed by the mirror, or else by [resuming](../resume.md) within its four limits. The rest of this page is about restarts, which are deleted.

**How it showed.** After a restore, every device that had read further than the backup failed with `RelayRolledBack` for good. The others went on under the old keys, so a removed member read new notes.

**Cause.** Devices noticed the rollback, and nothing followed from it.

**Fix.** An admin [restarts the store](../restarts.md). Devices then follow the restored log with their identities and outboxes, and give back what it lacks. One that had seen a removal sends nothing until the log has it again.
A review found three losses in that: [review-2](review-2-rows-that-nobody-gives-back.md), [review-3](review-3-added-again-in-the-lost-part.md) and [review-11](review-11-building-on-a-restated-write.md).

Until the restart, the restored relay [takes no write](review-6-before-the-restart.md).

Of the two cases that first showed the bug, the one about a removal holds as it was written, and so does the control. The other runs no `restart`, and holds only when the admin's device runs that before the devices sync again.
A device must not restart by itself. It cannot tell a restore from a relay that only pretends one, which could then make every device reload, reorder writes and drop those of absent devices, whenever it liked.

**What remains.** [A backup that is older than the retention](review-7-invite-older-than-the-retention.md),
and [what an open restart lets a dishonest member do](review-8-abusing-an-open-restart.md).

**Tests.** `attacks/restarts.rs`, `false_restarts.rs` and `restart_gaps.rs`, the guide `docs/operating/restoring.md`, and the simulation's `restoring` story. [The trial with a real cluster](../checks-of-formats-5-and-6.md#the-latest-check) was run too.

**Cost.** Devices keep signed entries for the retention. After a restore an admin must act, and devices that had read further load the store again.

**Attacked.** A device was stranded if its code had expired and was cancelled before its join was back: [keys-3](keys-3-an-expired-code-strands-its-device.md). See also [keys-4](keys-4-a-second-add-that-never-comes-back.md) and [keys-5](keys-5-a-restart-waits-for-a-read-only-admin.md).
