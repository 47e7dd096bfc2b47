# A device sealed with the old key after its own removal was saved

Status: fixed.

**How it showed.** A relay answered a removal with a receipt, and sent a block past that position without the change. The next write was sealed with the removed member's key.

**Cause.** The sender waited for its cursor to reach the receipt, and not for the change.

**Fix.** A device whose roster cursor has passed a saved removal or revocation that it has not read sends nothing, and reports `RelayTampered`.

**Test.** `a_manager_whose_removal_is_saved_does_not_seal_with_the_removed_members_key`, in `attacks/access.rs`.

**Cost.** A look through the outbox before each round of sending.

**Attacked.** A false receipt under a real snapshot got round it: [secrecy-2](secrecy-2-a-false-receipt-under-a-snapshot.md), now fixed.
