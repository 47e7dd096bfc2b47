# recheck-11: a transaction committed without a statement that failed inside a function nobody awaited

Status: fixed.

**Found by.** Independent testing of the fixes to the SDKs.

**How it showed.** The callback called an `async` helper without awaiting it. Its insert failed, and the other insert committed.

**Cause.** The helper had awaited the statement, so it looked handled. Only the platform knows that the helper's own promise was not.

**Fix.** After a statement fails, the transaction listens for unhandled rejections, and rolls back if its error is one or the cause of one. Ending a transaction at any failed statement, as PostgreSQL does, would break apps that catch a conflict and go on.

React Native has no such event, and its one public tracker belongs to the app and waits 2 s. So there the transaction wraps the two hooks of Hermes's `Promise`, which that tracker uses too.
They are not a public interface. The test would show a version that drops them.

**Test.** "a failure inside a function that nothing awaits rolls back, unless something handles it", in Node, Chromium and Hermes. In Hermes it was seen to fail without the hooks.

**Cost.** A transaction in which a statement has failed waits two more timer ticks before it commits.
