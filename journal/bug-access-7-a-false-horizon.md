# One false answer from a relay keeps new members out of circles

Status: partly fixed.

**How it showed.** A relay told a keeper that no circle needed any reference history. She signed that in her manifest, and every device pruned its own. A new member then could not replay a circle, and nobody could vouch for a checkpoint of it.

**Cause.** `Publisher::horizon` believes the relay's offer, since a keeper knows nothing of other circles.

**Fix.** Where there are two keepers, [one answer is no longer enough](bug-trust-10-one-keepers-false-horizon.md).

**What is left.** A relay can tell both, or a store's only keeper. A device that lacks the history should read the store again. That must happen in a staging copy: if it dropped its rows first, as after a reset,
any relay could empty a device by withholding one circle's checkpoints.

**Tests.** `a_relays_false_horizon_to_one_keeper_does_not_stop_a_circle_from_being_joined`, in `attacks/access.rs`. The one for two keepers is expected to fail.
