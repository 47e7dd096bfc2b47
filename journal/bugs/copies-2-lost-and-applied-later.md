# A write that one copy had shown as `lost` was applied by another

Status: fixed.

**How it showed.** It takes three copies of a device, and a relay that shows the third's write to only one of the other two. The copy that never noticed withdrew a spanning write, because a key was taken.
The key was freed. The other copy had taken the write along to a new id, and applied it. Its conflict could still be restored.

**Cause.** The authors' numbers, by which a copy tells whether another has logged its write, left withdrawn writes out.

**Fix.** From format 6 a withdrawn write that is [shown as lost](copies-3-withdrawn-after-it-applied.md) counts in its author's hash and latest time, like one that could apply. Those are never pruned. So the other copy finds it, and withdraws the write as in doubt.
If it had signed its entry already, that names a stale hash, and every reader refuses it.

For entries that do not count so, the copy also looks in the audience's record of losses (`may_be_in_the_rows` in `sync/send/shared_writes.rs`). That goes back only as far as the loss window.

**Tests.** `a_write_that_has_lost_under_the_old_id_does_not_apply_under_the_new` and `readers_refuse_under_the_new_id_a_write_that_has_lost_under_the_old`, in `crates/circlestore/tests/attacks/three_copies.rs`. The second fails if withdrawn writes are left out of the hash.

**Cost.** The second copy shows `unknown`, and the write's conflicts can then no longer be restored. An earlier build of version 6 computes another hash for such a write's author, so its devices and relays must all be updated together.

**Attacked.** It was read with a circle out of view. A copy then counts a withdrawn entry for its write as doubt too ([seeds-3](seeds-3-copy-gives-up-a-new-write.md)). Nothing was found, and no new case was staged.
