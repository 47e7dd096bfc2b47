# probe-6: only the first revocation passed a write that was waiting

Status: fixed.

**How it showed.** An admin was far behind, with a write that had to wait. She revoked two people, one after the other. The second read on until her device had caught up.
If another admin had already revoked one of them, neither revocation passed.

**Cause.** After a change of members a device sends nothing until it has read that change, which came behind the whole backlog. And [a revocation passed](admitted-18-a-revocation-waits-for-a-write.md) only if everyone whom it named was still in, and no other change was ahead of it.

**Fix.** A device that is behind greets the relay again if that wait holds up a removal, since a greeting brings the rosters first. A removal passes if anyone whom it names is still in, and it also passes removals of people who have all gone.

**Test.** `every_revocation_passes_such_a_write_even_if_it_names_someone_who_is_already_out`, in `attacks/shutting_out.rs`. The simulation's check of the order allows that one new case.

**Cost.** One more greeting for each such removal.

**Attacked.** A change by an ambiguous name was not passed: [audit-5](audit-5-an-ambiguous-name.md).
