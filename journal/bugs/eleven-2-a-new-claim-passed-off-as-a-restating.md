# eleven-2: a member can pass a new claim off as a restating

Status: fixed by [resuming](../resume.md). Nothing is given back, restated, corrected or handed over any more. The rest of this page is about restarts, which are deleted.

**How it showed.** An admin's claim of a row that only admins may write was lost in a restore. After the restart, an admin made a new claim of that row. A member then gave the lost one back, and named the new one as a restating write.
The lost claim applied and replaced the new one, which the member could not have done with a write of her own. It takes a modified program and an open restart.
By the code, she could do the same with a lost write that had not applied, and could have another's strict write judged by values alone. The write rules still hold for the write's author.

**Cause.** The fold took the giver's word for which writes were restatings. A version says which write set a column, and not of what kind that write was. It came with the fix of [watch-1](watch-1-a-claim-loses-on-a-restated-row.md).
In a circle, `ReturnedUndisputed` already allowed as much. In a column with no merge rule, any lost write that comes back late replaces a new value.

**Fix.** The id itself now says so. A `Restated` write's id starts with two fixed bytes, the **restating mark**, and readers leave out each name that lacks it (`Restarts::may_be_a_restating`).
The giver cannot choose the id of another's claim, and a device gives the mark to no other write. The rows' state, the checkpoints and the digests are as they were.

The restatings in a log of draft 602 have no mark, and that log must replay to the same rows. So the rule holds only after a restart that begins with a new step, `BeginWithMarks`, which no earlier log can have. The roster remembers which step it was.

**What remains.** The first case is staged, and the others follow from the code.

- In a circle, a member can still call a lost write undisputed, which skips the check of what it had read. Readers who had not read the lost log cannot tell whether that is true.
- She can name any id that has the mark, and so have a strict write judged by values alone. A row's version is a sum, so no reader can tell which writes are in it.
- The giver's word still stands after a restart that an earlier draft has begun, or that began in format 5. Of the claims that earlier builds have made, one in 65,536 has the mark by chance, and can be passed off as before.

**Until then,** end the restart. After that a device can give back only its own writes, and gains nothing by a false name.

**Tests.** `a_member_cannot_pass_a_new_claim_off_as_a_restating`, in `attacks/restart_outcomes.rs`, failed without the fix. `only_a_restart_that_says_so_asks_for_the_mark_in_the_names_of_restatings`, in `roster/restarts.rs`, has the older log.
`no_item_gets_an_id_with_the_restating_mark` is in `storage/write_ids.rs`. `a_member_cannot_call_a_lost_claim_undisputed_that_a_new_one_has_beaten` is expected to fail.

**Cost.** It makes draft 603. A restating's id has 48 random bits in the place of 64. Format 6 has one more step of a restart, and two more values of a restart's state.

**Attacked.** At first the restart's own id had the mark, to say that the rule held. One restart in 65,536 of draft 602 has that by chance, and its log would have replayed to other rows. As many new claims had it too.
Both were found by reading, and the step and the choice of ids above replace them. The two unit tests stage an id of each kind. Nothing else was tried.

`BeginWithMarks` was then attacked by another reader. Staged with the programs of both drafts: a restart that draft 602 had begun was followed under 603, by a device with a lost claim and a pending write, and replayed by new devices.
A second restore then had a restart with marks. All digests agreed. The rest was only read. Every rule that looked for `Begin` takes both steps, and a roster forgets no restart, so a late reader judges alike.
If a store is restarted again after draft 602 has restated it, a lost claim of a restated row can lose, as in [watch-1](watch-1-a-claim-loses-on-a-restated-row.md). Those restatings have no mark.

**The changed tests were checked,** by the same reader. The rewritten unit test asserts what it did, and gives the plain restart a marked id, which the first rule would fail.
`ALTERED`, in `formats.rs`, lets `has_resumed` become `stage`. The two old values keep their bytes, which `a_plain_restart_has_the_bytes_that_it_had_in_format_5` holds.
Two mutants' texts follow the source: `nobody-waits-for-the-restarting-device` and `a-rewind-forgets-who-was-out`. Each still matches one place, and takes out the same rule. They were not run.
