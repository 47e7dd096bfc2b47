# check-8: after a restart, a lost add does not come back if a copy of its user's device returns first

Status: partly fixed.

**How it shows.** The part of the log that a restore lacks has a user's add to a circle, and later a copy of her device that takes a new id. That copy connects before the add has been given back, and enrols again.
The add then never comes back, and she is out of the circle with no error on the manager's device. Her pending writes to it are rejected, and her devices' syncs can time out until the restart ends.
[The promise check](../deploy/promise-check/README.md) found it with seed 7221. There the admin had read the add, and the copy overtook her device.

**Cause.** The add is denied as built for a set of devices that has changed. `ChangeGiver::send` only logs that and goes on.

**Fix.** In format 6, a change that is given back may name its users' devices without those that they have copied or linked since the restart. The key is wrapped for those too.
Each must descend from a device of the same user that the change names, and which could pass the key on anyway. So an admin who uses an invite again still gains nothing.

**What remains.** The add is still skipped if its user has revoked a device or used a code that it names before it is back, or has linked one ahead of the restart. A manager must then add her again.
The add has only a digest of its devices. To try that against devices that have ended, every reader would have to know them, and a snapshot may forget them. Readers would then disagree about the entry.
And a device from before the restart may be a stolen one, whose revocation is among the lost changes.

**Cost.** A rule of the rosters in format 6. It admits only entries that were refused before.

**Test.** `a_lost_add_comes_back_although_a_copy_of_its_users_device_has_returned_first`, in `crates/circlestore/tests/attacks/restart_rosters.rs`, failed without the fix. So did `a_lost_add_comes_back_although_its_user_has_linked_a_device_since_the_restart`.
`a_lost_add_comes_back_although_its_user_has_revoked_a_device_since_the_restart` is expected to fail.

**Attacked.** It held on the command line for an add of two users, where one had since printed a paper key, made or cancelled a link, or linked devices and revoked one of those. What remains needs no command: a link from before the backup that expires is cancelled by its maker's device, and the add is then skipped for all the users that it names.
