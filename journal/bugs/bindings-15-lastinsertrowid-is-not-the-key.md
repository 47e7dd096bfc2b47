# bindings-15: `lastInsertRowid` is a device's own number

Status: fixed.

**Found by.** Independent testing of the SDKs.

**How it showed.** The insert of visit 500 reported the key 1.

**Cause.** It was SQLite's rowid, whatever the table.

**Fix.** It is null unless that is the same on every device. `last_insert_rowid()` is unchanged.

**Test.** `attacks/lost_predecessors.rs`, `an_insert_reports_no_rowid_that_only_its_device_has`.

**Cost.** An app that looked such a row up by it must use `RETURNING`.
