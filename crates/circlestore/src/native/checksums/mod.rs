//! A checksum at the end of each page of a plain folder's database, so that damage fails by name and is never data.
//!
//! - `stamp` is the format of a page's checksum.
//! - `vfs` writes one with each page, to the database or to its write-ahead log, and checks it at each read.
//! - `sync_mark` finds that a log which a killed process has left is damaged or gone. SQLite would take that for the log's end.
//! - `adding` gives checksums to a database that was made without them.

mod adding;
mod stamp;
pub(super) mod sync_mark;
#[allow(unsafe_code)]
mod vfs;

pub(super) use self::{
    adding::{add_if_alone, add_to_database},
    stamp::{damaged_pages, stamp_all},
    vfs::{lacks_checksums, mark_counts, overlook_damage, reserve, vfs},
};
