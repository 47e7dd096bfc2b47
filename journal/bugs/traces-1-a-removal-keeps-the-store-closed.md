# traces-1: an admin's queued removal keeps the store closed

Status: fixed.

**Found by** independent tracing of the simulation's failing seeds (801963, 802875).

**How it showed.** Her removal and her confirmation both stayed pending.

**Cause.** The confirmation waited for the removal, that for its circle, and the circle for the confirmation.

**Fix.** A confirmation waits only for revocations, and for removals from its own audience.

**Test.** `a_removal_that_waits_for_its_circle_holds_up_no_confirmation_of_the_store`.

**Cost.** None.
