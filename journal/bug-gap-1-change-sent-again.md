# A very old backup could send a change of members a second time

Status: partly fixed.

**How it showed.** The simulation found it as soon as its relays forgot receipts. A backup held a pending change that its original had sent. The relay had forgotten the receipt, and a snapshot had taken the entry's place.
The backup read past the change and still showed it as pending. Nothing would then have kept it from making someone an admin again who had since been stood down.

**Cause.** A write has a sequence number, which stops a repeat. A roster change has none. The device relied on reading either its entry or its receipt.

**Fix.** After a gap in the receipts, a pending change ends as `unknown` if its roster has had a snapshot since it was made, and the other copy may have had it (`reject_passed_writes` in `sync/copies.rs`). The other copy may have had it if a later
write of this outbox is in the log, or if that copy has made a write that is later. So a revocation that is made after the restore still goes out.

**Test.** `a_backup_does_not_repeat_a_change_whose_entry_and_receipt_are_both_forgotten`, in the simulation's `regressions/returns.rs`. It fails with the fix undone.

**Cost.** Such a change must be made again if the original never sent it.

**What is left.** If the original has made no write at all since the change, but more than 4,096 other entries, nothing tells the change from one that was made after the restore, and it is sent.
`a_backup_does_not_repeat_a_forgotten_change_although_its_original_has_made_no_write_since` shows that, and is expected to fail.

**Attacked.** The remainder was staged, and the change is logged twice. Seeds 0 to 999 were run with a stricter check on which items may end `unknown`.
