# After a restore, a lost phone's spanning write did not come back

Status: fixed by [resuming](../resume.md), within limit A. Nothing up to the cut is lost. `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it showed.** Seed 106584 at 394e5ea9. A phone made a write to the store, and then one to the store and a circle. The circle's manager read both, and no admin did.
The relay was restored and the phone never returned. Both writes were gone.

**Cause.** Another device's write can come back only right after its previous one. The manager had kept the spanning write, but not the write to the store alone before
it.

**Fix.** A manager also keeps the writes that her circles' members make to the store, and gives them back. With that alone, six of about 3,000 restores in which the admin
was often away still lost a write. In the five that were traced, the earlier one was from before its author was a member. So every device keeps
[the latest 512 KiB of anyone's writes](returns-1-unread-store-writes-come-back-out-of-order.md).

**Test.** `a_lost_phones_spanning_write_comes_back_although_no_admin_had_read_its_write_before_that` and
`in_a_quiet_store_a_spanning_write_comes_back_behind_one_from_before_its_author_was_a_member`, in `crates/circlestore-sim/src/restoring/scenes.rs`.
`in_a_quiet_store_a_spanning_write_comes_back_although_only_a_plain_member_had_read_it`, in `attacks/restart_gaps.rs`, failed without the last part.
For what remains, `a_spanning_write_comes_back_although_nobody_has_kept_its_authors_write_before_it` is expected to fail, and `the_rows_of_a_spanning_write_that_cannot_come_back_can_be_restored` shows that the rows are kept.

**Cost.** A manager's device stores more, within the same bound in bytes, so her oldest kept writes go sooner. Every device stores half a megabyte more.

**What remains.** The write does not come back by itself if nobody has kept the earlier one: that was made before its author joined the circle, a checkpoint took the manager past it, or only plain members read it. In each case half a megabyte of other writes has followed it too, unless they all passed over it.
Giving the later write back across the gap would lose the earlier one for good if the phone did return, and no device knows whether it will. So the rows of both are listed as voided when the restart ends, and can be restored.

**Attacked.** By reading only: a manager keeps and gives back only signed writes to the store, which she could read anyway. Any member can crowd out what others keep as context, which leads to the loss above. Nothing else was found.

**Why no order of giving back can mend the rest.** No device that returns has the earlier write, so it cannot come back. To apply the later one without it would show the phone's writes out of their order (P25), and the later one may build on the earlier.
To apply only its circle's part would split a write. That leaves having kept the earlier one, which for every history means that every device keeps every write to the store, or that no checkpoint takes a device past any. Any smaller bound only moves the case.
A [handover](keys-7-a-removed-members-lost-writes.md) does not help either. It carries a write from a device that may not give it back, and here no device has the earlier write.
