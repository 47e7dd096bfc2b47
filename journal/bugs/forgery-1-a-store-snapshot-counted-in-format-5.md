# forgery-1: a device that started from the store's snapshot had another roster than its followers

Status: fixed.

**How it showed.** In a store of format 6, a new device's record of the snapshot's signer lacked the length that her next change must have seen. It would have let one of her changes pass that followers refuse.

**The cause.** The snapshot was counted by the format of the roster that it replaced. An empty roster is in format 5.

**The fix.** It is counted by the new roster.

**The test.** `no_line_leads_to_an_heir_so_a_newcomer_follows_the_changes_since_the_last_appointed_manager`, in the protocol's `snapshots.rs`, failed without the fix.

**The cost.** None.

**Attacked.** It held in 256 staged histories. Each roster had a snapshot or none before a raise to format 6, before a restart, during it, and after it. A newcomer and a device that had been away both ended with the followers' rosters.
That is `a_newcomer_counts_a_snapshot_as_its_followers_do_on_either_side_of_a_raise_and_of_a_restart`.
