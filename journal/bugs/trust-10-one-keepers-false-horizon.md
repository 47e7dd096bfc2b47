# One keeper of two could keep new members out of circles

Status: fixed.

**How it showed.** Her manifest said that no circle needed any reference history, and every device pruned its own. A new member then could not replay a circle.

**Cause.** No vouch covers that field of a manifest, and devices believed it.

**Fix.** A device notes what each user's checkpoints last said. Where the store has two keepers, it prunes only as far as two users have said it may. Its own checkpoints pass on what it believes, and not what it was told.

**Test.** `one_keeper_of_two_cannot_stop_a_circle_from_being_joined`, in `attacks/access.rs`.

**Cost.** In such a store devices keep the history for one full checkpoint longer, and until a second user has published. Relays wait for that too before they trim.

**Attacked.** Only by reading. Any two users who publish count, so an admin with a second user of her own can still do it.
