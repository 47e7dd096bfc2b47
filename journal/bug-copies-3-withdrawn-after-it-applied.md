# A write that had applied could be withdrawn by another copy, and then restored

Status: partly fixed.

**How it showed.** It takes the three copies and the lying relay of [copies-2](bug-copies-2-lost-and-applied-later.md), in the other order. One copy's entry applied. The other had signed the write as withdrawn, and the relay
logged that afterwards. That copy showed `lost`, and anyone could restore the conflict, which made the write a second time.

**Cause.** A withdrawn entry need not name what the device's other ids have written, so it is admitted although its author has not read the entry that applied.

**Fix.** A copy that has read the entry that applied now goes on showing `applied` (`conclude` in `sync/receive/writes.rs`).

**Test.** `a_copy_that_has_withdrawn_a_write_shows_it_as_applied_if_another_got_there_first`, in `crates/circlestore/tests/attacks/three_copies.rs`. It failed before the fix.

**Cost.** One more lookup for each of the device's own withdrawn writes.

**What is left.** The conflict can still be restored, and a copy that loads past both entries has only the loss to go by. `a_write_that_has_applied_under_the_new_id_cannot_be_restored_after_the_old_has_withdrawn_it` shows the first, and is expected to fail.
To close that, withdrawn entries would have to name the other ids' writes as well. That changes what relays and readers accept, and a copy that cannot load one of the write's circles has nothing to name.
