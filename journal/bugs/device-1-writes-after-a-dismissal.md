# After a dismissal, the next writes were passed over and then thrown away

Status: fixed.

**How it showed.** While a device was connected, the app dismissed its last item and wrote again. The new write stayed `pending`, a later one passed it, and the next
connection rejected it.

**Cause.** Each time that the outbox was read from disk, it took its highest `seq` from the items that were left. A dismissal made that go back. The syncer skips every `seq` that it has sent.

**Fix.** `outbox::dismiss` is the one place that deletes an item on request, and it records the highest `seq` in the same transaction. A related fault went with it: if the app dismissed a saved write that was
waiting for its verdict, the queued writes that built on it never heard of that verdict. That was found by reading, and has no test of its own.

**Test.** `writes_that_follow_a_dismissal_are_sent_on_the_same_connection`, in `crates/circlestore/tests/attacks/outbox.rs`. It failed before the fix.
With the fix undone, the simulation, whose apps now dismiss items, failed 6 of the 12 such seeds below 60. The mutant is `a-dismissed-items-number-is-used-again`.

**Cost.** One more row is written with each dismissal.

**Attacked.** Eight runs of 120 random steps on a following device mixed writes to a `sum` column, lost writes, dismissals of the latest items and of all, renames of a circle, and kills of the device and the relay. Each sum was exact, and nothing was rejected.
