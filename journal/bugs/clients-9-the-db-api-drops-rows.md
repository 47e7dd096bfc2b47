# clients-9: the DB-API dropped rows that `sqlite3` keeps

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** A second `commit()` succeeded without the rows of the first. A script lost its earlier lines. Reads failed after a trigger's `RAISE(ROLLBACK)`.

**Cause.** The driver forgot a transaction whose commit had failed, made one write of a script, and kept a transaction that SQLite had ended.

**Fix.** After a failed commit, writes fail as `RolledBack` until `rollback`. Replaying the transaction to keep it open would make other keys. A script commits each statement, and the driver asks the core whether a transaction is still open.

**Test.** `test_no_commit_succeeds_for_a_transaction_that_a_failed_commit_has_undone`, in `sdk/python/tests/test_dbapi_migrations.py`. Also the test after it.

**Cost.** An app must call `rollback` after a failed commit, as in `sqlite3`. A script with no `BEGIN` makes a write for each statement.
