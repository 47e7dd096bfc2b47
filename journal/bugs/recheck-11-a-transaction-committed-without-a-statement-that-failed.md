# recheck-11: a transaction committed without a statement that failed inside a function nobody awaited

Status: partly fixed.

**Found by.** Independent testing of the fixes to the SDKs.

**How it showed.** The callback called an `async` helper without awaiting it. Its insert failed, and the other insert committed.

**Cause.** The helper had awaited the statement, so it looked handled. Only the platform knows that the helper's own promise was not.

**Fix.** After a statement fails, the transaction listens for unhandled rejections, and rolls back if its error is one or the cause of one. Ending a transaction at any failed statement, as PostgreSQL does, would break apps that catch a conflict and go on.

React Native reports no unhandled rejection to a library, so the bug remains there.

**Test.** "a failure inside a function that nothing awaits rolls back, unless something handles it", in Node and Chromium.

**Cost.** A transaction in which a statement has failed waits two more timer ticks before it commits.
