# known-23: a restored phone never sent its removal

Status: fixed.

**Who found it.** Independent testing of the limits that the docs and the journal state.

**How it showed.** The removal ended `unknown`, and the member read on.

**Cause.** Any old change was given up if the relay had forgotten receipts.

**Fix.** A removal or a revocation without `--destroy` is sent if one of its targets has been in since before it was made. It can then never have been logged.

**Test.** `a_backup_sends_an_old_removal_of_someone_who_has_been_in_all_along`, in the simulation's `regressions/returns.rs`.

**Cost.** A backup can send a removal that its original showed as rejected, if the notice's receipt is forgotten. From format 8 on, relays forget none.
