# frontends-14: an SDK's audit did not tell of lost entries

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** After a restore, `log` lacked a write and had no `lost_through`.

**Cause.** The bindings did not pass that field on.

**Fix.** They do.

**Test.** `test_an_audit_after_a_restore_names_the_gap`.

**Cost.** None.
