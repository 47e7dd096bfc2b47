# One false answer from a relay keeps new members out of circles

Status: partly fixed.

**How it showed.** A relay told a keeper that no circle needed any reference history. She signed that in her manifest, and every device pruned its own. A new member then could not replay a circle, and nobody could vouch for a checkpoint of it.

**Cause.** `Publisher::horizon` believes the relay's offer, since a keeper knows nothing of other circles.

**Fix.** Where there are two keepers, [one answer is no longer enough](bug-trust-10-one-keepers-false-horizon.md). A relay can still tell both, or a store's only keeper.

A device that lacks the history now asks the circle for a full checkpoint. Two members who have the rows vouch for each other's. If there is only one, nobody can ever vouch, just as when the log has been trimmed.
So the same rule holds: the device takes her earliest checkpoint with no vouch, if she has been the circle's only member at some time since its history starts. A relay offers that only if nobody else has published since, and no true horizon could have gone so far.

**What is left.** A circle of several members waits until two of them have synced, or all but one have been removed. By reading, `reload` on the new device also ends the wait, since it keeps the history that a loading circle needs.
A device does not do that by itself. It drops its rows first, so any relay could then empty a device by withholding one circle's checkpoints. Reading the store again in a staging copy was not built: see [admitted-i](bug-admitted-i-no-rows-after-a-reset.md).

**Tests.** `a_relays_false_horizon_to_one_keeper_does_not_stop_a_circle_from_being_joined` and `a_relays_false_horizon_to_two_keepers_does_not_stop_a_circle_from_being_joined`, in `attacks/access.rs`. The second was an expected failure before.

**Cost.** After a false horizon, a newcomer has one member's word for the circle's rows. A relay and that member [could do this already](bug-admitted-v-a-former-only-members-checkpoint.md). Now a store's only keeper can take the relay's part, and she could already give false rows for the store.
