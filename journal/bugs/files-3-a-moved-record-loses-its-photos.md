# files-3: a move and a leave lost photos

Status: fixed.

**Found by** independent testing of files.

**How it showed.** After one sync with a move of 700 photos and a leave, the new circle could not fetch 116 of them.

**Cause.** Only 384 claims went ahead of the outbox, and the leave passed the rest.

**Fix.** A change that can cost the device its access waits until the claims of earlier writes are answered. [The design](../files-that-last.md) has the rule.

**Test.** `leaving_a_circle_waits_for_the_claims_of_a_move_out_of_it`.

**Cost.** Such a leave takes a round trip longer, and waits while relays can store no claim.
