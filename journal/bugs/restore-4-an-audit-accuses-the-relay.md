# restore-4: after a restart, `log` fails as `RelayTampered`

Status: fixed.

**Found by** independent testing of backups and restores, and of audits (feed-4).

**How it showed.** Every audit from the start failed, on every device.

**Cause.** It compared the relay's entries with a chain that includes the lost writes.

**Fix.** The signed `Resume` says that writes are missing. The audit lists the rest, and reports `lost_through`.

**Test.** `an_audit_tells_of_the_writes_that_a_restore_has_lost_and_lists_the_others`.

**Cost.** Such an audit is not proven whole.
