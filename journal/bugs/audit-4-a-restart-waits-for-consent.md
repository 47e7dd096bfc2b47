# audit-4: a restart never finished where a lost leave needed consent

Status: fixed.

**How it showed.** A store required consent. Its lost log had Ann's leave of a circle, and the other member went from the restored log. The restarting device then sent nothing more, so the whole store took no writes. [Random commands](../checking-the-checkers.md#random-commands) found it.

**Cause.** The leave could not be given back, as it now took the last member. The admin's device waited until it had removed Ann itself, and one admin may not empty a circle. Ann's device waited for the admin's.

**Fix.** An admin's device does not wait for such a removal from a circle that she is not in (`sync/restart/absent.rs`). She writes nothing there.

**Test.** `a_restart_goes_on_although_a_lost_leave_has_become_the_last_members_and_consent_is_required`, in `attacks/last_copies.rs`.

**Cost.** Ann stays the circle's last member.

**Attacked.** With the same history and no consent, where the leave was made again and erased the circle ([heirs-1](heirs-1-a-restart-takes-the-last-member.md)). And with a revocation in the place of the leave, which was sent without end ([heirs-3](heirs-3-a-change-passed-off-as-lost.md)). Both are fixed.
