# One false answer from a relay keeps new members out of circles

Status: open.

**How it shows.** A relay tells a keeper that no circle needs any reference history. She signs that in her manifest, and every device prunes its own. A new member then cannot replay a circle, and nobody can vouch for a checkpoint of it.

**Cause.** `Publisher::horizon` believes the relay's offer, and readers prune to the manifest. A dishonest keeper can do the same (trust-10).

**Not fixed.** A device that lacks the history for a circle, and has no other route, should read the store again.

**Test.** `a_relays_false_horizon_does_not_stop_a_circle_from_being_joined`, in `attacks/access.rs`, is expected to fail.
