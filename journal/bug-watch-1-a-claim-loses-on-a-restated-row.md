# watch-1: a claim loses because its row has been restated

Status: open.

**How it shows.** A write set a `first` column and applied. The relay was then restored, and the admin, who had not read that write, restated the store. When the write was given back it lost as `ChangedSinceRead`,
although nobody else had touched the row. Its content is kept as a conflict, and its author's outbox ends at `lost`. That breaks P23, and the guide gave no such cause for a write that had applied.
It was found by reading the record of the promise check's seed 7701 with `--behind`. The judge does not report it, since it lets a write become a conflict if the restarting admin had not read it.

**Cause.** A row's version is made of the ids of the writes that have changed it. Restated rows carry values and no versions, so they get the id of the restating write. A write that had read the former version finds another.
By the same rule a strict write loses in a table that keeps versions, and so does a pending write of either kind. Those were not staged. [A correction](bug-check-3-circle-writes-behind-the-stores-deletes.md) has the same cost.

**What a fix needs.** No fix has been tried. A write that is given back bears its first signature, so its giver cannot change what it had read. The former rows would have to keep their versions and follow new writes in them,
and a restated part would have to carry those versions. That is a new kind of part, and a new rule in the fold.

**Until then,** restore the conflict.

**Test.** `a_claim_that_had_applied_still_does_after_its_row_has_been_restated`, in `attacks/restart_gaps.rs`, is expected to fail.
