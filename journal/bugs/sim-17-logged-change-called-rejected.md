# sim-17: a backup called a change `rejected` that another of its ids had logged

Status: fixed.

**How it showed.** A restored backup held a change of members that another id of the same device had logged. A snapshot had taken the entry's place, and every other id had been revoked. The backup rejected the change
as `Superseded`, although it had taken effect. The simulation saw such a rejection with no cause at seed 208548 of 488c0a22.

**Cause.** A copy [gives such a change up](gap-1-change-sent-again.md), since it cannot tell whether it was logged. It showed that as `unknown` only while another id could still send the change.

**Fix.** A change that is given up for that reason is always in doubt (`may_be_logged_by_a_copy` in `sync/copies.rs`).

**Test.** `nor_does_it_call_that_change_rejected_once_its_other_ids_have_been_revoked`, in `crates/circlestore-sim/src/regressions/returns.rs`.

**Cost.** None. As before, a change that was made after the restore can be given up in this way too, and must then be made again.

**Attacked.** By reading only. Nothing was found.
