# heirs-1: removals on both sides of a restore took a circle's last member

Status: fixed by [resuming](../resume.md), within limit C. A restored relay takes no removal, and no device erases a write that the log lacks. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** In three ways, with no `--destroy` by anyone who had the right.

- The lost part had replaced Ann's devices. An admin who had not read that removed Bea on the restored relay. The restart brought the replacement back.
- The lost part had Ann's leave or removal, and Bea went from the restored log. Ann's removal could not be given back, since it now took the last member. A device that had read it made it again, as if with `--destroy`.
- The lost part had removed or revoked Ann, a manager. On the restored relay she removed the others. Their devices erased the circle, with the lost writes that only they had.

**Cause.** [The gate](audit-2-a-leave-on-a-restored-relay.md) held back only a user's own leave. A device put out everyone whom it knew as removed, whatever that erased. And a removed member's device erased the circle even when it could see that nobody else had it.

**Fix.**

- The gate holds back each removal whose author does not stay in the circle (`Rosters::counts_on_other_members`). A revocation, or a removal with `--destroy`, passes one that is held back.
- It also holds back a member's removal of all the others whom the backup had (`Rosters::counts_on_its_author`). Only an admin's `--destroy` passes that. While the circle takes no write, it holds back [any other removal](retry-3-all-who-stay-are-out.md) too.
- Both wait beyond the restart for another admin's device that has shown that it had read further, until it has followed. Random commands around a restore found a leave that erased a circle there.
- A device does not make removals again if they would empty a circle which the former history had left a member (`sync/restart/absent.rs`). Nobody else writes there, so they would protect nothing.
- A relay whose folder was only copied back has no gate at first. There the removed member's device lists the rows in `circlestore_voided_rows`, if it sees that all who stayed were out already (`sync/restart/last_copy.rs`).
  It loses the circle and its keys as usual. The rows can be read, and copied into a new circle.

**Tests.** In `attacks/restored_members.rs`: `an_admins_removal_waits_until_a_restored_log_shows_whether_another_member_is_still_there`, `a_removal_that_waits_for_the_gate_holds_up_none_that_need_not`, `a_lost_removal_is_not_made_again_if_it_would_now_take_a_circles_last_member`,
and those from `a_lost_removal_holds_although_its_user_has_since_removed_everyone_else` on. `a_removed_member_keeps_nothing_of_a_circle_that_no_restart_has_emptied` holds the other side.

**Cost.** Such removals wait for the gate, as the circle's new writes do.
A removed member's device can list rows needlessly. It must have been offline from before its removal until a restart in which all who had stayed were revoked. It cannot see whom they had added since, or whether that revocation is a new one. It keeps nothing that it had not read as a member.

**What is left.** Both cases need a log that takes the removal before it has its lost changes back. That is a copied-back relay's, or one whose restarting admin had not read them. Each has a test in the same file that is expected to fail.

- The rows are still lost if the removed member's device erases them before it can know. It is shown a signed removal, and a circle that has another member. That is every ordinary removal, entry for entry, so it could only keep the rows by never erasing any.
  Declining to bring the replacement back would not help: the circle's only key would then be on the phone that was replaced, which may be lost or stolen.
  The test is `a_circles_rows_outlast_a_removal_that_its_user_reads_before_a_copied_back_relay_is_restarted`.
- Someone who had been removed can end as a circle's only member, with the rows of the backup. The only other outcome is to erase the circle, and whoever would do that cannot tell whether any device has kept the rows.
  The test is `a_lost_removal_holds_although_its_user_has_removed_everyone_else_on_a_copied_back_relay`.

A relay could notice some copies by its files' inode numbers. That was not built. It would miss a disk or a virtual machine that is rolled back, and would stop all writes after a mere move of the folder.

**Attacked.** Staged: she reads nothing that was written after her removal, even if she adds her remover again, who then writes (`a_member_whose_lost_removal_is_not_made_again_reads_nothing_that_followed_it`).
Only read: accomplices whom she adds, invited members, and the custodian. Someone new whom she adds does write for her, as in any circle that she manages.
The hold on a member's removal, the wait for another admin and the listing of rows were first tried only by their author. With 150,000 rows the listing first made a staging copy again and again, which is fixed.
A second attack got past the wait for another admin ([retry-2](retry-2-the-restarting-admin-does-not-wait.md)) and past the hold ([retry-3](retry-3-all-who-stay-are-out.md)). It only read the listing of rows, and found no way to list a row that the user had not read as a member.
It also saw that the wait for an admin's device ended when that greeted from the restored log, before it had given back its changes. That is [givers-1](givers-1-the-gate-opens-at-a-greeting.md).

**A later look,** by reasoning alone, at whether the last device with the rows could always keep them. The removed member's device cannot: it sees an ordinary removal, and P51 has it erase the circle before its sync ends.
The others that hold the rows are the revoked ones, which P52 has erase them, and which may be stolen. What is left is the relay's sealed log. A rule of the roster could let her back in, with the keys that she had, if a restart leaves the circle with nobody.
But any admin can begin a restart and revoke the members, so that rule would let an admin bring back whoever had been removed. It was not built.
