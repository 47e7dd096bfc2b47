# restart-2: an end of a restart, or a removal, waits behind a write at the gate

Status: fixed.

**How it showed.** Four faults around [the gate](review-6-before-the-restart.md), each found by reading and then shown by a test.

- An admin's write waited for a lost manager. Her `restart --end`, which would have opened the gate, waited behind that write for good.
- A revocation waited behind a write in the same way.
- An end that was still queued when the relay was restored again went out right after the next restart. Members could then not give back each other's writes.
- A manager who falsely claimed to have read further opened other managers' circles, since her claim replaced the gate.

**Fix.** An end and a removal pass the writes that wait. A restart rejects an end that it passes, as `Superseded`. The gate keeps each device's claim by itself.

**Tests.** In `attacks/restore_gate.rs`, these failed without the fix: `the_end_of_a_restart_passes_the_admins_own_write_that_waits_for_a_lost_manager`, `a_revocation_passes_a_write_that_waits_at_the_gate`,
`an_end_that_was_queued_for_an_earlier_restart_does_not_end_the_next` and `another_managers_false_claim_does_not_open_a_circle_that_waits_beyond_the_restart`.

**Cost.** None.

**Attacked.** By reading the gate for a claim that outlasts its restart, and an end that passes a later restart. The generated histories close the gate in half of their restores, and none hung. No fault was found.
