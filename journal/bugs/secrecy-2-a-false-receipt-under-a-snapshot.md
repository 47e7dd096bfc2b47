# A false receipt under a snapshot kept a removed member's key in use

Status: fixed.

**How it showed.** A relay dropped Ada's removal of Eve, called it saved, and sent a real snapshot at that position. The removal ended as `NoVerdict`, and Eve could read Ada's next write.

**Cause.** A saved change that a snapshot had replaced was ended without a look at the snapshot. That got round [the fix for access-6](access-6-sealing-after-a-saved-removal.md).

**Fix.** A removal or a revocation is not ended so if someone whom it names has been in since before its position. The device then sends nothing, and reports `RelayTampered`.

**Test.** `a_false_receipt_under_a_snapshot_does_not_keep_a_removed_members_key_in_use`, in `attacks/access.rs`.

**Cost.** None with an honest relay.

**Attacked.** Only by reading: a receipt for too early a position does not help, since the check starts no earlier than the item was made. Nothing was found.
