# check-9: after a restart, a write is rejected because its author's entry by a pass is not back yet

Status: fixed.

**How it shows.** The part of the log that a restore lacks has a member's entry into a circle by her pass. Her device has queued a write to that circle, and follows the restart before the entry is back.
Its sync times out, and the write ends `rejected` as `AccessLost`, although nobody has removed her. Its content stays in the outbox, and she is a member again in the end.
[The promise check](../../deploy/promise-check/README.md) found it with seed 7229.

**Cause.** A device gave back no change of a circle that it was not in, except its user's creation of one. So it left its own entry to others, and went on with its outbox.

**Fix.** It gives back its user's entry too (`sync/restart/changes.rs`). That costs nothing.

**Test.** `a_write_from_after_a_lost_entry_by_a_pass_applies`, in `crates/circlestore/tests/attacks/restart_rosters.rs`, failed without the fix.

**Attacked.** By reading. The rosters judge an entry that comes back as they did at first, whoever carries it, so its user gains nothing by carrying it herself. No fault was found.
