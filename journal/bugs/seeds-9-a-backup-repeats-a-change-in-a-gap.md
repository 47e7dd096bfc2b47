# seeds-9: a backup repeated or rejected a change that a gap in its receipts held

Status: fixed.

**How it showed.** By reading, and then in two staged tests. In both, an original logs a roster change that its backup also has queued. A snapshot takes the entry's place, the relay forgets its receipt, and the backup is restored.

1. The change was a removal, and had gone ahead of two writes whose receipts were left. The member had since been added again. The backup sent the removal a second time, and she was out.
2. The change was queued behind a write to a circle that had not been trimmed, so that write's receipt was left among the forgotten ones. The backup began to reject a change that had applied.

**Cause.** The backup took every item behind the first with a receipt to be later than the gap. But a removal can pass writes, and receipts are not forgotten in order.

**Fix.** Only the receipts after the last missing one count as following the gap (`close_gap_in_receipts` in `sync/send/pipeline.rs`). A removal that may have gone ahead ends as `unknown` if it would undo a later add (`reject_passed_writes` in `sync/copies.rs`).

**Tests.** `a_backup_does_not_repeat_a_removal_that_went_ahead_of_the_writes_whose_receipts_are_left` and `nor_does_it_repeat_one_that_was_queued_behind_a_write_which_is_still_in_the_log`,
in `crates/circlestore-sim/src/regressions/returns.rs`. Each fails without its half of the fix.

**Cost.** Such a removal is not sent even if the original never sent it either. The app is shown `unknown`, and can make it again.

**Other changes** that may have gone ahead were still sent, and could be logged twice. That is [sweep-2](sweep-2-other-changes-that-went-ahead-are-logged-twice.md).
A first version of the fix gave up every such change that a snapshot could hide. In seed 12486 a device with no copy then dropped a removal that it had never sent, which is worse.

**Attacked.** With a revocation, and with a removal of two members. Both broke it, as [third-3](third-3-a-backup-repeats-a-revocation.md).
