//! Telling damage to a write-ahead log from the torn end that a power cut leaves.
//!
//! SQLite's recovery takes the first frame with a wrong sum for the end of the log, and silently drops every later commit.
//! So after each sync a small file beside the log, the *sync mark*, is told how many frames are committed and on the disk.
//! A log that ends before its mark has been damaged. The mark is never synced itself: an older one only proves less.
//!
//! A log that is gone may instead have been moved into the database, by any SQLite. So the mark also has the
//! [counts](CommitCount) of the log's durable commits. A database that stands before the last of them has lost its log.
//!
//! <https://sqlite.org/walformat.html> has the formats of the log and of its index.

use std::{
    fs::{self, File},
    io::{self, BufReader, Read},
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rusqlite::{Connection, config::DbConfig};
use xxhash_rust::xxh3::xxh3_64;

use super::stamp::log_sum;
use crate::{CommitCount, Error, Result, native::layout::if_found};

/// What follows a database's name in that of its mark.
pub(in crate::native) const SUFFIX: &str = "-synced";
/// The file has a [`Mark`] and then [`Counts`], each with a hash of its own.
const MARK_BYTES: usize = 20;
const COUNTS_BYTES: usize = 48;
const LOG_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
/// The index starts with two copies of this.
pub(super) type IndexHeader = [u8; 48];

/// How far a log is committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Mark {
    /// It changes whenever the log starts over.
    salt: [u8; 8],
    frames: u32,
}

impl Mark {
    /// There is none while the copies differ, since a commit is then changing them.
    pub fn of_index([header, copy]: &[IndexHeader; 2]) -> Option<Self> {
        let mark = Self {
            salt: *header[32..].first_chunk()?,
            frames: u32::from_ne_bytes(*header[16..].first_chunk()?),
        };
        (header == copy && mark.frames > 0).then_some(mark)
    }

    fn bytes(self) -> Vec<u8> {
        let fields = [&self.salt[..], &self.frames.to_le_bytes()].concat();
        [&fields[..], &xxh3_64(&fields).to_le_bytes()].concat()
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let (salt, rest) = bytes.split_first_chunk()?;
        let mark = Self {
            salt: *salt,
            frames: u32::from_le_bytes(*rest.first_chunk()?),
        };
        bytes.starts_with(&mark.bytes()).then_some(mark)
    }
}

/// From the database's count before a log's first durable commit, to that after its last.
struct Counts {
    salt: [u8; 8],
    range: Range<CommitCount>,
}

impl Counts {
    fn bytes(&self) -> [[u8; 8]; COUNTS_BYTES / 8] {
        let Range { start, end } = self.range;
        let mut words = [
            self.salt,
            start.other_commits.to_le_bytes(),
            start.last_seq.to_le_bytes(),
            end.other_commits.to_le_bytes(),
            end.last_seq.to_le_bytes(),
            [0; 8],
        ];
        words[5] = xxh3_64(words.as_flattened()).to_le_bytes();
        words
    }

    fn read(file: &File) -> Option<Self> {
        let mut words = [[0; 8]; COUNTS_BYTES / 8];
        (file.read_exact_at(words.as_flattened_mut(), MARK_BYTES as u64)).ok()?;
        let count = |at: usize| CommitCount {
            other_commits: u64::from_le_bytes(words[at]),
            last_seq: i64::from_le_bytes(words[at + 1]),
        };
        let counts = Self {
            salt: words[0],
            range: count(1)..count(3),
        };
        (counts.bytes() == words).then_some(counts)
    }
}

/// One connection's way to a database's mark.
pub(super) struct MarkFile {
    path: PathBuf,
    file: Option<File>,
}

impl MarkFile {
    pub fn beside(database: &Path) -> Self {
        Self {
            path: with_suffix(database, SUFFIX),
            file: None,
        }
    }

    fn opened(&mut self) -> Option<&File> {
        if self.file.is_none() {
            let mut options = File::options();
            options.read(true).write(true).create(true).mode(0o600);
            self.file = options.open(&self.path).ok();
        }
        self.file.as_ref()
    }

    /// The commit has worked whether or not this does.
    pub fn write(&mut self, mark: Mark) {
        if let Some(file) = self.opened() {
            let _ = file.write_all_at(&mark.bytes(), 0);
        }
    }

    /// Adds one commit's counts to those of its log.
    pub fn write_counts(&mut self, Mark { salt, .. }: Mark, mut range: Range<CommitCount>) {
        let Some(file) = self.opened() else { return };
        if let Some(known) = Counts::read(file).filter(|it| it.salt == salt) {
            range = known.range.start.min(range.start)..known.range.end.max(range.end);
        }
        let bytes = Counts { salt, range }.bytes();
        let _ = file.write_all_at(bytes.as_flattened(), MARK_BYTES as u64);
    }

    /// For when the log has been moved into the database, and is deleted.
    pub fn remove(&mut self) {
        self.file = None;
        let _ = fs::remove_file(&self.path);
    }
}

fn with_suffix(database: &Path, suffix: &str) -> PathBuf {
    let mut name = database.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

/// Whether a recovery of this database's log would drop commits that were synced. Others may be writing to it.
pub(in crate::native) fn is_log_damaged(database: &Path) -> io::Result<bool> {
    let mark = if_found(fs::read(with_suffix(database, SUFFIX)))?;
    let Some(mark) = mark.as_deref().and_then(Mark::parse) else {
        return Ok(false);
    };
    // A writer that starts the log over spoils the first look, and has changed the salt by the second.
    let log = with_suffix(database, "-wal");
    Ok(ends_before(&log, mark)? && ends_before(&log, mark)?)
}

/// Whether a database lacks durable commits because its log has been emptied or deleted. Others may be writing to it.
///
/// One that is older than that log's start is a backup which has been put in its place.
pub(in crate::native) fn is_log_lost(database: &Path, connection: &Connection) -> Result<bool> {
    let path = with_suffix(database, SUFFIX);
    let file = if_found(File::open(&path)).map_err(|source| Error::Io { path, source })?;
    // This comes first, so the database is read at the marked commit or a later one.
    let Some(counts) = file.as_ref().and_then(Counts::read) else {
        return Ok(false);
    };
    // The last connection to close would delete the mark.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    let is_lost = connection.table_exists(None, "circlestore__meta")?
        && counts.range.contains(&CommitCount::of(connection)?);
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, is_lost)?;
    Ok(is_lost)
}

/// Accepts the loss of what the mark has that the log lacks.
pub(in crate::native) fn forget(database: &Path) -> io::Result<()> {
    if_found(fs::remove_file(with_suffix(database, SUFFIX))).map(drop)
}

fn ends_before(log: &Path, mark: Mark) -> io::Result<bool> {
    // SQLite keeps no lock on this file, so closing it takes none away.
    let Some(log) = if_found(File::open(log))? else {
        return Ok(false);
    };
    let mut log = BufReader::with_capacity(1 << 16, log);
    let mut fill = |bytes: &mut [u8]| match log.read_exact(bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        outcome => outcome.map(|()| true),
    };
    let mut header = [0; LOG_HEADER_BYTES];
    // Any SQLite empties a log that it has moved.
    if !fill(&mut header[..1])? {
        return Ok(false);
    }
    if !fill(&mut header[1..])? {
        return Ok(true);
    }
    let word = match header[3] & 1 {
        0 => u32::from_le_bytes,
        _ => u32::from_be_bytes,
    };
    let is_stored = |sum: [u32; 2], at: &[u8]| at == sum.map(u32::to_be_bytes).as_flattened();
    let mut sum = log_sum([0; 2], &header[..24], word);
    let page_size = u32::from_be_bytes(header.as_chunks().0[2]) as usize;
    if !is_stored(sum, &header[24..]) || !(512..=65_536).contains(&page_size) {
        // Only its frames can still say whether this is the log that was marked.
        let mut rest = Vec::new();
        log.take(1 << 20).read_to_end(&mut rest)?;
        return Ok(rest.as_chunks().0.contains(&mark.salt));
    }
    if header[16..24] != mark.salt {
        return Ok(false);
    }
    let mut frame = vec![0; FRAME_HEADER_BYTES + page_size];
    for _ in 0..mark.frames {
        let is_whole = fill(&mut frame)?;
        let (header, page) = frame.split_at(FRAME_HEADER_BYTES);
        sum = log_sum(log_sum(sum, &header[..8], word), page, word);
        if !is_whole || header[8..16] != mark.salt || !is_stored(sum, &header[16..]) {
            return Ok(true);
        }
    }
    Ok(false)
}
