# A pause for a budget outlasted the change of id that it was for

Status: fixed.

**How it showed.** Seed 106886 at 394e5ea9. A revocation entered the log before earlier writes of its device, although no budget held them back.

**Cause.** The device's enrolment of a new id had been refused for a budget, and another copy had then enrolled the same keys. The pause of ten seconds stayed in memory.
The next change of id waited for it, and let removals pass meanwhile.

**Fix.** The pause ends with the change of id.

**Test.** `a_copy_that_was_once_refused_for_a_budget_takes_a_further_id_without_a_pause`, in `crates/circlestore-sim/src/regressions/copies.rs`.

**Cost.** None.

**Attacked.** By reading only: the pause is cleared only when no change of id is under way. Nothing was found.
