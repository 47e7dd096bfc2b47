# sdks-13: the DB-API dropped statements, and broke savepoints

Status: fixed.

**How it showed.** `BEGIN; INSERT …` inserted nothing. Under autocommit an insert after `SAVEPOINT` was committed at once. A table that was created before `BEGIN` was lost by `ROLLBACK`.

**Cause.** A statement was classified by its first words, savepoints had no kind, and `BEGIN` did not send the collected migration.

**Fix.** Several statements in one call are refused. An outermost savepoint begins a transaction, and its release commits. `BEGIN` sends the migration. A change to the schema inside a savepoint is refused, since nothing could roll it back.

**Test.** The last four tests of `test_dbapi.py`, of which one compares with `sqlite3`.

**Cost.** None beyond those refusals.

**Attacked.** Savepoints were followed through failed statements and commits, by reading only. Nothing was found.
