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

**Other systems.** At first this was built only for 64-bit Linux and Android. Stable Rust cannot define a variadic function, and Apple's ARM passes `fcntl`'s third argument on the stack. On 32-bit systems SQLite's `struct stat`,
`struct flock` and lock commands are not those of Rust's `libc`. So the two calls that depend on that are now in C (`file_locks.c`), with SQLite's own macros, and every system runs the same code.
A Rust function with six unused arguments would have found Apple's, but nothing here could have tested that.

| target | what was done with `file_locks.rs` and its three tests, taken out of the crate |
| --- | --- |
| x86-64 Linux | Run, in the crate too. |
| 32-bit ARM Linux | Run under QEMU. |
| macOS on ARM | The C was compiled against Apple's headers, and the Rust type-checked. Never run. |
| iOS, 32-bit Android | The Rust was type-checked. The C was not compiled. |

**What remains.** On a kernel or a file system without such locks, as Linux before 3.15, a plain folder is refused. One with a key needs none. A lock that the other copy takes between our check and our `close` is still dropped.
Locking the whole file first would leave it locked by a child of `fork`, and never closing would keep a deleted folder's room.
