//! All that a page file needs from its platform.
//!
//! A page file has two names: the *current* file, and the *next* one, which a merge writes and
//! then renames.

#[cfg(unix)]
mod native;
mod simulated;

use std::io;

#[cfg(unix)]
pub use self::native::{FileLock, NativeDisk};
pub use self::simulated::{Fault, SimulatedDisk};

/// The place where one page file is kept.
pub trait Disk: Send + Sync + 'static {
    /// Opens the current file, if there is one.
    fn open(&self) -> io::Result<Option<Box<dyn File>>>;

    /// Opens the next file, if there is one.
    fn open_next(&self) -> io::Result<Option<Box<dyn File>>>;

    /// Creates the next file, which must not exist.
    fn create_next(&self) -> io::Result<Box<dyn File>>;

    /// Removes the next file, if there is one.
    fn remove_next(&self) -> io::Result<()>;

    /// Makes the next file the current one, at once, or fails and changes nothing. Those who have
    /// the old one open keep it.
    ///
    /// Where the system can exchange two names, the old file becomes the next one. Its header can
    /// then be erased even after a crash.
    fn promote_next(&self) -> io::Result<()>;

    /// Makes earlier changes of names survive a power cut.
    fn sync_names(&self) -> io::Result<()>;

    /// Creates a file that is gone once it is closed, or its process dies.
    fn create_temporary(&self) -> io::Result<Box<dyn File>>;

    /// Opens a lock, without taking it. It excludes every other handle, in this process as well.
    fn open_lock(&self, name: LockName) -> io::Result<Box<dyn Lock>>;

    /// Fills `bytes` from a cryptographic source that a restored backup does not rewind.
    fn fill_random(&self, bytes: &mut [u8]) -> io::Result<()>;

    /// How many threads may share the work on a large batch of pages. With 1, none is ever started.
    fn cores(&self) -> usize {
        1
    }

    /// How many more bytes there is room for, if the platform can tell.
    fn free_bytes(&self) -> Option<u64> {
        None
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// Returns how many bytes were read, which is fewer than asked for only at the file's end.
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize>;

    /// Writes all the bytes. After a failure, any of them may have been written.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// The file's length in bytes.
    fn size(&self) -> io::Result<u64>;

    /// Cuts the file short.
    fn truncate(&self, size: u64) -> io::Result<()>;

    /// Makes all that any handle has written to this file survive a power cut.
    fn sync(&self) -> io::Result<()>;

    /// Whether this is still the current file.
    fn is_current(&self) -> io::Result<bool>;

    /// Whether it has a name that is neither the current one nor the next, as a hard link gives it.
    fn has_name_elsewhere(&self) -> io::Result<bool> {
        Ok(false)
    }
}

/// An exclusive lock. It is released when its handle is dropped, or its process dies.
pub trait Lock: Send {
    /// Returns whether the lock was free, and is now held.
    fn try_lock(&self) -> io::Result<bool>;

    /// Waits for the lock, and fails if its holder seems to be suspended. A platform without threads never finds it taken.
    fn lock(&self) -> io::Result<()>;

    /// Releases the lock, if this handle holds it.
    fn unlock(&self);
}

/// The locks of a page file. Readers wait for none.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockName {
    /// Held while the next file is written.
    Merge,
    /// Held for a write transaction on a database with an even number.
    EvenWriter,
    /// The same for odd numbers, so that a database and its copy can be written at once.
    OddWriter,
    /// The same for a database that is written only while another's lock is held, whatever its number.
    SecondWriter,
    /// Held while one frame is appended.
    Append,
}

impl LockName {
    pub(crate) fn writer_of(database: u64) -> Self {
        if database.is_multiple_of(2) {
            Self::EvenWriter
        } else {
            Self::OddWriter
        }
    }
}
