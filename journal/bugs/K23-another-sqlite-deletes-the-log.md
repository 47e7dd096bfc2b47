# K23: an app's own SQLite can delete the device's write-ahead log on some systems

Status: open.

**Found by** reading [the design](../two-sqlites.md), which stated it.

**How it showed.** It has not been seen since that design. It takes a system with no open file description locks, such as Linux before 3.15.

**Cause.** On such a system every lock belongs to the process. No lock that the library takes can conflict with one of another SQLite in that process, which therefore takes itself for the last user.

**Fix.** None. Only a lock with another owner prevents it, and that would take a second process for each open folder. Failing the later commits by name would not save the one that races the deletion.

A lock that the other SQLite takes between the library's check and its `close` is dropped on any system. Two ways to end that were weighed, and not built.

| option | why not |
| --- | --- |
| Lock the whole file before closing it | A child of `fork` shares the description, and would keep the folder locked for as long as it lives. |
| Never close the descriptor | It leaks two for each folder, and keeps a deleted folder's room. |

**Test.** `another_sqlite_does_not_take_itself_for_the_last_user_where_only_processes_have_locks`, in `crates/circlestore/src/native/file_locks.rs`, is an expected failure.

**Cost.** None.
