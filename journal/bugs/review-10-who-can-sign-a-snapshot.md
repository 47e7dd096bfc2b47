# review-10: with a relay's help, a removed or a plain member could sign a roster for a new device

Status: fixed. A code now [names any number of circles, managers and admins](../codes-and-their-keys.md). What a newcomer cannot know is a limit of [the security model](../../docs/internals/security.md#what-no-design-avoids). The rest of this page is from before that.

**How it showed.** A new device starts a circle's roster from a snapshot. It accepted one that a removed manager had signed, or a member who was never a manager, if the relay showed it. It then sealed for whomever that roster listed.

**The cause.** The line of signers proved only that the signer was once let in. It could prove no more, because a member can become the manager as the heir, and no entry shows that.

**The fix.** A line now has only appointments of managers. An heir signs no snapshot, so a new device decides her changes itself. A circle's first entry says that this rule holds, so a relay cannot claim the older one.
In such a circle a snapshot gives nobody more than she has without one.

A link also says how far its maker had read each of her circles' rosters that has had a removal, and who managed it then. The new device refuses another change in that place, a shorter roster, and a later snapshot that does not go back to one of those managers.

Once an admin has been stood down or has lost a device, a link, an invite and a replacement code say the same of the store's roster, and name its admins' devices. A restart that the code does not know must be by one of those or a later one, since it ends what the code says.
So a former admin can neither end the roster before her standing down, nor sign a snapshot, nor pose as a true admin by a replacement code. Nor can an admin's revoked device.

**What is left.**

- A removed manager and a relay can still mislead someone who is new to the circle, or who uses a paper key. They need no snapshot: the relay ends the roster before her removal, and she adds the newcomer there.
  The newcomer is then shown exactly what she would be shown if there had been no removal, so no device can tell.
- A link names at most 24 circles, none with over 8 managers, and nothing once the store has had a later restart.
- A paper key names nothing, since it must outlast any history. No code names a store whose admins have over 64 devices and codes. A revoked copy of a device that is still in use passes for a later one, since a copy's proof does not say when it was made.
  The leaked secret of an admin's used code does not make a code name the store.
- A circle whose first entry lacks the rule keeps the older one, since its relay has dropped the appointments.

**The tests.** `a_plain_member_and_a_relay_cannot_sign_a_circles_snapshot`, in the protocol's `snapshot_attacks.rs`, failed without the fix. So did `a_removed_manager_and_a_relay_cannot_give_a_linked_device_a_roster_that_has_her` there,
and `a_linked_device_does_not_seal_for_someone_whose_removal_its_links_maker_had_read` in `attacks/access.rs`. `a_removed_manager_and_a_relay_cannot_sign_for_a_new_device` is expected to fail.
Each of those files also has a test that begins with `a_former_admin_and_a_relay`. Both fail if a code does not name the store.

**The cost.** 17 bytes in a circle's first entry, in format 6. Once a circle has no appointed manager left, its roster forgets nothing more, and grows with each change.
A link grows by about 20 characters for each circle that it names, and making one reads the rosters. A join is refused, as [`InviteEnded`](trace-1-a-link-accuses-an-honest-relay.md), if a manager whose appointment was in flight when the link was made has signed a snapshot since. Another link then works.
In a circle with the older rule, so it is if any manager who was appointed after the link was made has signed one.
A code that names the store grows by about 20 characters, and 5 for each device of an admin, and making it reads the rosters. It is refused as `InviteEnded` in the same case as a link.
So it is if a restored log was restarted by a device that it does not name.

**Attacked.** A circle's creator could sign its first entry a second time, without the rule. With a relay's help she could then sign a snapshot as a plain member, even for a device that had seen her removal.
A device that has the roster now takes the older rule only from the entry that it has read. `a_creator_who_has_been_stood_down_cannot_sign_for_a_device_that_knows_it` failed without that.
It cannot tell if that entry was given back after a restart, so the attack remains in a circle that was created after a backup and then restored. A device that lacks the roster cannot tell either, unless its link names the circle.

What a code says of the store was attacked by restores, cancelled codes and a replayed restart, which gave [codes-2](codes-2-a-code-accuses-a-restored-relay.md) and [codes-4](codes-4-two-ways-past-what-a-code-names.md).
With 50 devices of admins, an invite has under 400 characters beside its relays' addresses.

What is left is known as K49. It had no attempt: the first point under it shows why no fix is possible.
