# check-8: after a restart, a lost add does not come back if a copy of its user's device returns first

Status: fixed by [resuming](../resume.md), within limit D. Roster changes come back unchanged, at their first positions. `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it shows.** The part of the log that a restore lacks has a user's add to a circle, and later a copy of her device that takes a new id. That copy connects before the add has been given back, and enrols again.
The add then never comes back, and she is out of the circle with no error on the manager's device. Her pending writes to it are rejected, and her devices' syncs can time out until the restart ends.
[The promise check](../../deploy/promise-check/README.md) found it with seed 7221. There the admin had read the add, and the copy overtook her device.

**Cause.** The add is denied as built for a set of devices that has changed. `ChangeGiver::send` only logs that and goes on.

**Fix.** In format 6, a change that is given back may name its users' devices without those that they have copied or linked since the restart. The key is wrapped for those too.
Each must descend from a device of the same user that the change names, and which could pass the key on anyway. So an admin who uses an invite again still gains nothing.

The add was still skipped if a device or a code that it names had ended before it was back. That needed no command, since a link that expires is cancelled by its maker's device.
The add has only a digest of its devices. Readers cannot try that against devices that have ended, since a snapshot may forget those. So the giver does (`Rosters::names_ended_devices`).
If she manages the circle, she then gives the add back for the devices that its users have now. Readers accept that from a manager, who could add them anyway.

**What remains.** A manager must still add her again in these cases.

- She has linked a device ahead of the restart. A device from before the restart may be a stolen one, whose revocation is among the lost changes.
- One of her devices or codes has ended, and someone who does not manage the circle passes over the add, and gives back a later change of its author's.
  To leave the circle's later changes to a manager would lose them all if none returns. That was not built.

**Cost.** Two rules of the rosters in format 6. They admit only entries that were refused before.

**Test.** `a_lost_add_comes_back_although_a_copy_of_its_users_device_has_returned_first`, in `crates/circlestore/tests/attacks/restart_rosters.rs`, failed without the fix. So did `a_lost_add_comes_back_although_its_user_has_linked_a_device_since_the_restart`.
So did `a_lost_add_comes_back_although_its_user_has_revoked_a_device_since_the_restart` and `a_lost_add_comes_back_although_a_link_that_it_names_has_expired` without the second part.
`a_lost_add_does_not_let_in_whoever_has_used_a_replacement_code_for_its_user` holds the other side. `a_lost_add_comes_back_although_its_user_has_revoked_a_device_before_the_restart` is expected to fail.

**Attacked.** It held on the command line for an add of two users, where one had since printed a paper key, made or cancelled a link, or linked devices and revoked one of those. It found the expired link.
The second part let a manager whose removal was lost bring in a stranger, which is [regive-1](regive-1-a-removed-manager-alters-an-add.md).
Only read: a line of snapshot signers has no change that was given back, and the rule refuses nothing that was admitted before.
