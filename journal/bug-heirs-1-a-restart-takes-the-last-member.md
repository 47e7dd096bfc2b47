# heirs-1: removals on both sides of a restore took a circle's last member

Status: fixed.

**How it showed.** In two ways, with no `--destroy`.

- The lost part had replaced Ann's devices. An admin who had not read that removed Bea on the restored relay. The restart brought the replacement back.
- The lost part had Ann's leave or removal, and Bea went from the restored log. Ann's removal could not be given back, since it now took the last member. A device that had read it made it again, as if with `--destroy`.

**Cause.** [The gate](bug-audit-2-a-leave-on-a-restored-relay.md) held back only a user's own leave. And a device put out everyone whom it knew as removed, whatever that erased.

**Fix.** The gate holds back each removal whose author does not stay in the circle (`Rosters::counts_on_other_members`). A revocation, or a removal with `--destroy`, passes one that is held back.
A device does not make removals again if they would empty a circle which the former history had left a member (`sync/restart/absent.rs`). Nobody else writes there, so they would protect nothing.

**Tests.** In `attacks/restored_members.rs`: `an_admins_removal_waits_until_a_restored_log_shows_whether_another_member_is_still_there`, `a_removal_that_waits_for_the_gate_holds_up_none_that_need_not` and `a_lost_removal_is_not_made_again_if_it_would_now_take_a_circles_last_member`.

**Cost.** Such a removal waits for the gate, as the circle's new writes do. Someone who had been removed can end as a circle's only member, with the rows of the backup.
A relay whose folder was only copied back has no gate at first, so the first case remains possible there. Nothing tells that relay that it is old.
