# bindings-18: a suspended leaver is reported as revoked, and then as added

Status: fixed. Found by independent testing of the bindings.

**How it showed.** Each run counted her as revoked again. One that listed her added her without a warning, although she could not sync.

**Cause.** The plan did not look at suspensions.

**Fix.** A suspended leaver is counted once. A listed person is reinstated if a run suspended her, and otherwise gets a warning and no circle.

**Test.** `a_run_takes_back_no_revocation_or_suspension_of_a_persons`, in `end_to_end/directory_mishaps.rs`.

**Cost.** None.
