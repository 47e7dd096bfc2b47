# A retracted proposal still took effect, and a late retraction was `applied`

Status: fixed.

**How it showed.** One admin retracted a proposal while another consented to it. In either order both ended as `applied`, and the user was revoked.
After a first fix, a consent that was already on its way to the relay still applied.

**Cause.** A consent is only the same change again, which its author may be allowed to make alone. And retracting an ended proposal counted as needless.

**Fix.** A queued consent keeps the proposal's position. A consent or a retraction is rejected as `Superseded` if the proposal has ended when it is sent.
The sequencer remembers which proposals have lately ended, and refuses the same change as stale if its author had not seen that (`sequencer/ended_proposals.rs`).
A new sequencer assumes that any may have ended. Readers do not check this: a dishonest relay could as well have logged the consent first.

**Tests.** `of_a_retraction_and_a_consent_that_cross_only_the_first_applies` and `a_consent_that_is_on_its_way_when_its_proposal_is_retracted_has_no_effect`, in `attacks/shutting_out.rs`.

**Cost.** A new kind of queued item. Where consent is required, an admin's change may be built twice just after a relay has started.

**Attacked.** It held by reading, also for a sequencer that takes over. In [random commands](../checking-the-checkers.md#random-commands), with races and restarted relays, no consent or retraction stopped an outbox.
