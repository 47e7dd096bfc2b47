# review-10: with a relay's help, a removed or a plain member could sign a roster for a new device

Status: partly fixed.

**How it showed.** A new device starts a circle's roster from a snapshot. It accepted one that a removed manager had signed, or a member who was never a manager, if the relay showed it. It then sealed for whomever that roster listed.

**The cause.** The line of signers proved only that the signer was once let in. It could prove no more, because a member can become the manager as the heir, and no entry shows that.

**The fix.** A line now has only appointments of managers. An heir signs no snapshot, so a new device decides her changes itself. A circle's first entry says that this rule holds, so a relay cannot claim the older one.
A snapshot now gives nobody more than she has without one.

**What is left.**

- A removed manager and a relay can still mislead a new device. They need no snapshot: the relay ends the roster before her removal, and she adds the newcomer there. The newcomer is then shown exactly what she would be shown if there had been no removal.
- A circle whose first entry lacks the rule keeps the older one, since its relay has dropped the appointments.

**The tests.** `a_plain_member_and_a_relay_cannot_sign_a_circles_snapshot`, in the protocol's `snapshot_attacks.rs`, failed without the fix. The one for a removed manager is expected to fail.

**The cost.** 17 bytes in a circle's first entry, in format 6. Once a circle has no appointed manager left, its roster forgets nothing more, and grows with each change.
