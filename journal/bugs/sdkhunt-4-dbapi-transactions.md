# sdkhunt-4: the DB-API lost or kept statements where `sqlite3` does not

Status: fixed.

**How it showed.** In five ways, each with no error:

- After `connection.isolation_level = None`, writes were not committed, and were lost at the close.
- `executescript` committed a transaction that the script had left open. Its `ROLLBACK`, or one after an error, undid statements from before its `BEGIN`.
- A change to the schema was dropped if the program ended, or dropped the connection, straight after it.
- After `BEGIN`, a write and a change to the schema, `rollback()` succeeded although the write had been committed.
- `CREATE TABLE IF NOT EXISTS` for a table that exists was a migration, and committed any open write. An app that says it at every start also needed a relay and an admin for its first read.

**Cause.** The module had no such attribute, ran a script as one transaction, and sent what it had collected only at a later call.

**Fix.** The first three do as in `sqlite3`. Creating what exists does nothing. A migration and a write have separate verdicts, so no transaction can hold both.
After `BEGIN` and a write, a change to the schema is therefore refused as `SqlNotAllowed`, and the transaction stays open. It used to commit that write.

In the other order the migration is sent before the write, and a `rollback()` undoes the write and then raises `NotSupportedError`. With no `BEGIN`, a change to the schema still commits the open write, as the guide says.
Alembic needs both, since it notes each revision in a table between its changes.

**Test.** The last ten tests of `sdk/python/tests/test_dbapi.py`. One has the statements by which Django rebuilds a table. Django itself was not run, since there is no backend for it. Alembic's tests are in `tests/dialect`.

**Cost.** A connection that is dropped with a change to the schema unsent waits for its verdict. An error is then only printed. A tool that says `BEGIN` itself must commit between a write and its next change to the schema.

**Attacked.** The refusal met an ordinary script, which creates and fills several tables between `BEGIN` and `COMMIT`, as a dump does. It stopped at the second table, and the first one stayed.
A script's inserts into its new tables now go into the migration if another change follows, so all of it applies or none. The last two tests staged that.
It is still refused if it has created a trigger by then, which a migration would not fire, or if it writes to an older table. Alembic's dialect was only read, and sends no `BEGIN`.
