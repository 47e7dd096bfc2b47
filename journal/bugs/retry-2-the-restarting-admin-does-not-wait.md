# retry-2: the restarting admin's own leave did not wait for another admin

Status: fixed.

**How it showed.** A second admin's device had shown that it had read further, and Ada restarted the store without knowing what.

- The lost part had replaced the devices of a circle's other member. Ada left the circle, and her device erased the last copy.
- The lost part had used Ada's invite, which had since expired. Her device cancelled it, and the device that had joined stayed at `RelayRolledBack`.

**Cause.** The gate let all the restarting device's roster changes through, before it came to [the wait for that admin](heirs-1-a-restart-takes-the-last-member.md).

**Fix.** That wait is checked first (`RestoreGate::holds_back`). It never holds back a change that is being given back.

**Tests.** `the_restarting_admins_leave_waits_for_an_admin_who_is_known_to_have_read_further` in `attacks/restored_members.rs`, and `the_restarting_admin_cancels_no_code_whose_use_an_awaited_admin_may_have_read` in `attacks/restore_gate.rs`. Both failed before the fix.

**Cost.** With such a change waiting, her sync can say `RelayRestored` until the other device connects, or she ends the restart.

**Attacked.** By someone who had not written the fix. Both cases were staged again, with Ada connected while the other admin's device returns, and both failed: [givers-1](givers-1-the-gate-opens-at-a-greeting.md).
