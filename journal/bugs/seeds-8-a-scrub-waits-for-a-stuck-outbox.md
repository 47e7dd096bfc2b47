# seeds-8: a scrub waited for as long as the outbox was stuck

Status: fixed.

**How it showed.** Seed 10968 at 256507fc. A device had lost a circle, and its app had dismissed a rejected write to it. The run ended with that scrub still owed, so the write's text could still be found on the disk.

**Cause.** Since [device-8](device-8-a-scrub-for-each-rejection.md), a scrub waits while the outbox holds a write that will owe another. Nothing bounded that wait. Here the device could not load the store, so that write never had its turn.
A device that is offline or over a budget waited likewise, until it was opened again.

**Fix.** The wait lasts five seconds at most (`finish_purges` in `sync/mod.rs`).

**Test.** `a_scrub_does_not_wait_for_ever_for_a_write_that_is_stuck_in_the_outbox`, in `crates/circlestore-sim/src/regressions/purges.rs`. It fails without the fix.

**Cost.** While a long outbox of such writes drains, it is written again every five seconds, and not only once at the end.

**Attacked.** Only by reading. While the native driver cannot reach a relay, the scrub waits for the end of its pause between two tries, which can be after the five seconds.
