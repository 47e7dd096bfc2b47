# bindings-3: after keys were renumbered, a row's audit was another row's

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** `log dose 1` listed the insert of the row that used to have that key, as `proven_whole`.

**Cause.** Today's key was matched against old writes, and a filter left every migration out.

**Fix.** A migration that may have changed the table's rows is listed. If one may have changed keys, a row's log is not `proven_whole`. No device keeps the old keys, so the row cannot be followed.

**Test.** `a_log_follows_rebuilds_and_proves_no_row_whose_key_may_have_changed`, in `tests/end_to_end/audits.rs`.

**Cost.** A row's log may list a migration that changed only other rows.
