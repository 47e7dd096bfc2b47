# tables-5: restoring a dependent write overwrites the winner's row

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** The restore of a lost insert was refused, and that of the edit behind it replaced another patient's allergy.

**Cause.** A conflict does not say what its write built on.

**Fix.** The author's device keeps that, as for a rejected write, and restores only after those writes. Other devices refuse, since they cannot tell a restored conflict from a dismissed one. An undo that lost as `AlreadyResolved` bars nothing.

**Test.** `attacks/lost_predecessors.rs`, `a_write_that_lost_with_an_earlier_one_is_restored_only_after_that`.

**Cost.** Elsewhere, and for writes that lost before the upgrade, the change must be made again by hand.
