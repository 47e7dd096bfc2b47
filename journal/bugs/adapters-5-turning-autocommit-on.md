# adapters-5: after `autocommit = True`, writes succeeded and were lost

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** They joined the open transaction, which `close` rolled back.

**Cause.** It was a plain attribute.

**Fix.** Setting it commits, as in `sqlite3`.

**Test.** `test_turning_autocommit_on_commits`. It failed without the fix.

**Cost.** None.
