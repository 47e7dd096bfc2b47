# forgery-1: a device that started from the store's snapshot had another roster than its followers

Status: fixed.

**How it showed.** In a store of format 6, a new device's record of the snapshot's signer lacked the length that her next change must have seen. It would have let one of her changes pass that followers refuse.

**The cause.** The snapshot was counted by the format of the roster that it replaced. An empty roster is in format 5.

**The fix.** It is counted by the new roster.

**The test.** `no_line_leads_to_an_heir_so_a_newcomer_follows_the_changes_since_the_last_appointed_manager`, in the protocol's `snapshots.rs`, failed without the fix.

**The cost.** None.
