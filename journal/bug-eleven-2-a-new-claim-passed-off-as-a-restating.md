# eleven-2: a member can pass a new claim off as a restating

Status: open.

**How it shows.** An admin's claim of a row that only admins may write was lost in a restore. After the restart, an admin made a new claim of that row. A member then gave the lost one back, and named the new one as a restating write.
The lost claim applied and replaced the new one, which the member could not have done with a write of her own. It takes a modified program and an open restart.
By the code, she can do the same with a lost write that had not applied, and can have another's strict write judged by values alone. The write rules still hold for the write's author.

**Cause.** The fold takes the giver's word for which writes were restatings. A version says which write set a column, and not of what kind that write was. It came with the fix of [watch-1](bug-watch-1-a-claim-loses-on-a-restated-row.md).
In a circle, `ReturnedUndisputed` already allowed as much. In a column with no merge rule, any lost write that comes back late replaces a new value.

**What a fix needs.** No fix has been built. The ids of restating writes would have to be part of the state, and so of checkpoints and digests. Or the fold could ignore the names in a table with a write rule.
That would bring watch-1 back there with nobody dishonest, which was judged worse.

**Until then,** end the restart. After that a device can give back only its own writes, and gains nothing by a false name.

**Test.** `a_member_cannot_pass_a_new_claim_off_as_a_restating`, in `attacks/restart_outcomes.rs`, is expected to fail.
