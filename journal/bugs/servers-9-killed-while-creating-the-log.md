# A relay or a backup that was killed while it created its log left a folder that never opened

Status: fixed.

**How it showed.** A first backup was killed at one of its first syncs. Every later run failed with `FolderUnusable`: "attempt to write a readonly database". A relay's first start did the same.

**Cause.** SQLite uses a rollback journal for the one change that turns on its write-ahead log. The check of the format opens the file read-only, and so could not roll that back.

**Fix.** The check opens the file for writing if there is such a journal.

**Test.** `a_relay_that_is_killed_while_it_creates_its_log_starts_again`, in `end_to_end/failing_calls.rs`. It failed before.

**Cost.** None.

**Attacked.** Only read. Nothing was found.
