# storage-7: another process's commit failed as `Busy` behind long work

Status: fixed.

**How it showed.** It was found by reading. A commit waited about a minute for another process's transaction, and then failed with nothing changed. A
load in place, a migration or the filling of a search index can take longer.

**Cause.** The wait could not tell such work from an app's idle transaction, or from a process that is suspended.

**Fix.** Long work outgrows SQLite's cache, and so writes to the write-ahead log or the page file before it commits. A waiter whose minute is up looks
whether that file has changed, and if so waits another (`storage/shared.rs`).

**Test.** `a_commit_waits_for_as_long_as_the_writer_before_it_goes_on_writing`, in that file, with and without a key. No real wait of a minute was run.

**Cost.** Behind a writer that stops for good in mid-transaction, `Busy` can take two minutes. One that computes for a whole minute without writing a page is
taken for idle.

**Attacked.** The attack ran a real wait of 80 s behind a transaction that went on writing, plain and encrypted. The commit succeeded.
