# bindings-17: a dry run finishes a killed run

Status: fixed. Found by independent testing of the bindings.

**How it showed.** A run with a wrong file was killed. A dry run then sent all its changes.

**Cause.** A dry run began with a sync.

**Fix.** It fails as `Busy` while a plan's items are queued.

**Test.** `a_dry_run_does_not_send_what_a_killed_run_has_queued`, in `end_to_end/directory_mishaps.rs`.

**Cost.** None. Any other sync still sends them.
