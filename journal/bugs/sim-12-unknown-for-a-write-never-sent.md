# sim-12: a write that nobody can have sent ended as `unknown`

Status: fixed.

**How it showed.** A relay had forgotten some of a device's receipts, and the device then could not send a write, because it had been removed or revoked. The write ended `unknown`, as `DeviceCopied`, which tells the
app that it may have applied. That happened on a device that had never been copied, and to a write that was made after a restore. It was the commonest failure of the simulation at e911abe3 (seeds 1580 and 2168).

**Cause.** A gap in the receipts put every queued item in doubt. And a relay sent a revoked device no proofs of its writes, so that one could not tell where it had parted from its original.

**Fix.** A gap leaves a write in doubt only if its sequence number is no higher than the latest in the log, and another copy can have held it (`note_gap_in_receipts` in `storage/identity.rs`). A relay sends proofs to a revoked device too,
unless it has forgotten that device.

**Tests.** The two in the simulation's `regressions/returns.rs` that end in `although_receipts_are_missing`. Both failed before the fix.

**Cost.** One more record in a folder after such a gap. A folder without it keeps the wider doubt. So does a device that is sent no proof, and a change of members, which has no sequence number.

**Attacked.** By reading only. Nothing was found.
