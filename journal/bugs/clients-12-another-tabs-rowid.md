# clients-12: `last_insert_rowid()` gave another tab's row

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** Allergies were filed under other patients.

**Cause.** The counters belonged to the connection, which tabs share and the library replaces.

**Fix.** They are a value, `AppCounters`. Each tab keeps its own and sends it with each command, a receipt keeps it for a repeated one, and it goes along whenever the connection is replaced.

**Test.** "each has its own last rowid, before and after a hand-over", in `sdk/typescript/tests/callers.test.js`. Also `test_a_dormant_connection_keeps_its_last_rowid`.

**Cost.** None measured.
