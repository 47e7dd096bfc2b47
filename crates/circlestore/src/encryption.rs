//! Encryption at rest. A device with a key keeps all its databases in one *page file*, which
//! appends what each commit has changed, encrypted and authenticated.
//!
//! A device in a folder needs only `Options::key`. The rest of this module is for a caller that
//! brings its own [`Disk`].

use std::{
    io::{Read, Write},
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use circlestore_pages::{Error as PageError, Key, Merge, PageFile};
pub use circlestore_pages::{Settings, disk::Disk};
use data_encoding::HEXLOWER_PERMISSIVE;
use rusqlite::{Connection, ffi};

use crate::{
    AppendOnlyFiles, DatabaseFiles, Error, FileCopy, FileMerge, KeyProblem, MergeNeed, Result,
    storage::wait_while_busy,
};

/// How long a merge waits for another process's transaction before it tries again to finish.
const PAUSE_FOR_A_WRITER: Duration = Duration::from_millis(10);

/// The key to a device's folder: 32 random bytes, which the app keeps in the platform's keystore.
/// It is used as it is, so a password will not do.
#[derive(Clone, PartialEq, Eq)]
pub struct FolderKey([u8; 32]);

impl From<&FolderKey> for Key {
    fn from(key: &FolderKey) -> Self {
        key.0.into()
    }
}

impl From<[u8; 32]> for FolderKey {
    fn from(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }
}

/// From 64 hexadecimal digits.
impl FromStr for FolderKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes()).ok();
        bytes
            .and_then(|bytes| bytes.try_into().ok())
            .map(Self)
            .ok_or(KeyProblem::Malformed.into())
    }
}

impl std::fmt::Debug for FolderKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("FolderKey(..)")
    }
}

/// A device's databases in a page file.
pub struct EncryptedFiles {
    file: PageFile,
    /// For errors.
    path: PathBuf,
}

impl EncryptedFiles {
    /// Opens the page file on a disk, or creates it. `path` is how errors name it.
    pub fn open(disk: impl Disk, path: &Path, key: &FolderKey, settings: Settings) -> Result<Self> {
        Self::import(disk, path, key, settings, std::io::empty())
    }

    /// The same, where a new one holds these bytes of a plain database that has no write-ahead log.
    pub fn import(
        disk: impl Disk,
        path: &Path,
        key: &FolderKey,
        settings: Settings,
        plain: impl Read,
    ) -> Result<Self> {
        let file = PageFile::open_or_import(disk, key.into(), settings, plain);
        Ok(Self {
            file: file.map_err(|error| named(error, path))?,
            path: path.into(),
        })
    }

    /// Writes one of the databases out as a plain SQLite file.
    pub fn export(&self, number: u64, plain: impl Write) -> Result<()> {
        self.named(self.file.export(number, plain))
    }

    /// After a crash exactly one of the two keys opens the file. After an error the old one does,
    /// unless that is [`Error::KeyChangeUnfinished`]. Nothing else may have the file open.
    pub fn change_key(&mut self, key: &FolderKey) -> Result<()> {
        let changed = self.file.change_key(key.into());
        self.named(changed)
    }

    fn named<T>(&self, result: Result<T, PageError>) -> Result<T> {
        result.map_err(|error| named(error, &self.path))
    }

    fn if_connected(&self, outcome: Result<Connection, PageError>) -> Result<Option<Connection>> {
        let mut connection = match outcome {
            Err(PageError::NoDatabase(_)) => return Ok(None),
            other => self.named(other)?,
        };
        connection.busy_handler(Some(wait_while_busy))?;
        Ok(Some(connection))
    }

    /// Another process can hold a lock for a moment, while it opens the file or before it has noticed
    /// a switch.
    fn patiently<T>(&self, change: impl Fn() -> Result<T, PageError>) -> Result<T> {
        let mut tries = 0;
        loop {
            match change() {
                Err(PageError::Busy) if wait_while_busy(tries) => tries += 1,
                other => return self.named(other),
            }
        }
    }
}

impl DatabaseFiles for EncryptedFiles {
    fn numbers(&self) -> Result<Vec<u64>> {
        self.named(self.file.databases())
    }

    fn open(&self, number: u64) -> Result<Option<Connection>> {
        self.if_connected(self.file.connect(number))
    }

    fn open_old_copy(&self, number: u64) -> Result<Option<Connection>> {
        self.if_connected(self.file.connect_as_second(number))
    }

    fn start_copy(&self, _: &Connection, number: u64) -> Result<Box<dyn FileCopy>> {
        self.patiently(|| self.file.copy(number, number + 1))?;
        Ok(Box::new(FinishedCopy))
    }

    fn remove(&self, number: u64) -> Result<()> {
        if !self.numbers()?.contains(&number) {
            return Ok(());
        }
        self.patiently(|| self.file.remove(number))
    }

    fn write_mark(&self, _: u64) -> Option<u64> {
        self.file.length().ok()
    }

    fn check_copy(&self, number: u64) -> Result<()> {
        self.named(self.file.check(number))
    }

    fn finds_all_damage(&self) -> bool {
        true
    }

    fn is_copy_free(&self) -> bool {
        true
    }

    /// On Android, SQLite is built to keep them in memory whatever it is told.
    fn may_use_temporary_files(&self) -> bool {
        !cfg!(target_os = "android")
    }

    fn append_only(&self) -> Option<&dyn AppendOnlyFiles> {
        Some(self)
    }
}

impl AppendOnlyFiles for EncryptedFiles {
    fn merge_need(&self) -> Result<MergeNeed> {
        let sizes = self.named(self.file.sizes())?;
        Ok(MergeNeed {
            is_due: sizes.is_merge_due(),
            is_overdue: sizes.is_merge_overdue(),
            bytes: sizes.next_base(),
        })
    }

    fn free_bytes(&self) -> Option<u64> {
        self.file.free_bytes()
    }

    fn resume_or_start_merge(&self, label: u64) -> Result<Box<dyn FileMerge>> {
        Ok(Box::new(PageMerge {
            merge: self.patiently(|| self.file.resume_or_start_merge(label))?,
            path: self.path.clone(),
        }))
    }
}

struct FinishedCopy;

impl FileCopy for FinishedCopy {
    fn advance(&mut self) -> Result<bool> {
        Ok(true)
    }
}

struct PageMerge {
    merge: Merge,
    path: PathBuf,
}

impl FileMerge for PageMerge {
    fn advance(&mut self) -> Result<bool> {
        match self.merge.advance() {
            Err(PageError::Busy) => {
                std::thread::sleep(PAUSE_FOR_A_WRITER);
                Ok(false)
            }
            other => other.map_err(|error| named(error, &self.path)),
        }
    }

    fn label(&self) -> u64 {
        self.merge.label()
    }

    fn abandon(self: Box<Self>) {
        self.merge.abandon();
    }
}

pub(crate) fn named(error: PageError, path: &Path) -> Error {
    match error {
        PageError::Io(source) | PageError::CommitInDoubt(source) => Error::Io {
            path: path.into(),
            source,
        },
        PageError::KeyChangeUnfinished(source) => Error::KeyChangeUnfinished(source),
        PageError::NewerFormat(format) => Error::NewerFormat(format.into()),
        PageError::WrongKey => KeyProblem::Wrong.into(),
        PageError::NotAPageFile | PageError::Damaged { .. } | PageError::NoDatabase(_) => {
            tracing::warn!(%error, "the page file is damaged");
            circlestore_rows::Error::Damaged("page file").into()
        }
        PageError::Busy => {
            rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_BUSY), None).into()
        }
        PageError::Sqlite(error) => error.into(),
    }
}
