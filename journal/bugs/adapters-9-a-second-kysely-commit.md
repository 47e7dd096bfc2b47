# adapters-9: a second Kysely commit succeeded with half the transaction gone

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** With Kysely 0.28.8, a statement after a failed commit was a write of its own, and the next commit resolved.

**Cause.** The connection forgot its transaction before the commit's outcome was known.

**Fix.** It keeps it until a commit has succeeded, or until the rollback.

**Test.** "after a failed commit, statements and commits fail until the rollback", in `kysely.test.js`. Only the tester's script was seen to fail.

**Cost.** None.
