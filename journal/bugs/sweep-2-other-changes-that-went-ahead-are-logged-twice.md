# sweep-2: a backup logged other changes again that had gone ahead of their turn

Status: fixed.

**How it showed.** [seeds-9](seeds-9-a-backup-repeats-a-change-in-a-gap.md) had named these cases, and four staged tests showed them. An original logs a change ahead of its queued writes. A snapshot takes the entry's place, the relay forgets its receipt, and a backup that holds the change is restored. The backup then:

- ended the trust in a keeper who had been named again;
- logged a removal again of someone who was still out, which is [third-4](third-4-a-removal-is-logged-twice.md);
- logged a reset of the store again;
- sent a restart again.

**Cause.** Of the changes that may have gone ahead, the backup gave up only a removal or a revocation of someone who had come back.

**Fix.** It gives up each one that the rosters would take a second time, if they fit its having been logged (`could_be_logged_again` in `sync/copies.rs`). A removal of someone who has been a member ever since cannot have been logged, and is still sent.

**Tests.** `a_backup_does_not_end_the_trust_in_a_keeper_again_who_has_been_named_since` and `nor_does_it_repeat_a_reset_that_went_ahead`, in `crates/circlestore-sim/src/regressions/returns.rs`. Without the fix the checker finds each change in the log twice.
And `a_backup_does_not_repeat_a_restart_that_went_ahead_of_its_writes`, in `crates/circlestore/tests/attacks/outbox.rs`, which also fails without it. The same rule covers the end of a restart while a later one is open. That was not staged.

**Attacked.** Only read. A device that was never copied has at most 512 entries without receipts, and a relay keeps 4,096, so it meets no gap. A removal that a restored backup has made within half the retention is never given up.
An older one is given up by this rule only if each of its users is out, or has a place that began since. Showing a pass begins a place too, so the removal of someone who was then waiting can end as `unknown` while she is in. The outbox shows that.
Staged later: a backup still sends an old removal of two users, of whom one has left and the other has been in all along (`a_backup_still_sends_an_old_removal_if_one_of_its_users_has_been_in_all_along`).

**Cost.** Such a change ends as `unknown` even if no copy had sent it, and the app can make it again. That takes a gap in the receipts, a later snapshot, and an item that is older than half the retention.
