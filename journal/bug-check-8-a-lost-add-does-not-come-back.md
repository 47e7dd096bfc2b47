# check-8: after a restart, a lost add does not come back if a copy of its user's device returns first

Status: partly fixed.

**How it shows.** The part of the log that a restore lacks has a user's add to a circle, and later a copy of her device that takes a new id. That copy connects before the add has been given back, and enrols again.
The add then never comes back, and she is out of the circle with no error on the manager's device. Her pending writes to it are rejected, and her devices' syncs can time out until the restart ends.
[The promise check](../deploy/promise-check/README.md) found it with seed 7221. There the admin had read the add, and the copy overtook her device.

**Cause.** The add is denied as built for a set of devices that has changed. `ChangeGiver::send` only logs that and goes on.

**Fix.** In format 6, a change that is given back may name its users' devices without the copies that have enrolled since the restart. The key is wrapped for those too. Only a device's own key can make a copy, so this lets nobody else in.

**What remains.** The add is still skipped if its user has linked or revoked a device on the restored log before it is back, or if only some of her copies are from after it. A manager must then add her again.

**Cost.** A rule of the rosters in format 6. It admits only entries that were refused before.

**Test.** `a_lost_add_comes_back_although_a_copy_of_its_users_device_has_returned_first`, in `crates/circlestore/tests/attacks/restart_rosters.rs`, failed without the fix. `a_lost_add_comes_back_although_its_user_has_linked_a_device_since_the_restore` is expected to fail.
