# An appointment that had waited undid a later standing-down

Status: fixed.

**How it showed.** Ada appointed Dan while she was offline. Bea appointed him too, and then stood him down. When Ada's device came back, Dan was an admin again.

**Cause.** A circle refuses an add that has not seen a removal. The store had no such rule for rights or keepers.

**Fix.** A device that reads a standing-down notes the appointments of that user to that right that it has queued, and rejects them as `Superseded`. Those behind its own standing-down go out.

**Test.** `an_appointment_that_has_waited_does_not_undo_a_later_standing_down`, in `attacks/shutting_out.rs`.

**Cost.** None.

**Attacked.** A consent to an appointment that had waited was rejected, after others had appointed the user and stood him down. So was a stale right to create circles. The case of a snapshot failed, and is [schema-3](schema-3-an-appointment-behind-a-snapshot.md).
