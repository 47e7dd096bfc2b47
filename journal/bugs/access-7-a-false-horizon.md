# One false answer from a relay keeps new members out of circles

Status: fixed.

**How it showed.** A relay told a keeper that no circle needed any reference history. She signed that in her manifest, and every device pruned its own. A new member then could not replay a circle, and nobody could vouch for a checkpoint of it.

**Cause.** `Publisher::horizon` believes the relay's offer, since a keeper knows nothing of other circles.

**Fix.** Where there are two keepers, [one answer is no longer enough](trust-10-one-keepers-false-horizon.md). A relay can still tell both, or a store's only keeper.

A device that is offered no checkpoint of a circle, and lacks the history to replay it, now [reads the store again](admitted-i-no-rows-after-a-reset.md). The store's rows stay in view meanwhile.
An honest relay has kept the log or a checkpoint with enough history, and a device prunes nothing that a loading circle needs. If that has not helped, the device asks the circle for a full checkpoint, and does not read the store again.
A relay that has also deleted that part of the log has destroyed data, as it always can. The circle then needs two members who have its rows.

A first fix let the device take a checkpoint on the word of the circle's only member. That widened whom a loader must trust, and was taken out again.

**Tests.** `a_relays_false_horizon_to_one_keeper_does_not_stop_a_circle_from_being_joined` and `a_relays_false_horizon_to_two_keepers_does_not_stop_a_circle_from_being_joined`, in `attacks/access.rs`. The second was an expected failure before.

**Cost.** Such a device downloads the store again, and its other circles leave the view until it has. A dishonest relay can cause that once for each pruning, by offering no checkpoint of a circle.

**Attacked.** It held where the circle's history had a parent that was deleted and inserted again, and the newcomer had another circle and a pending spanning write. She got the rows and the conflict, and kept her own.
