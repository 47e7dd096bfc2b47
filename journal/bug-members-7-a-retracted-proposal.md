# A retracted proposal still took effect, and a late retraction was `applied`

Status: partly fixed.

**How it showed.** One admin retracted a proposal while another consented to it. In either order both ended as `applied`, and the user was revoked.

**Cause.** A queued consent was only the same change again, and retracting an ended proposal counted as needless.

**Fix.** A queued consent keeps the proposal's position. A consent or a retraction is rejected as `Superseded` if the proposal has ended when it is sent.

**What is left.** The entry does not name the proposal. A consent that is already on its way to the relay when the retraction is logged still applies, if its author could have made the change alone.

**Test.** `of_a_retraction_and_a_consent_that_cross_only_the_first_applies`, in `attacks/shutting_out.rs`. `a_consent_that_is_on_its_way_when_its_proposal_is_retracted_has_no_effect` is expected to fail.

**Cost.** A new kind of queued item.

**Attacked.** A retraction during the consent's round trip did not stop the revocation. That is the remainder above.
