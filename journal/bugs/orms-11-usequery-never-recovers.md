# orms-11: `useQuery` kept its error after the migration had arrived

Status: fixed. Found by independent testing of real apps and their libraries.

**How it showed.** A screen that read a new column showed `InvalidSql` for good.

**Cause.** `watch` refuses a query that does not compile, and the hook never watched again.

**Fix.** While it shows an error, the hook watches `sqlite_schema`, and starts again at each change.

**Test.** The end of the test in `sdk/typescript/tests/react.test.js`.

**Cost.** None measured.
