# Cancelling a code that had just been used left its user in

Status: fixed.

**How it showed.** The cancellation ended as `applied`, and whoever had used the code read on.

**Cause.** A used code has ended, so the revocation found nothing to do.

**Fix.** The device that joined with a code [descends from it](admitted-10-a-revoked-phones-descendants.md), and is revoked in its place. The automatic cancelling of expired codes does not do that.

**Test.** `cancelling_a_code_that_has_just_been_used_revokes_whoever_used_it`, in `attacks/shutting_out.rs`.

**Cost.** None beyond that fix's.

**Attacked.** It held on the command line for a link, a paper key, an invite and a replacement code whose user went on to link two devices and print a paper key. It also held where a restore lost the cancellation and the code was used on the restored relay, for the first time or again.
