# probe-1: in a plain folder, a commit that had failed was sent after a crash

Status: fixed.

**How it showed.** A commit failed as `StorageFailed`, because the sync of the write-ahead log did. A follower that had the folder open was then killed. The next `sync` sent the write, so an app that had tried again counted twice.

**Cause.** SQLite leaves the pages of a failed commit in its log, with their commit mark, and its recovery takes them. The fix of [device-6](device-6-failed-commit-is-sent.md) covered only the page file.

**Fix.** `storage/failed_commits.rs` has three rules.

- When a commit of the app's fails, for any reason, a durable commit that changes nothing is written over it. If that fails too, the log is emptied where that needs no sync.
- If the commit may have been written whole, and the disk does not confirm that it is gone, the error is the new `CommitInDoubt`. So it is in an encrypted folder, where cutting the commit off can fail too. A write that has failed counts as perhaps stored, unless the disk is full.
- The reverse danger is a commit that succeeds and is lost. After a failed sync the system may drop what it had cached, and later commits would follow a hole in the log. So after any failed sync the log is moved into the database.

**Tests.** The four in `crates/circlestore-cli/tests/end_to_end/failing_calls.rs` from `a_commit_whose_sync_has_failed_is_not_recovered_from_the_write_ahead_log` on failed without the fix. The third rule has no test, since that needs a disk that drops its cache.

**Cost.** A new error name. On a disk that goes on failing its syncs or its writes, it takes the place of `StorageFailed`. The second commit can wait for another process's transaction, and this handle's queries then wait too.
The third rule does nothing while another process reads an older snapshot, or if the disk fails again. An encrypted folder has no such rule.

**Attacked.** Each write, sync, truncation, rename and unlink of a commit failed in turn: alone, with the next, with all of its kind or with all that followed, or the process was killed there. That was done in plain and encrypted folders, with and without a follower that was then killed, and for a sync too.
No commit that failed under another name than `CommitInDoubt` took effect, and none that succeeded was lost. The exception was a disk that stores all of the last write, reports it as failed, and then fails every later call. The error was `StorageFailed`, and the commit counted. It is now `CommitInDoubt`, and the fourth test has that disk. No power cut was simulated.

A second reader found the name in the reference, the guide, TypeScript's type and the one list for Python, Swift and Kotlin. That was only read.
