# watch-1: a claim loses because its row has been restated

Status: fixed by [resuming](../resume.md). Nothing is given back, restated, corrected or handed over any more. `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it shows.** A write set a `first` column and applied. The relay was then restored, and the admin, who had not read that write, restated the store. When the write was given back it lost as `ChangedSinceRead`,
although nobody else had touched the row. Its content is kept as a conflict, and its author's outbox ends at `lost`. That breaks P23, and the guide gave no such cause for a write that had applied.
It was found by reading the record of the promise check's seed 7701 with `--behind`. The judge does not report it, since it lets a write become a conflict if the restarting admin had not read it.

**Cause.** A row's version is made of the ids of the writes that have changed it. Restated rows carry values and no versions, so they get the id of the restating write. A write that had read the former version finds another.
By the same rule a strict write loses in a table that keeps versions, and so does a pending write of either kind. [A correction](check-3-circle-writes-behind-the-stores-deletes.md) has the same cost.

**Fix.** A device notes the writes that restate rows. When it gives back a write that had applied, it names those that are in the way, in a new kind of body, `ReturnedToRestated` (`sync/restart/claims.rs`).
The fold then accepts a `first` column that one of them has set last. A new write gives the column another version, so it still wins, even if it arrives after the giver has looked. A strict write is judged by its rows' values alone.
The giver names none if the restated rows hold a write that it has not read, since that could be a later claim.

**What remains.** The first case is staged, and the others are from reading the code. The write still becomes a conflict, which can be restored, in these cases:

- The lost part had changed the column and changed it back, in a row that the backup has. Nothing restates that column, and it keeps the backup's version.
- The restated rows hold a write that the giver has not read, or the giver has loaded a checkpoint since the restart.
- The write is from before an earlier restore, or its author had not read it back from the log, or the store is in format 5.

A pending write has had no verdict, and loses as the guide says.

**Tests.** `a_claim_that_had_applied_still_does_after_its_row_has_been_restated`, in `attacks/restart_gaps.rs`. In `attacks/restart_outcomes.rs`: `claims_of_a_restated_row_come_back_in_their_order`,
`a_lost_claim_of_a_restated_row_does_not_beat_a_new_one` and `a_strict_write_that_had_applied_still_does_after_its_row_has_been_restated`.
`a_claim_that_had_applied_still_does_after_a_lost_claim_and_its_release` there is expected to fail.

**Cost.** Format 6 has one more kind of body, and the folder one more record. No existing log has that body. It makes draft 602. A strict write that comes back after a restating does not notice a new write that changed its row and changed it back.
While a restart is open, a modified program could use the body to make a lost claim beat another. That is [eleven-2](eleven-2-a-new-claim-passed-off-as-a-restating.md).

**Attacked.** Staged: a strict write to the store after a circle's restating, which showed [eleven-1](eleven-1-a-part-names-another-audiences-restating.md), and a false name in a table that only admins write, which showed eleven-2.
The rest was only read. The names are inside the sealed part, so all its readers judge it alike, and no check of a write rule looks at them.
The Python reader takes the body from the protocol's page, and decoded one that was made by hand. The lab and the simulation's main checker open no write that is given back.
The simulation's restores have no `first` column and no strict write, so they never make this body.
