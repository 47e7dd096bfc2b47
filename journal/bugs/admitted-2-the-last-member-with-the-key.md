# Removing the last member who had the key needed no `--destroy`

Status: fixed.

**How it showed.** The only other member was still waiting for the circle's key. The removal applied, and nobody could read the circle again.

**Cause.** The rule counted members. Passes had already ended the first form of this, since someone who has yet to show her pass is no member. It remained for someone who enters with the pass of an earlier epoch, and for those whom she adds.

**Fix.** `CircleRoster::awaits_keys` says who is waiting. A device rejects its removal as `WouldDestroy` if only such members would remain. A revocation's `empties` and the check of a replacement code count in the same way.
It is the author's device that checks, and not the roster, because an admin outside a circle may know less of it than a relay. So a member who starts to wait during the removal's own round trip is not noticed.

**Tests.** `a_member_who_is_waiting_for_a_circles_key_does_not_keep_it_alive` and `someone_who_has_yet_to_show_her_pass_does_not_keep_a_circle_alive`, in `attacks/last_copies.rs`.

**Cost.** Queueing a revocation or a replacement code loads the rosters. Removing a member who alone has a key that she withholds needs `--destroy`.

**Attacked.** It held on the command line where the other member was only invited, had a replacement code out, had only a paper key or only a newly linked device, and where both removals were queued together.
