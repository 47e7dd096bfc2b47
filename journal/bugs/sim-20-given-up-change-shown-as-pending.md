# sim-20: a change that a backup had given up stayed pending while the device read past it

Status: fixed.

**How it showed.** A staged test failed once its timing had changed: "d1 has read past d1.1, and shows it pending". The checker looks at one step in four, and had missed that moment until then.

**Cause.** A restored backup gives up a queued roster change if another of its ids may have logged it behind a snapshot. It only marked the change, and ended it as `unknown` when the device was current and the change had its turn.
Until then the app saw `pending` for a change that would never be sent, and that had been in the log for long.

**Fix.** The change ends when the relay has listed the device's own receipts, before any write is read (`finish_given_up_changes` in `sync/copies.rs`). The creation of a circle still waits for its turn, since that circle's writes end with it.

**Tests.** The two that call `forget_a_change_of_a_new_id_and_restore`, in `crates/circlestore-sim/src/regressions/returns.rs`. They now have the checker look at every step, and both fail without the fix.

**Cost.** None is known. The outcome is the same, and comes sooner.

**Attacked.** Someone else staged the same scene with a removal, a link code and a rejected renaming, and with a power cut at each of ten moments of the catching up. Those held. The creation of a circle did not, which is [seeds-11](seeds-11-a-logged-creation-stays-pending.md).
They also judged the 500 steps that the two tests had been given. No fault runs during those steps, each adds a check, and both tests pass without them on the fixed code. So they loosen nothing, and stay.
