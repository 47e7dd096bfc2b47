# audit-3: a member whose add had come back without keys counted as one who has them

Status: fixed.

**How it showed.** A restore lost Ann's add of Bea, before Bea had synced. An admin outside the circle gave the add back, and had no key to send with it. Ann then left, or was removed or replaced, with no `--destroy`. Bea showed `BadKey` for good.
[Random commands](../checking-the-checkers.md#random-commands) found it.

**Cause.** A member counted as waiting for a key only once her device had asked for one.

**Fix.** She also counts so if she was let in during a restart and no epoch has begun since (`may_have_come_without_keys`). Any member's device that has the key then opens an epoch, which is wrapped for her.

**Tests.** In `attacks/last_copies.rs`: `a_member_who_leaves_passes_the_keys_to_one_whose_add_an_admin_has_given_back` and `an_admin_cannot_remove_the_only_member_whose_keys_a_restore_has_left`.

**Cost.** While a restart is open, an add is followed by an opening, since a roster does not record which adds were given back. Until then a removal can be rejected as `WouldDestroy` although the new member has the keys.

**Attacked.** With a keyless member who adds another, and so opens an epoch herself, before the holder is replaced or leaves. It held (`a_member_whose_add_came_back_without_keys_does_not_count_for_having_opened_an_epoch`).
An add now usually [comes back with its keys](audit-7-a-restore-loses-a-handover.md), so these tests withhold the admin's copy.
