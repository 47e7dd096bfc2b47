# sdkhunt-2: a transaction committed although one of its statements had failed

Status: fixed.

**How it showed.** Code for better-sqlite3 awaits nothing, as in `db.transaction((tx) => { tx.insert(…).run(); tx.insert(…).run(); })`. If the second insert failed,
the first was committed and the transaction resolved. Drizzle's driver also passed over a raw `rollback`, and committed. In Drizzle and Kysely, an exception
in `onWrite` made a committed write look failed.

**Cause.** The commit queued behind the statements, whatever became of them. The driver dropped every `rollback`, and not only Drizzle's own.

**Fix.** If a statement fails or is made after the callback has returned, the transaction is rolled back with that error. A raw `rollback` reaches the
device, which refuses it. An exception in `onWrite` is reported as uncaught, like a listener's.

**Test.** "a transaction whose statements are not awaited applies whole or not at all" in `truthful.test.js`, and the last three tests of `drizzle.test.js`.

**Cost.** A transaction whose callback returns before its statements have run waits for one timer before it commits.

**Attacked.** Only read. Nothing was found.
