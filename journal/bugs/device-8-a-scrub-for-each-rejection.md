# Rejecting a removed member's queued writes wrote gigabytes

Status: fixed.

**How it showed.** Rejecting 1,000 queued notes wrote 5.6 GB, and `--timeout` did not stop it.

**Cause.** Each rejection was a transaction, and was followed by a scrub that wrote the whole outbox again. The loop never returned to the driver.

**Fix.** One transaction rejects up to 256 writes, and withdraws their dependents in one pass. The driver has its turn after at most two of those. The scrub is recorded as owed at once, but waits while the outbox
still holds a write that would owe another: one to a lost circle, or one that is sure to be withdrawn. The scrub of a purge, a drop or a key never waits.

**Test.** `rejecting_a_queue_four_times_as_long_changes_four_times_as_many_rows`, in `crates/circlestore/tests/attacks/outbox.rs`. It also has writes that build on each other, and store writes in between. It failed before the fix.

**Cost.** Traces of a finished write stay on disk until the last such write has left the outbox, which holds the like meanwhile. [That wait has since been bounded](seeds-8-a-scrub-waits-for-a-stuck-outbox.md).

**Attacked.** Only by reading, for a crash while the scrub waits. The debt is written in the transaction that rejects, so a crash keeps it.
