# A very old backup could send a change of members a second time

Status: fixed.

**How it showed.** The simulation found it as soon as its relays forgot receipts. A backup held a pending change that its original had sent. The relay had forgotten the receipt, and a snapshot had taken the entry's place.
The backup read past the change and still showed it as pending. Nothing would then have kept it from making someone an admin again who had since been stood down.

**Cause.** A write has a sequence number, which stops a repeat. A roster change has none. The device relied on reading either its entry or its receipt.

**Fix.** After a gap in the receipts, a pending change ends as `unknown` unless something shows that it is not in the gap (`reject_passed_writes` in `sync/copies.rs`). Any of these shows it:

- The other copy's write is earlier than the change.
- The other copy has made no write of its own, and an earlier item of this outbox was logged after the gap.
- It has made none, and the change is younger than half the retention, by both the device's clock and the relay's. No receipt is forgotten so soon.

So a revocation that is made after the restore still goes out.

A copy gets no receipts for another id's entries. So it also gives a change up if it starts that roster from a snapshot, and another id of the device was enrolled between the change and the snapshot (`give_up_changes_behind`).

**Tests.** The three `a_backup_does_not_repeat_…` in the simulation's `regressions/returns.rs`. Each failed without its part of the fix.

**Cost.** Such a change must be made again if the original never sent it.

**The limit (K20).** If the original has made no write, and the device's clock was ahead by half the retention when it made the change and has been put right since, the change could pass for a new one.
Relays now [keep a change's receipt for good](../listed-writes.md#receipts-that-are-kept-for-good), so no clock decides that. `a_backup_of_any_age_gets_the_receipt_of_a_change_that_its_original_has_logged` has this.
The rules above remain for the receipts that earlier relays have forgotten.

**Attacked.** A first fix asked for evidence that the other copy had the change. It was staged with an original that made no write, and the change was logged twice.
The present fix was read against each of its three conditions, and nothing beyond its limit was found. No new case was staged.
