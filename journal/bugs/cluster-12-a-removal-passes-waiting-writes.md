# cluster-12: the fault trials took a removal that had passed waiting writes for a broken order

Status: fixed.

**How it showed.** `./run test` ran at 1424b7d6 on a machine with over three times as much work as cores. `primary-killed`, `primary-cut-off` and `primary-paused` failed with "the log has full device 89's writes in another order". No write was lost.

**Cause.** The lab's checker was wrong. In all three histories the device's writes were in order, and one removal had passed 1 or 18 of them. The device was behind after the failover, and its next write was to a circle that it had lost.
It rejects such a write only once it has caught up, and [a removal does not wait for that](../../docs/guide/writes.md#the-order-of-sending), since the member would go on reading meanwhile. P25 orders only writes.
The checker is older than that rule, and wanted changes of members in order too. On an idle machine the device catches up before the removal is made.

**Fix.** The checker lets a full device's removal or revocation pass earlier writes, but only if the outbox was held up by a write that can wait for its device (`may_pass` in `circlestore-lab/src/check/order.rs`).
That is a spanning write, or one that ends as rejected or lost after the removal was made. It passes no other change, and nothing else passes anything. No limit, timing, workload or seed has changed. The guide now gives the rule too.

**Test.** `only_a_removal_passes_and_only_writes_that_wait_for_their_device`, in `check/tests.rs`, has three histories that must pass and nine that must not. The three recorded histories pass the new check of order.

**Cost.** None.

**Attacked.** Someone who had not written the change checked it, and agrees that the checker was wrong. Promise 5 and P25 order only writes, and the docs said so before the rule existed.
The rule is the fix of [admitted-18](admitted-18-a-revocation-waits-for-a-write.md), which is older than the list of promises. It changed the docs and left this checker behind.
In each history a write that ends as `AccessLost` is at the head of the outbox until eight to ten seconds after the removal is saved.

The first version of the check had four faults, all mended. It excused light devices, which never reorder. It took a rejection that was over before the removal was made as an excuse.
It refused a second removal behind the same rejected write. And it refused one behind a spanning write with no guard, which `plan_early` can hold back too.
The test fails when nothing may pass, as in the old check, and when any of seven conditions of the new one is dropped. The three histories pass the mended check of order. The trials were not run again for this.

Only read: the check still refuses a removal that passes after 16 delays with no item saved, at a restored relay's gate, over a budget, or ahead of a removal of someone who is out already.
The device may do all four, and a history does not record the first three. The workload of these trials has no revocation and few removals, so none is likely.
Nor does a history show whether the device was really behind, or whether a lost write was withdrawn.
