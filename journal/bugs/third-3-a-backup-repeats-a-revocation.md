# third-3: after a gap in its receipts, a backup repeated a revocation, or gave up a removal that was never sent

Status: fixed.

**How it showed.** In two staged tests, each with a backup that is older than the relay's receipts.

1. The original's revocation of a user had gone ahead of two writes. She had since come back by a replacement code. The backup logged the revocation a second time.
2. The backup itself queued a removal of two members, one of whom was then removed and added again. It gave the removal up, and the other stayed in the circle.

**Cause.** The fix of [seeds-9](seeds-9-a-backup-repeats-a-change-in-a-gap.md) knew only removals from circles, and gave one up if any one of its users had been added since.

**Fix.** One rule covers both kinds (now part of `could_be_logged_again` in `sync/copies.rs`). Such a change is given up only if everyone whom it would shut out now has come in again since it was made. Anyone who has been in all along proves that it was never logged.

**Tests.** `nor_does_it_repeat_the_revocation_of_someone_who_has_come_back` and `but_it_sends_a_removal_of_someone_who_has_been_in_all_along`, in `crates/circlestore-sim/src/regressions/returns.rs`. Both fail without the fix.

**Attacked.** Only read, with [sweep-2](sweep-2-other-changes-that-went-ahead-are-logged-twice.md). A revocation is still sent by this rule if it names a device that is good, or a user who has been in all along.

**Cost.** Such a revocation ends as `unknown` even if it was another admin who had revoked her. The app can make it again.
