# Two copies of SQLite in one process

**Problem.** Python, Android and iOS each bring their own SQLite. POSIX locks belong to the process, so that copy does not see this library's locks, and each takes the other's away by closing the file.
An app that read its open device's file once lost 10 of 20 commits: its SQLite took itself for the last user, and deleted the write-ahead log. `create_from` did the same to the app's own database.

| option | why not |
| --- | --- |
| Fail a commit whose log has been unlinked | It costs a `stat` for each commit, stops the app, and does nothing for the imported database. |
| One more lock of our own beside SQLite's | The other copy's `close` would still drop SQLite's write lock in mid-transaction. |
| Open file description locks on one descriptor for each file | SQLite shares locks among a process's connections, and a connection that the app opened earlier through the same SQLite would mix both kinds. |
| Refuse to import an open file | Room and Core Data keep theirs open. |

**Chosen.** `native/file_locks.rs` replaces four of SQLite's system calls, for the databases that the library opens and no others. Each connection locks by its open file description, and reports a device number
of its own, so that SQLite treats it as another process. A descriptor is kept for reuse while anyone has a lock on its file.

**What remains.** It is built only for 64-bit Linux and Android. Apple's ARM passes `fcntl`'s third argument on the stack, and no such machine was at hand to try that on.
A lock that the other copy takes between our check and our `close` is still dropped.
