# keys-7: a lost write is erased if only a member who has since been removed has it

Status: fixed by [resuming](../resume.md), within limit A. The write is listed on her device. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** The lost part of a log has Cleo's write to a circle, and then her removal or her leave. No other member had read the write. Her device had not read the removal, and so still has the write.
After the restart it erases the circle, and the write is nowhere. That breaks P81. Random commands around a restore found it.

**Cause.** Roster changes come back before writes. By the time her device could give the write back, she is out.

**Fix.** As her device erases the circle, it lists her own lost changes in `circlestore_voided_rows`, with the error `AccessLost` (`sync/restart/own_writes.rs`).
It takes them from the plain edits among the signed writes that it owes, so it keeps nothing that another user wrote, beyond the keys of the rows that she changed.
A write counts as lost if its position was that of the restart or later. One of the device's own also does if it came after the device's last entry in the restored log, which the relay's receipts show.
It is left out if the device has read it in the restored log, or still has it in its outbox.

**What else was considered.** None of this was built.

- She could give back after her removal. Nothing tells a lost write from a new one, so every removed member could then write during a restart, and would need the circle's key to do so.
- Her removal could wait for her device. That may never connect, and she would stay in meanwhile.
- Her device could [list all its rows](heirs-1-a-restart-takes-the-last-member.md). Every removed member who had read further would then keep the circle's rows, against P51.

**Tests.** In `attacks/restart_gaps.rs`: `a_lost_write_outlasts_the_lost_removal_of_the_only_member_who_has_it`, which was expected to fail, and `a_removed_member_keeps_her_own_lost_changes_and_nothing_else`.
`a_member_who_has_given_her_lost_write_back_keeps_nothing_when_she_is_removed` holds the other side.
`a_removed_members_lost_write_is_kept_although_the_log_had_passed_its_position_before_the_restart` failed without the receipts, and `a_removed_member_keeps_none_of_her_writes_that_the_backup_has` holds their other side.

**Cost.** She is sent none of the circle's writes that come back. So her device also lists the changes that another member has given back, until the app dismisses them.
The changes do not return to the circle by themselves. A device keeps two more small records after a rewind. No format changes.

**A second fix.** Another user's lost write was erased if only her device had it. No rule on that device alone could mend this, since it must keep the write (P81) and must not be able to read it (P51).
So it now hands its owed writes over (`sync/restart/handover.rs`). As it erases the circle it seals them again under the keys that they were written with, and it logs the result in the store, in a write of the new kind `Handover`.
Such a key may have been lost before any member had synced. So it is also wrapped for up to 16 devices that were in the circle at the end of the lost log, and still are. Nobody can open a handover who could not read its writes before.

A member's device checks each author's signature, and waits until the restart has ended. It then lists the changes that the log still lacks, with the error `AccessLost`.
It takes only the writes of authors who may write at the handover's position, and those whose store part an admin has given back for another user. The latter keeps a row that she had moved out of the store.

The member does not give the write back. That was weighed and not built. It would rest on the removed member's word for whether the write had applied, and for which write came before it. With a false word she could have a lost write apply, or shut out an earlier one.

The tests are those in `attacks/restart_handovers.rs`. `another_users_lost_write_is_kept_although_only_a_removed_member_has_it` was expected to fail. It looked for the write in a member's rows or in her list, and now looks in the member's list.

This makes draft 603, and adds a few records to the folder. Every device downloads each handover, which holds at most what the removed device had kept of the circle. The store's users see that she has handed something over, how much, and how many wraps it has.
A member's device cannot tell whether another member has entered the listed changes already.
One way for a removed member's new write into the list is [lastcopy-1](lastcopy-1-a-forged-write-is-handed-over.md).

**What is left.**

- No device knows the position at which the two logs part. If a copied-back relay takes some entries before its restart, the writes of her other devices at those positions of the lost log pass for the backup's, and are erased.
  So are this device's own if an earlier restart was still open, since another device may then have given them back. Neither was staged.
- A write to circles alone is still erased if only her device has it, and its author is out of the circle too, read-only or revoked. That includes her own undos, restores and moves between circles.
  An undo or a restore can be made again. A move loses its row if a member of the circle that it left gives back that half (`a_row_that_a_removed_member_had_moved_between_circles_is_kept` is expected to fail).
  Such an author can sign a write under the old key at any time, and the destination's members have nothing to tell it from a lost one by. To list it would let her put new content before them.
- A handover is missed by a member who passes over it with a checkpoint, and none is made in format 5, by a revoked device, or for writes over 1,024 positions before the restart. These were not staged.
- So is one that a second restore loses before any member has read it, since its sender forgets it once it is logged. A member remembers only the latest 1,024 writes that an admin has witnessed. Both were only read.
- A write that the device has had no room to keep is erased too. That was not staged.

**Attacked.** By someone who had not written the fix. Staged: her lost move, undo, restore and delete of another user's row, and her write to a table that lost migrations had made and dropped.
The move and the undo left her with his row, which is [final-1](final-1-a-removed-member-keeps-copied-rows.md), since fixed. The restore and the delete left none of his values but the key, and the dropped table's change was listed.
Only read: an update is listed without the values that it replaced, and cascaded rows are in no write. The listing passes over a part that it cannot open, and fails only if storage does or the former schema is damaged.

**Attacked.** The second fix, by someone who had not written it. That found [lastcopy-1](lastcopy-1-a-forged-write-is-handed-over.md), [lastcopy-2](lastcopy-2-handovers-slow-every-sync.md) and [lastcopy-3](lastcopy-3-half-of-a-removed-members-move.md). These were staged, and held:

- malformed bodies, false lengths, 10,000 wraps, and entries that are no writes or do not parse;
- a write of the largest size, with another waiting in the removed member's outbox;
- a crash at each step around the purge, after which her files had neither the row nor its key, and the write was listed once;
- a second restore that loses the handover or keeps it, before and after a member has listed it;
- an outsider's audit of the store, and checkpoints and a newcomer after the handover.

Only read: sealing and erasing are one transaction. A wrap goes only to a device that had the circle at the end of the lost log and has it now. No relay or engine looks inside the entry. It was not staged on a cluster.
A handover is admitted at any time after a restart, and a member who may write can have anything that she signs listed. The security pages did not say so, and now do.

**The changed test and checker were checked** by the same person. The old test accepted one copy in a member's rows or in the removed member's list, and the second would have broken P51.
The new one wants exactly that note in the member's list and nothing on either outsider, in three orders. It is stricter in all but time, since it first ends the restart. A list is not what P81 promises, so this bug stays open.
The simulation's checker passed over a `Handover`, although its runs have no restart. It now reports one as a violation.

**Attacked.** The second fix again, by a third person. That found [lastcopy-5](lastcopy-5-another-device-deletes-the-moved-row.md) and [lastcopy-7](lastcopy-7-a-sync-ends-before-its-handover.md). These were staged, and held:

- no wrap is made for an outsider, or for a user or a device that the lost part had removed or revoked, whether or not the sender had read that (`a_key_is_wrapped_only_for_devices_that_were_in_the_circle_and_still_are`);
- a member lists a handover that has been through the commands `backup` and `restore` (`a_handover_outlasts_a_backup_and_a_restore`);
- a member lists one that was logged on a cluster, restored from the backup of another. That took a minute, and is not kept as a test.

The change to the simulation's checker was read, and is only stricter. Every handover reaches that check, and the only story with a restart has a checker of its own.
