# third-4: a backup can log a removal a second time, of someone who is still out

Status: open.

**How it shows.** An original's removal goes ahead of two writes. A snapshot takes its place, and the relay keeps only the writes' receipts. A backup that has all three queued sends the removal again, and the log takes it.
The member was out and stays out. With a real relay this needs a backup that is over 4,096 of the device's entries old.

**Cause.** The backup cannot tell whether the [gap in its receipts](bug-seeds-9-a-backup-repeats-a-change-in-a-gap.md) holds the removal, so it sends it unless that would [undo a return](bug-third-3-a-backup-repeats-a-revocation.md).

**Why it is open.** No fix was built. The backup could give up every such removal of someone who is out. But one that was never sent may be all that undoes an add which is queued before it, so dropping it can leave someone in.

**Test.** `nor_the_removal_of_someone_who_is_still_out`, in `crates/circlestore-sim/src/regressions/returns.rs`, is expected to fail.
