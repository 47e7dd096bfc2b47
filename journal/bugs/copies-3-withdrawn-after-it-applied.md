# A write that had applied could be withdrawn by another copy, and then restored

Status: fixed.

**How it showed.** It takes the three copies and the lying relay of [copies-2](copies-2-lost-and-applied-later.md), in the other order. One copy's entry applied. The other had signed the write as withdrawn, and the relay
logged that afterwards. That copy showed `lost`, and anyone could restore the conflict, which made the write a second time.

**Cause.** A withdrawn entry did not name what the device's other ids had written, so it was admitted although its author had not read the entry that applied.

**Fix.** From format 6 a withdrawn write names that too, in each part (`Write::excludes_other_copies`). An honest relay refuses a stale one, and so does every reader. A copy that [cannot name it](seeds-3-copy-gives-up-a-new-write.md)
withdraws the write as `DeviceCopied`. That names nothing, is shown as `unknown` and cannot be restored. Earlier entries name nothing either, and are read as before.

**Test.** `a_write_that_has_applied_under_the_new_id_cannot_be_restored_after_the_old_has_withdrawn_it`, in `crates/circlestore/tests/attacks/three_copies.rs`. It failed before the fix.

**Cost.** Each part of a withdrawn write takes 8 more bytes. In format 5 the conflict can still be restored, and only a copy that has read both entries shows `applied`.

**Attacked.** It was read for a withdrawn write that names nothing and can still be restored. None was found in format 6, and no new case was staged.
