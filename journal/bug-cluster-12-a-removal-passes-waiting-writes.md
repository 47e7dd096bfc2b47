# cluster-12: the fault trials took a removal that had passed waiting writes for a broken order

Status: fixed.

**How it showed.** `./run test` ran at 1424b7d6 on a machine with over three times as much work as cores. `primary-killed`, `primary-cut-off` and `primary-paused` failed with "the log has full device 89's writes in another order". No write was lost.

**Cause.** The lab's checker was wrong. In all three histories the device's writes were in order, and one removal had passed 1 or 18 of them. The device was behind after the failover, and its next write was to a circle that it had lost.
It rejects such a write only once it has caught up, and [a removal does not wait for that](../docs/internals/reliability.md), since the member would go on reading meanwhile. P25 orders only writes.
The checker is older than that rule, and wanted changes of members in order too. On an idle machine the device catches up before the removal is made.

**Fix.** The checker lets a removal or a revocation pass earlier writes, but only if the outbox was held up by a write that can wait for its device (`may_pass` in `circlestore-lab/src/check/order.rs`).
That is one that needs a current device, or that ends as rejected or lost. It passes no other change, and nothing else passes anything. No limit, timing, workload or seed has changed. The guide now gives the rule too.

**Test.** `only_a_removal_passes_and_only_writes_that_wait_for_their_device`, in `check/tests.rs`, has two histories that must pass and six that must not. The three recorded histories pass the new check of order.

**Cost.** None.
