# halves-1: a write ended as `unknown` that no lost log can have had

Status: fixed.

**How it showed.** A member made two writes offline, one to the store and one to a circle. She was removed from the circle, and the relay was restored. Her device sent the first write, and ended the second as `unknown`.
It had not been connected since she made it, so `rejected` was certain. That breaks P45. It came with the fix of [watch-3](watch-3-rejected-and-given-back.md).

**Cause.** Before it sends a write, a device records that its whole queue may be signed. A device that did not rewind took that record for one about the lost log, although it had made it for the restored one.

**Fix.** A device notes the last write that may be signed when it first hears of a restart, as it already did when it rewound (`note_lost_log` in `sync/restart/covered.rs`).

**Test.** `a_removed_members_write_that_the_lost_log_cannot_have_had_is_rejected`, in `attacks/restart_outcomes.rs`.

**Cost.** None.
