# sdks-17: a Drizzle transaction applied in half, and raw queries gave arrays

Status: fixed.

**How it showed.** A statement that was prepared on `db` and run inside a transaction waited until that was rolled back as idle, and then applied alone. `db.all` gave `[[5]]` for `[{dose: 5}]`.

**Cause.** Calls that queued behind an idle transaction got their turn after it. Drizzle does not tell a driver that a query is raw.

**Fix.** Those calls fail as `RolledBack` too. The session's raw methods turn rows into objects.

**Test.** "a write that waited behind an idle transaction does not apply without it" in `truthful.test.js`, and "a raw query gives objects" in `drizzle.test.js`.

**Cost.** An unrelated call that happened to wait behind such a transaction fails as well, having changed nothing.

**Attacked.** Raw queries, batches and a statement that was prepared before a migration held. So did transactions with savepoints in a tab whose owner crashed or
closed. The other SDKs lacked the fix ([sdkhunt-1](sdkhunt-1-half-a-transaction-in-python.md)), and statements that nobody awaits applied in part ([sdkhunt-2](sdkhunt-2-statements-that-nobody-awaits.md)).
