# mended-1: a query before an added column was still not checked

Status: fixed.

**Found by.** Independent testing of the fixes.

**How it showed.** An app read doses, added a column, filled it and dropped the old one. A correction that its device had not read was erased.

**Cause.** Sending the addition synced, and the fix of frontends-11 compared with the rows after that.

**Fix.** The rows from before that sync are kept until the next query or transaction. As in `sqlite3`, a query outside a transaction is not guarded against a write that syncs in the background before the first change.

**Test.** `test_the_sync_that_sends_an_addition_does_not_hide_a_stale_read`.

**Cost.** None.
