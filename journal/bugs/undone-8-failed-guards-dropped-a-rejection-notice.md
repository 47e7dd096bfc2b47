# undone-8: after many failed guards a rejected write got no notice

Status: fixed.

**How it showed.** In an attack on [undone-2](undone-2-failed-guards-held-up-a-revocation.md), which caused it. A move's guard failed 19 times, and its author was then made read-only. The move was rejected, and the log had no notice of that.
By reading, a restored copy of the device could then send it, once the rosters no longer show the cause.

**Cause.** A stalled device sends no notices, since it cannot get a write into the log. Failed guards had come to count as a stall, but a notice has no guard.

**Fix.** Failed guards are counted apart. They let a removal go ahead, and do not stop a notice (`sync/send/pipeline.rs`).

**Test.** `a_write_that_is_rejected_after_many_failed_guards_gets_its_notice`, in `attacks/repeated_undos.rs`, failed without the fix.

**Cost.** None.

**Attacked.** By someone who had not written the fix, by reading only. The two counts add up to the former one, and are reset together, so a removal goes ahead exactly when it did.
