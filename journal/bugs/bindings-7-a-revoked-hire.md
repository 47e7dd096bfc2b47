# bindings-7: a revoked hire is invited again

Status: fixed. Found by independent testing of the bindings.

**How it showed.** An admin revoked Eve before she joined. The next run gave her a new code.

**Cause.** A revoked invite looked like an expired one.

**Fix.** An invite that ended before its time, and neither with its maker nor by a run, is not renewed without `--force`. The device remembers that beyond the code's expiry.

**Test.** `a_run_takes_back_no_revocation_or_suspension_of_a_persons`, in `end_to_end/directory_mishaps.rs`.

**Cost.** The roster has no times. If the device makes no run between the revocation and the code's expiry, she is still invited again.
