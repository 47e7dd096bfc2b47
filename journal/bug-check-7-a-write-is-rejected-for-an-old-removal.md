# check-7: after a restart, a write is rejected for a removal that was over before it was made

Status: open.

**How it shows.** The part of the log that a restore lacks has a member's removal and her add, or a circle's closing and its reopening. Her device had read both, and has queued a write since.
It follows the restart before those changes are back. The write then ends `rejected`, as `AccessLost` or `CircleClosed`, although she had the right all along. Its content stays in the outbox.
[The promise check](../deploy/promise-check/README.md) found it with seed 7221, where a device connected while the admin's was still giving changes back.

**Cause.** A write is rejected if its right has lapsed since it was made. Changes that are given back get new positions, so they count as later than the write (`outbox::forget_receipts`, `SendPlanner::cause_to_reject`).
A removal that comes back also purges the circle before the add is back, so a fix must hold the outbox as well as move that position. None was built.

**Test.** `a_write_from_after_a_lost_removal_and_a_lost_add_applies`, in `crates/circlestore/tests/attacks/restart_rosters.rs`, is expected to fail.
