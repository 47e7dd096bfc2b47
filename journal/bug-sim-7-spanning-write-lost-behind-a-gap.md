# After a restore, a lost phone's spanning write did not come back

Status: partly fixed.

**How it showed.** Seed 106584 at 394e5ea9. A phone made a write to the store, and then one to the store and a circle. The circle's manager read both, and no admin did.
The relay was restored and the phone never returned. Both writes were gone.

**Cause.** Another device's write can come back only right after its previous one. The manager had kept the spanning write, but not the write to the store alone before
it.

**Fix.** A manager also keeps the writes that her circles' members make to the store, and gives them back. With that alone, six of about 3,000 restores in which the admin
was often away still lost a write. In the five that were traced, the earlier one was from before its author was a member. So a manager keeps anyone's writes while she has
less than 256 KiB of the store's.

**Test.** `a_lost_phones_spanning_write_comes_back_although_no_admin_had_read_its_write_before_that` and
`in_a_quiet_store_a_spanning_write_comes_back_behind_one_from_before_its_author_was_a_member`, in `crates/circlestore-sim/src/restoring/scenes.rs`.

**Cost.** A manager's device stores more, within the same bound in bytes, so her oldest kept writes go sooner. The loss remains if no admin, keeper or manager has kept
the earlier write: it was made in a busy store before its author joined the circle, a checkpoint took the manager past it, or only plain members read it. Giving the later
write back across the gap would lose the earlier one for good if the phone did return.

**Attacked.** By reading only: a manager keeps and gives back only signed writes to the store, which she could read anyway. Any member can use up her spare room, which leads to the loss above. Nothing else was found.
