# L16: after a lost log, a write whose number another copy had used was never sent

Status: partly fixed.

**Found by** seed 9302 of the promise check. It is also K11, the second half of K66, and C6.

**How it showed.** A relay and a device were both restored. The backup's new write, or its original's lost one, ended as `unknown`. Only the outbox had its content.

**Cause.** The device gave up any write whose number the audience had reached, unless it could find the write there. It never asked whether the write was surely absent.

**Fix.** It asks what it asks before sending any write that a copy may hold: were the audience's writes all made earlier, or compared with this one? If so it takes a new id, and the write goes along.
Writes in question now count in that comparison, and a copy takes its new id only once they are back in the queue.

**Test.** Four tests of `crates/circlestore/tests/attacks/restored_copies.rs` required `unknown`, and now require `applied` with the sum that shows it once. The promise check's excuse for this is gone.

**Cost.** An index of the writes in question. A copy's change of id waits until each of its writes' audiences has resumed.

**What is left.** The source's checkpoint may hold a write of the other copy's with a later time. No relay has that entry, so [nobody can list it](../listed-writes.md), and the hash is all that is left of it.
The write then still ends as `unknown`. `a_backups_write_applies_although_the_sources_rows_have_a_later_one_of_its_originals` is an expected failure.
