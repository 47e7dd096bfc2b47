# third-4: a backup can log a removal a second time, of someone who is still out

Status: fixed.

**How it shows.** An original's removal goes ahead of two writes. A snapshot takes its place, and the relay keeps only the writes' receipts. A backup that has all three queued sends the removal again, and the log takes it.
The member was out and stays out. With a real relay this needs a backup that is over 4,096 of the device's entries old.

**Cause.** The backup cannot tell whether the [gap in its receipts](seeds-9-a-backup-repeats-a-change-in-a-gap.md) holds the removal, so it sends it unless that would [undo a return](third-3-a-backup-repeats-a-revocation.md).

**Fix.** The backup gives up such a removal too, by the rule of [sweep-2](sweep-2-other-changes-that-went-ahead-are-logged-twice.md). One that was never sent may be all that undoes an add which is queued before it. But no removal goes ahead of such an add, so it is still sent if that add had no turn in the gap.

**Tests.** `nor_the_removal_of_someone_who_is_still_out`, in `crates/circlestore-sim/src/regressions/returns.rs`, fails without the fix. `and_one_that_is_queued_behind_an_add_of_the_same_user` fails without the exception.

**Cost.** Such a removal ends as `unknown` even if no copy had sent it. It then supersedes no other manager's add that is under way. The app can make it again.
