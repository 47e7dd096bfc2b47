# owed-4: what was revoked before its user became an admin could give a new device a false roster

Status: fixed for appointments from format 7 on, which [name their user's devices](../appointments.md). A code also [bars admins' suspended and held devices and revoked copies](../rival-admins.md#what-a-code-says-of-a-suspected-device). The rest of this page is from before that.

**How it showed.** A member's stolen phone was revoked, a snapshot forgot it, and she was later made an admin. A relay ended the roster before the revocation, and the thief made 135 changes there. The relay put the true appointment behind those, and the thief signed a snapshot. A new device took it.
A cancelled link did the same. An invite also failed to name the store for such a link that no snapshot had forgotten.

**Cause.** A code [names the store](codes-4-two-ways-past-what-a-code-names.md) only if the roster shows that an admin's device or code has ended, and a snapshot forgets those of plain members.
An invite also goes by a note that was brought up to date when a code ended, but not when its user was appointed.

**Fix.** A code also names the store if an admin was appointed after she had joined, and either has a cancelled code or joined before a snapshot's horizon (`StoreRoster::may_have_an_earlier_key_of_an_admin`).

**Tests.** `nor_can_what_was_revoked_before_its_user_became_an_admin`, in the protocol's `snapshot_attacks.rs`, and `an_invite_names_the_store_if_an_admins_link_was_cancelled_before_her_appointment`, in `attacks/access.rs`. Both failed without the fix.

**Cost.** Codes name the store in more stores, with [the costs of that](review-10-who-can-sign-a-snapshot.md).

**Attacked.** A phone that a replacement code had ended, and one that three snapshots had passed over, gave a new device no false roster.
But the attack works if the code was made after the revocation and before the appointment. `nor_can_a_revoked_phone_whose_user_becomes_an_admin_after_the_code_was_made`, in `snapshot_attacks.rs`, is expected to fail.

Two fixes were built. Naming the store in every code did not help, since a named admin's later appointment counts, and it names a user and not her devices.
Counting no such appointment as well stopped the thief. But it refused a true history as `InviteEnded`, in `a_new_device_takes_whatever_truly_follows_what_its_code_says_of_the_store`: any code would stop working once an admin who was appointed after it had signed a snapshot.
Both were taken out. A fix needs appointments that name their user's devices, which changes the format.
