//! Lets a database be shared with another copy of SQLite in this process, such as the platform's.
//!
//! SQLite's file locks belong to the process. Two copies of it do not see each other's, and each takes
//! the other's away when it unlocks or closes a file. The other copy then believes that it is the last
//! user, and deletes a write-ahead log that holds commits.
//!
//! So SQLite's system calls are replaced, for the databases that this library opens. Each connection
//! then counts as a process of its own:
//!
//! - its locks belong to its open file description, and conflict with every other lock;
//! - its file seems to be on a device of its own, so SQLite shares no locks between connections;
//! - its descriptor is kept for reuse while anyone has a lock on the file, since closing it would
//!   take away the locks of the other copy.

use std::{
    collections::BTreeSet,
    ffi::{CStr, OsStr, c_char, c_int, c_void},
    fs::{self, File},
    io,
    os::{
        fd::{AsRawFd, FromRawFd, IntoRawFd},
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
    sync::Once,
};

use parking_lot::Mutex;
use rusqlite::ffi;

static FILES: Mutex<Files> = Mutex::new(Files {
    databases: BTreeSet::new(),
    in_use: BTreeSet::new(),
    spare: Vec::new(),
});

struct Files {
    databases: BTreeSet<PathBuf>,
    in_use: BTreeSet<c_int>,
    spare: Vec<File>,
}

/// Applies to the connections to this database that are opened from now on.
pub(super) fn isolate(database: &Path) {
    static REPLACED: Once = Once::new();
    REPLACED.call_once(replace_system_calls);
    // SQLite resolves the name in the same way.
    FILES.lock().databases.extend(fs::canonicalize(database));
}

/// Passes if this file's system has the locks that [`isolate`] needs. Elsewhere nothing could keep another SQLite
/// in this process from deleting a write-ahead log that holds commits.
pub(super) fn require_isolation(file: &File) -> io::Result<()> {
    let why = "this system has no open file description locks, so a folder needs a key";
    (is_locked(file.as_raw_fd()).map(drop)).ok_or(io::Error::new(io::ErrorKind::Unsupported, why))
}

/// The descriptors by which this process locks devices' files, for a child of `fork` to let go of. It would otherwise
/// keep the locks of a parent that is killed. Some are missing if the fork came just as their list was changing.
#[doc(hidden)]
pub fn locking_descriptors() -> Vec<c_int> {
    let mut descriptors = circlestore_pages::disk::FileLock::descriptors();
    descriptors.extend(FILES.try_lock().iter().flat_map(|files| &files.in_use));
    descriptors
}

impl Files {
    /// SQLite locks only a database and the index of its log.
    fn covers(&self, path: &[u8]) -> bool {
        let database = path.strip_suffix(b"-shm").unwrap_or(path);
        (self.databases).contains(Path::new(OsStr::from_bytes(database)))
    }

    fn take_spare(&mut self, path: &[u8], flags: c_int) -> Option<c_int> {
        let identity = |file: fs::Metadata| (file.dev(), file.ino());
        let wanted = fs::metadata(OsStr::from_bytes(path)).map(identity).ok()?;
        let index = self.spare.iter().position(|file| {
            // SAFETY: the descriptor is open, and this command takes no argument.
            let has = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_GETFL) };
            (has ^ flags) & libc::O_ACCMODE == 0
                && file.metadata().map(identity).ok() == Some(wanted)
        })?;
        Some(self.spare.swap_remove(index).into_raw_fd())
    }
}

// These are in `file_locks.c`.
unsafe extern "C" {
    fn circlestore_locks_start(is_isolated: extern "C" fn(c_int) -> bool);
    fn circlestore_locks_fcntl(descriptor: c_int, command: c_int, ...) -> c_int;
    fn circlestore_locks_fstat(descriptor: c_int, status: *mut c_void) -> c_int;
    fn circlestore_locks_mmap(
        at: *mut c_void,
        length: usize,
        protection: c_int,
        flags: c_int,
        descriptor: c_int,
        offset: i64,
    ) -> *mut c_void;
    safe fn circlestore_locks_is_locked(descriptor: c_int) -> c_int;
    safe fn circlestore_locks_unlock(descriptor: c_int);
}

extern "C" fn is_isolated(descriptor: c_int) -> bool {
    FILES.lock().in_use.contains(&descriptor)
}

/// Whether anyone else has a lock on the file. `None` where only processes can have locks.
fn is_locked(descriptor: c_int) -> Option<bool> {
    let answer = circlestore_locks_is_locked(descriptor);
    (answer >= 0).then_some(answer > 0)
}

fn replace_system_calls() {
    // `open` is last, since the others must be there for what it returns.
    let calls: [(&CStr, *const ()); 5] = [
        (c"close", close as _),
        (c"fcntl", circlestore_locks_fcntl as _),
        (c"fstat", circlestore_locks_fstat as _),
        (c"mmap", circlestore_locks_mmap as _),
        (c"open", open as _),
    ];
    // SAFETY: SQLite's VFS lasts as long as the process, and casts each pointer back to its call's type.
    unsafe {
        circlestore_locks_start(is_isolated);
        let vfs = ffi::sqlite3_vfs_find(c"unix".as_ptr());
        if let Some(replace) = vfs.as_ref().and_then(|vfs| vfs.xSetSystemCall) {
            for (name, call) in calls {
                let call = std::mem::transmute::<*const (), ffi::sqlite3_syscall_ptr>(call);
                replace(vfs, name.as_ptr(), call);
            }
        }
    }
}

unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: c_int) -> c_int {
    // SAFETY: SQLite passes a C string.
    let (name, really_open) = (unsafe { CStr::from_ptr(path) }.to_bytes(), || unsafe {
        libc::open(path, flags, mode)
    });
    if !FILES.lock().covers(name) {
        return really_open();
    }
    let spare = FILES.lock().take_spare(name, flags);
    let descriptor = spare.unwrap_or_else(really_open);
    if descriptor >= 0 && is_locked(descriptor).is_some() {
        FILES.lock().in_use.insert(descriptor);
    }
    descriptor
}

unsafe extern "C" fn close(descriptor: c_int) -> c_int {
    let mut files = FILES.lock();
    if !files.in_use.remove(&descriptor) {
        drop(files);
        // SAFETY: SQLite owns the descriptor, and has finished with it.
        return unsafe { libc::close(descriptor) };
    }
    circlestore_locks_unlock(descriptor);
    // SAFETY: as above.
    files.spare.push(unsafe { File::from_raw_fd(descriptor) });
    let is_free = |file: &mut File| {
        is_locked(file.as_raw_fd()) != Some(true) || file.metadata().is_ok_and(|it| it.nlink() == 0)
    };
    let free: Vec<_> = files.spare.extract_if(.., is_free).collect();
    // Closing a deleted file can take long.
    drop((files, free));
    0
}

#[cfg(test)]
mod tests {
    use rusqlite::Connection;

    use super::*;

    /// Where SQLite's readers lock a database.
    const SHARED_BYTES: libc::off_t = 0x4000_0002;

    /// Locks as another copy of SQLite would, in this process's name.
    fn lock_as_the_process(file: &File, kind: impl Into<c_int>) -> bool {
        let mut lock = libc::flock {
            l_type: kind.into() as _,
            l_whence: libc::SEEK_SET as _,
            l_start: SHARED_BYTES,
            l_len: 510,
            l_pid: 0,
        };
        unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLK, &raw mut lock) == 0 }
    }

    fn database() -> (tempfile::TempDir, PathBuf, File) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("app.db");
        let file = File::options()
            .read(true)
            .write(true)
            .create_new(true)
            .open(&path);
        isolate(&path);
        (folder, path, file.unwrap())
    }

    fn connect(path: &Path) -> Connection {
        let connection = Connection::open(path).unwrap();
        let sql =
            "PRAGMA journal_mode = WAL; CREATE TABLE IF NOT EXISTS t (a); INSERT INTO t VALUES (1)";
        connection.execute_batch(sql).unwrap();
        connection
    }

    #[test]
    fn another_sqlite_never_takes_itself_for_the_last_user_of_an_open_database() {
        let (_folder, path, theirs) = database();
        let connection = connect(&path);
        drop((File::open(&path).unwrap(), connect(&path)));
        assert!(!lock_as_the_process(&theirs, libc::F_WRLCK));
        drop(connection);
        assert!(lock_as_the_process(&theirs, libc::F_WRLCK));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_system_that_refuses_a_lock_of_a_description_is_refused() {
        use std::os::unix::fs::OpenOptionsExt;

        let (_folder, path, file) = database();
        require_isolation(&file).unwrap();
        // Such a descriptor takes no command about locks.
        let lockless = File::options()
            .read(true)
            .custom_flags(libc::O_PATH)
            .open(path);
        let refusal = require_isolation(&lockless.unwrap()).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::Unsupported);
    }

    #[test]
    fn connections_leave_another_sqlites_locks_alone_and_do_not_pile_up_descriptors() {
        let (_folder, path, theirs) = database();
        drop(connect(&path));
        let spare = || {
            let inode = theirs.metadata().unwrap().ino();
            let files = FILES.lock();
            files
                .spare
                .iter()
                .filter(|it| it.metadata().unwrap().ino() == inode)
                .count()
        };
        assert!(lock_as_the_process(&theirs, libc::F_RDLCK));
        (0..20).for_each(|_| drop(connect(&path)));
        assert_eq!((is_locked(theirs.as_raw_fd()), spare()), (Some(true), 1));
        assert!(lock_as_the_process(&theirs, libc::F_UNLCK));
        drop(connect(&path));
        assert_eq!(spare(), 0);
    }

    #[test]
    fn two_connections_never_write_at_once() {
        let (_folder, path, _theirs) = database();
        let (first, second) = (connect(&path), connect(&path));
        second.busy_timeout(std::time::Duration::ZERO).unwrap();
        first.execute_batch("BEGIN IMMEDIATE").unwrap();
        assert!(second.execute_batch("BEGIN IMMEDIATE").is_err());
        first.execute_batch("COMMIT").unwrap();
        second.execute_batch("BEGIN IMMEDIATE").unwrap();
    }
}
