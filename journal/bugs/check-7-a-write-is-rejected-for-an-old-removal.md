# check-7: after a restart, a write is rejected for a removal that was over before it was made

Status: fixed.

**How it shows.** The part of the log that a restore lacks has a member's removal and her add, or a circle's closing and its reopening. Her device had read both, and has queued a write since.
It follows the restart before those changes are back. The write then ends `rejected`, as `AccessLost` or `CircleClosed`, although she had the right all along. Its content stays in the outbox.
[The promise check](../../deploy/promise-check/README.md) found it with seed 7221, where a device connected while the admin's was still giving changes back.

**Cause.** A write is rejected if its right has lapsed since it was made. Changes that are given back get new positions, so they count as later than the write (`outbox::forget_receipts`, `SendPlanner::cause_to_reject`).
A removal that comes back also purges the circle before the add is back, and with it the writes that the device owed there.

**Fix.** At a rewind the device notes how far each queued item had seen the rosters. A change from before that rejects nothing when it comes back (`sync/restart/lapses.rs`).
A purge keeps what is owed of a circle, and so the outbox waits, for as long as an add of its user can still come back.

**Cost.** One more record in the folder.

**Test.** `a_write_from_after_a_lost_removal_and_a_lost_add_applies`, in `crates/circlestore/tests/attacks/restart_rosters.rs`, failed without the fix. Another test there has a closing.

**Attacked.** A second restore made the device forget what its items had seen, and the write was rejected after all. It now keeps that for each log that it has left.
`a_write_from_after_a_lost_closing_and_reopening_applies_after_a_second_restore` failed before. Any change that came back could also hide a lapse that was new, so only those that are part of a lapse now count.
The purge that waits is made once the add and a later removal are back, or the restart has ended: `a_purge_that_waits_for_a_lost_add_is_made_once_that_cannot_let_its_user_in` looks into the folder.
