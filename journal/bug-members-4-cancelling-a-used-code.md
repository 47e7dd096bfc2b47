# Cancelling a code that had just been used left its user in

Status: fixed.

**How it showed.** The cancellation ended as `applied`, and whoever had used the code read on.

**Cause.** A used code has ended, so the revocation found nothing to do.

**Fix.** The device that joined with a code [descends from it](bug-admitted-10-a-revoked-phones-descendants.md), and is revoked in its place. The automatic cancelling of expired codes does not do that.

**Test.** `cancelling_a_code_that_has_just_been_used_revokes_whoever_used_it`, in `attacks/shutting_out.rs`.

**Cost.** None beyond that fix's.
