# keys-7: a lost write is erased if only a member who has since been removed has it

Status: partly fixed.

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
- Her device could [list all its rows](bug-heirs-1-a-restart-takes-the-last-member.md). Every removed member who had read further would then keep the circle's rows, against P51.

**Tests.** In `attacks/restart_gaps.rs`: `a_lost_write_outlasts_the_lost_removal_of_the_only_member_who_has_it`, which was expected to fail, and `a_removed_member_keeps_her_own_lost_changes_and_nothing_else`.
`a_member_who_has_given_her_lost_write_back_keeps_nothing_when_she_is_removed` holds the other side.
`a_removed_members_lost_write_is_kept_although_the_log_had_passed_its_position_before_the_restart` failed without the receipts, and `a_removed_member_keeps_none_of_her_writes_that_the_backup_has` holds their other side.

**Cost.** She is sent none of the circle's writes that come back. So her device also lists the changes that another member has given back, until the app dismisses them.
The changes do not return to the circle by themselves. A device keeps two more small records after a rewind. No format changes.

**What is left.**

- No device knows the position at which the two logs part. If a copied-back relay takes some entries before its restart, the writes of her other devices at those positions of the lost log pass for the backup's, and are erased.
  So are this device's own if an earlier restart was still open, since another device may then have given them back. Neither was staged.
- Another user's lost write is still erased if only her device has it. `another_users_lost_write_is_kept_although_only_a_removed_member_has_it` is expected to fail.
  Her device cannot tell that case from the usual one, in which others have the write too, so listing it would leave every such member with others' rows. That was [final-1](bug-final-1-a-removed-member-keeps-copied-rows.md).
  To take it from her would give her the power that was [tried for a read-only member](bug-final-2-only-the-custodian-has-a-lost-write.md), who then destroyed a write with it.
  No rule on her device can mend this. It is sent the same whether or not a member has the write, and must keep the write in one case (P81) and erase it in the other (P51).
  To tell it which would not do either: the member who has the write may return at any later time, or never.
- So is one of her own that the device has had no room to keep. That was not staged.

**Attacked.** By someone who had not written the fix. Staged: her lost move, undo, restore and delete of another user's row, and her write to a table that lost migrations had made and dropped.
The move and the undo left her with his row, which is [final-1](bug-final-1-a-removed-member-keeps-copied-rows.md), since fixed. The restore and the delete left none of his values but the key, and the dropped table's change was listed.
Only read: an update is listed without the values that it replaced, and cascaded rows are in no write. The listing passes over a part that it cannot open, and fails only if storage does or the former schema is damaged.
