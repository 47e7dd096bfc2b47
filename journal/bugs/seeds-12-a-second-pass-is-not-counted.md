# seeds-12: a needless `WouldDestroy` after a second pass

Status: fixed, for adds that are logged in format 7.

**How it showed.** Seed 2807 at e96bb40f. A manager added an invited user to a circle, with a pass. The circle's key changed, and the manager added her again, with a pass that had the new key.
She entered, and read and wrote. When the manager, the only other member, then asked to leave, that was rejected as `WouldDestroy`.

**Cause.** By the code, a roster takes a pass to be as old as the first add (`has_yet_to_ask` in `protocol/src/roster/last_member.rs`). It expects her to ask for the later key, which she never needs to.
So she counts as lacking it until the circle's key next changes.

**The same assumption could lose a circle.** An add of an invited user was admitted even if another device had opened an epoch while it was on its way. Its pass then had an older key than its position suggested.
Between her entering and her ask for the newer key, she counted as having it, so the only other member could leave. Nobody could read the circle afterwards. No seed showed this, but a staged scene did.

**Fix.** A roster records where her latest pass was made, and a relay refuses as `Stale` an add whose pass lacks the newest key. The position goes into the membership's `barred` list, so no encoding changes.
It does change a snapshot's hash, so it is the rule `later_passes_are_recorded`. Both scenes are in `tests/attacks/last_copies.rs`.

**Not built.** An `Enter` with an outdated pass could itself count as an ask for the key. That needs no rule in the relay, but changes what every such newcomer sends.
