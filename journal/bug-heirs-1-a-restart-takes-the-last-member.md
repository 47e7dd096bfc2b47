# heirs-1: removals on both sides of a restore took a circle's last member

Status: partly fixed.

**How it showed.** In two ways, with no `--destroy`.

- The lost part had replaced Ann's devices. An admin who had not read that removed Bea on the restored relay. The restart brought the replacement back.
- The lost part had Ann's leave or removal, and Bea went from the restored log. Ann's removal could not be given back, since it now took the last member. A device that had read it made it again, as if with `--destroy`.

**Cause.** [The gate](bug-audit-2-a-leave-on-a-restored-relay.md) held back only a user's own leave. And a device put out everyone whom it knew as removed, whatever that erased.

**Fix.** The gate holds back each removal whose author does not stay in the circle (`Rosters::counts_on_other_members`). A revocation, or a removal with `--destroy`, passes one that is held back.
A device does not make removals again if they would empty a circle which the former history had left a member (`sync/restart/absent.rs`). Nobody else writes there, so they would protect nothing.

**Tests.** In `attacks/restored_members.rs`: `an_admins_removal_waits_until_a_restored_log_shows_whether_another_member_is_still_there`, `a_removal_that_waits_for_the_gate_holds_up_none_that_need_not` and `a_lost_removal_is_not_made_again_if_it_would_now_take_a_circles_last_member`.

**Cost.** Such a removal waits for the gate, as the circle's new writes do.

**What is left.** Each has a test in the same file that is expected to fail.

- Someone who had been removed can end as a circle's only member, with the rows of the backup, although her removal was shown as applied. That breaks P83 as it was first made.
  A manager can bring it about, even behind the gate, by removing the others before the restart. Their devices then erase the circle, with any lost writes that only they had.
  Once they have, the only other outcome is to erase the circle, as before. Holding managers' removals at the gate too would leave them unable to shut anyone out meanwhile, and was not built.
  The test is `a_lost_removal_holds_although_its_user_has_since_removed_everyone_else`.
- A relay whose folder was only copied back has no gate at first, so the first case still loses the circle there. Nothing tells that relay that it is old.
  The test is `a_circle_outlasts_a_lost_replacement_and_a_removal_on_a_relay_that_was_copied_back`.

**Attacked.** Staged: she reads nothing that was written after her removal, even if she adds her remover again, who then writes (`a_member_whose_lost_removal_is_not_made_again_reads_nothing_that_followed_it`).
Only read: accomplices whom she adds, invited members, and the custodian. Someone new whom she adds does write for her, as in any circle that she manages.
