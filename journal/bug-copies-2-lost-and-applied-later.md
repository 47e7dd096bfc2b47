# A write that one copy had shown as `lost` was applied by another

Status: partly fixed.

**How it showed.** It takes three copies of a device, and a relay that shows the third's write to only one of the other two. The copy that never noticed withdrew a spanning write, because a key was taken.
The key was freed. The other copy had taken the write along to a new id, and applied it. Its conflict could still be restored.

**Cause.** A copy takes another's loss as its own only if it reads that entry, and has not signed the write itself. Otherwise it asked only the authors' numbers, which leave withdrawn writes out.

**Fix.** It now also looks the write up in the audience's record of losses, under each of the device's other ids (`may_be_in_the_rows` in `sync/send/shared_writes.rs`). If it has lost there, this copy withdraws it too.

**Test.** `a_write_that_has_lost_under_the_old_id_does_not_apply_under_the_new`, in `crates/circlestore/tests/attacks/three_copies.rs`. It failed before the fix, with and without a load.

**Cost.** The second copy shows `unknown`, and the write's conflicts can then no longer be restored.

**What is left.** The record goes back only as far as the loss window. A copy that stays away for longer than that, after its enrolment and before it sends, and whose record has been pruned, would still apply the write.
That is known by reading. With a window of 30 writes, a later loss and a load, the write still did not apply, so no test shows it.
