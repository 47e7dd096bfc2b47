# sim-22: a revoked device calls a code `unknown` that it never sent

Status: open.

**How it showed.** Seed 9035 at c172a089. A device with no copy had missed the receipts of three writes, and the relay had forgotten the first. It then queued a code, and was revoked while it was away.
The code ended as `unknown`, with `DeviceCopied`. It was never in the log, and `rejected` would have been true. Nothing is lost.

**Cause.** This is from reading the code. After a gap in the receipts, every roster change that is queued counts as one that the gap may hold (`is_unaccounted` in `storage/identity.rs`), and a revoked device ends those in doubt.
That overlooks that items go out in order. This one was queued behind a write whose receipt came after the gap.

**What a fix needs.** `reject_passed_writes` already uses that order for a device that is not revoked. The record of unaccounted items would have to use it too, and allow for removals, which may pass writes. No fix has been tried.

**Test.** `a_revoked_device_rejects_a_code_that_was_queued_behind_a_gap_in_its_receipts`, in `crates/circlestore/tests/attacks/outbox.rs`, is expected to fail.
