# third-2: a claim with an old time blocked a restore, and could not be undone

Status: fixed.

**How it showed.** A circle's checkpoint claimed that a row which had been set aside was deleted since, and gave that record a time before the retention.
The restore failed as `CannotRestore`, and the undo that [its error asks for](records-2-a-claim-blocks-a-restore-for-good.md) failed as `NothingToUndo`.

**Cause.** A restore heeds every claim, but an undo found only those within the retention. Records are renewed from the front of their table, so a newer one ahead of the claim put that off for up to a whole retention.

**Fix.** An undo finds a claim, whatever its time, while its circle has an earlier conflict (`find_deletions`).

**Test.** `a_claim_can_be_undone_for_as_long_as_it_holds_up_a_restore`, in `crates/circlestore-rows/tests/fold/undeleting.rs`, failed without the fix.

**Cost.** None.

**Attacked.** Only read. A restore heeds a claim only for a row that was set aside before it, which is the undo's condition too. Nothing was found.
