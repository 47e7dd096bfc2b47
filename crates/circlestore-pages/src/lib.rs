//! An encrypted SQLite VFS that appends what changed in each page, to write less to a phone's flash.
//!
//! A [`PageFile`] starts with a *base*, which has every page once. After that comes a *log* of
//! commits, each of which says how its pages differ from earlier versions. Nothing that was
//! committed is overwritten, so readers have snapshots without locks, and a copy of a database costs
//! one short append. A [`Merge`] writes a new base, and so drops the old versions.
//!
//! `docs/internals/page-file.md` has the format, and what its encryption does and does not hide.
//!
//! ```
//! use circlestore_pages::{NativeDisk, PageFile, Settings};
//!
//! let folder = tempfile::tempdir()?;
//! let disk = NativeDisk::new(folder.path().join("visits"));
//! let file = PageFile::open(disk, [7; 32].into(), Settings::default())?;
//! let main = file.connect(0)?;
//! main.execute_batch("CREATE TABLE visit (patient); INSERT INTO visit VALUES ('Ada')")?;
//!
//! file.copy(0, 1)?;
//! file.connect(1)?.execute("DELETE FROM visit", [])?;
//! file.merge()?;
//! assert_eq!(main.query_one("SELECT count(*) FROM visit", [], |row| row.get(0)), Ok(1));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! It assumes what SQLite assumes of a disk: that a sync is honest, and that a power cut damages
//! only the bytes that were being written.

mod database;
#[cfg(test)]
mod differential;
pub mod disk;
mod error;
mod format;
mod frame_reader;
mod locations;
mod log;
mod merge;
mod page_file;
mod page_map;
mod parity;
mod recovery;
mod similar;
mod sqlite;
mod tail;
mod versions;

#[cfg(unix)]
pub use self::disk::NativeDisk;
pub use self::{
    error::{Error, Result},
    format::cipher::Key,
    log::salvage,
    merge::Merge,
    page_file::{PageFile, Settings, Sizes},
    recovery::{RecoveredPage, recover_pages},
};

/// The unit in which differences are taken. SQLite's pages may have any size, but this is best.
const PAGE_SIZE: usize = 4096;

type Page = [u8; PAGE_SIZE];
