# returns-1: the store's writes that the admin had not read come back in another order

Status: fixed by [resuming](../resume.md), within limit A. Nothing up to the cut changes its order. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** Ben renames a row. Dan, who shares no circle with him, reads that and renames it again. The admin has read neither, and after her restart Dan returns first. The row ends with Ben's name.
An insert that came back ahead of the delete before it lost as `DuplicateKey`.

**Cause.** A plain device kept few of the store's writes beside its user's. It gave those back as soon as the restarting device was done, although the ones that they built on were still missing.

**Fix.** Every device keeps the latest 512 KiB of the store's other writes as context (`storage/kept_entries.rs`), and gives them back in their order with its own. They have room of their own, so they crowd out nothing.
This replaces the two rules by which managers and fellow members kept some of them in a quiet store.

**What remains.** The order is still wrong if more than that has followed the earlier write, or if Dan's device passed over it with a checkpoint. A device that has kept both writes then [puts the newer value back](last-3-the-restarting-admins-write-comes-back-early.md).
The older one stays if none has, as when Ben had not read Dan's write. Restarting on the admin's device that had read furthest, or having a keeper connect first, avoids it.

**Tests.** `a_write_to_the_store_stays_behind_one_that_its_author_had_read`, in `attacks/restart_order.rs`, failed without the fix. `a_write_to_a_busy_store_stays_behind_one_that_its_author_had_read` failed until the fix of last-3.
`a_write_to_a_busy_store_stays_behind_an_earlier_one_although_no_device_has_kept_both` is expected to fail.

**Cost.** Every device stores each write to the store that it reads, as an admin's did already. That is half a megabyte, or the latest write if that is larger, and more wear on the flash of a busy store's phones. It was not timed.

**Attacked.** By reading, and with the generated histories. Context holds only the store's part of a write, with the store's key, so a removed member keeps nothing of a circle in it. A revoked device erases it. No fault was found.
