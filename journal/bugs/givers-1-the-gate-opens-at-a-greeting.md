# givers-1: a restored relay stopped waiting for a device before that had given anything back

Status: fixed.

**How it showed.** A second admin's or a manager's device had shown that it had read further, and the store was restarted elsewhere. Another device was connected while that one returned.

- The lost part had removed Cleo from a circle. Dan's waiting note was saved ahead of that removal, and she read it.
- The lost part had replaced the devices of a circle's other member. Ada's waiting leave was saved, and her device erased the last copy.
- The lost part had used an invite that had since expired. It was cancelled, and the device that had joined stayed at `RelayRolledBack`.

**Cause.** The gate took the device's first greeting from the restored log as the end of the wait. By then the device has only rewound. It has yet to read the rosters, and to wait for the restarting device.

**Fix.** A device says `ChangesGivenBack` once it has no roster change left to give, and only that ends the wait (`RestoreGate::after_giving_back`).
Two things had to pass the gate, or devices would wait for each other. One is a circle's name or an invite that is given back.
The other is the restarting device's cancelling of an expired code that it had seen end. That device cancels no other by itself until it is done.

**Tests.** In `attacks/restore_gate.rs`, `a_circle_waits_for_that_manager_until_she_has_given_her_removal_back` and `no_code_is_cancelled_between_an_awaited_admins_greeting_and_her_lost_join`.
In `attacks/restored_members.rs`, `a_leave_waits_for_that_admin_until_she_has_given_her_changes_back`. All three failed without the fix.
`two_awaited_managers_do_not_wait_for_each_other_with_a_lost_name` and `a_restart_that_must_cancel_an_expired_code_again_does_not_wait_for_an_admin_who_waits_for_it` hold the other side.

**Cost.** Wire version 6 has one more message. While a restart is open, each session sends it with a ping. An awaited device must sync after the restarting one is done, and not merely connect.

**Limits.** These were read, and not staged. For a device of version 5 the wait still ends at its greeting.
A removal that is too old to be given back is made again just after the wait has ended, so a waiting write can still be saved ahead of it.

**Attacked.** Staged in `attacks/awaited_devices.rs`: a word that is lost with its relay, a manager's backup that takes a new id, and a backup in which an earlier restart is open. Those held.
So did a device that follows and never says the word, as an earlier build of version 6 does. Its revocation, another restart or the end of this one opens its circles.
A second relay dropped the word, which is [regive-2](regive-2-a-relay-drops-the-word-of-an-awaited-device.md).
Only read: a relay of such an earlier build ends each session in which it gets the message, so it must be updated before a restart.
