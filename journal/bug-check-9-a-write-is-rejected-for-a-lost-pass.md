# check-9: after a restart, a write is rejected because its author's entry by a pass is not back yet

Status: open.

**How it shows.** The part of the log that a restore lacks has a member's entry into a circle by her pass. Her device has queued a write to that circle, and follows the restart before the entry is back.
Its sync times out, and the write ends `rejected` as `AccessLost`, although nobody has removed her. Its content stays in the outbox, and she is a member again in the end.
[The promise check](../deploy/promise-check/README.md) found it with seed 7229.

**Cause.** It has not been traced. `lacks_an_add`, in `sync/restart/changes.rs`, looks for an `Add` that is still owed, and not for an `Enter`.

**Test.** `a_write_from_after_a_lost_entry_by_a_pass_applies`, in `crates/circlestore/tests/attacks/restart_rosters.rs`, is expected to fail.
