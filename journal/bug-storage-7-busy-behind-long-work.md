# storage-7: another process's commit fails as `Busy` behind long work

Status: open.

**How it showed.** It was found by reading. A commit waits about a minute for another process's transaction, and then fails with nothing changed. A
load in place, a migration or the filling of a search index can take longer.

**Cause.** `wait_while_busy` in `storage/files.rs` cannot tell such work from an app's idle transaction, or from a process that is suspended.

**Fix.** None was made. A migration cannot give way, since it must be one transaction. Waiting without limit would turn the error into a hang behind a
suspended process. The holder would have to show that it is making progress, and the waiter go on for as long as it does.

**Test.** There is none yet.
