# seeds-12: a needless `WouldDestroy` after a second pass

Status: open. The removal is visibly rejected, and nothing is lost.

**How it showed.** Seed 2807 at e96bb40f. A manager added an invited user to a circle, with a pass. The circle's key changed, and the manager added her again, with a pass that had the new key.
She entered, and read and wrote. When the manager, the only other member, then asked to leave, that was rejected as `WouldDestroy`.

**Cause.** By the code, a roster takes a pass to be as old as the first add (`has_yet_to_ask` in `protocol/src/roster/last_member.rs`). It expects her to ask for the later key, which she never needs to.
So she counts as lacking it until the circle's key next changes.

**Fix.** None has been tried. The roster must keep where her latest pass was made, also after she has entered and in its snapshots. That changes their encoding.
