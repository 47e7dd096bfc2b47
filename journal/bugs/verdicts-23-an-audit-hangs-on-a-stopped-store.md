# verdicts-23: an audit hangs on a stopped store

Status: fixed.

**Found by** independent testing of verdicts.

**How it showed.** The Python SDK's `log` gave no answer for minutes.

**Cause.** An audit ignored `Parted`, and the relay kept the connection alive for a report.

**Fix.** It fails as `RelayRestored`.

**Test.** `an_audit_of_a_stopped_store_fails_at_once`, in `attacks/resuming.rs`.

**Cost.** None.
