# sim-22: a revoked device called a code `unknown` that it never sent

Status: fixed.

**How it showed.** Seed 9035 at c172a089, and seed 12486 at 256507fc. A device with no copy had missed the receipts of three writes, and the relay had forgotten the first. It then queued a code, and was revoked while it was away.
The code ended as `unknown`, with `DeviceCopied`. It was never in the log, and `rejected` would have been true. Nothing was lost.

**Cause.** After a gap in the receipts, every roster change that was queued counted as one that the gap may hold (`is_unaccounted` in `storage/identity.rs`), and a revoked device ends those in doubt.
That overlooked that items go out in order. This one was queued behind a write whose receipt came after the gap.

**Fix.** One rule now says what a gap may hold (`sync/receive/receipt_gap.rs`), and the device records the changes that it names. Those are the ones before the first item that was logged after the gap, and the kinds that can go ahead of their turn, such as removals.
None is named if the queued writes to the store account for every missing entry. Writing that rule down showed that the old one, for a device that is not revoked, was [wrong in two ways](seeds-9-a-backup-repeats-a-change-in-a-gap.md).

**Test.** `a_revoked_device_rejects_a_code_that_was_queued_behind_a_gap_in_its_receipts`, in `crates/circlestore/tests/attacks/outbox.rs`. It fails without the fix. Both seeds hold with it.

**Cost.** Folder format 6 has one more record in `circlestore__meta` after a gap. A folder without it counts every queued change, as before.

**What is left.** A device cannot tell that it has no copy. If the gap holds anything but its queued writes to the store, a revoked device still calls a queued removal `unknown`.
With no copy that takes a relay that keeps fewer receipts than the device has entries in flight. The simulation's does, and a real one keeps 4,096 against 512.

**Attacked.** Only by reading, which found nothing.
