//! The files of an embedded engine.
//!
//! ```text
//! log.sqlite     every store's records, streams and wraps, with SQLite's -wal and -shm beside it
//! chunk_store.sqlite   checkpoints' chunks, and what stands in for trimmed records
//! witness        locked while a relay runs; holds, for each of the two, the number of a commit that was durable
//! origin-*       named for its own creation and the log's last commit, so that a copy shows
//! restrictions   the operator's quotas and suspensions, if there are any
//! moving         there once a cluster has all the stores, and may serve some
//! retired        there once the stores have moved to a cluster
//! unfinished     there in a backup until one `backup` into it has succeeded
//! contents       in a backup, its stores and how much it has of each
//! in-use         in a backup, the stores that could still take writes when they were copied
//! mirror-copy/   there while a full copy is on its way to or from the mirror
//! snapshots/ID   each store's latest snapshot
//! ```

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
};

use circlestore_protocol::StoreId;
use parking_lot::Mutex;

use super::origin::Origin;
use crate::engine::EngineError;

pub(super) const DATABASE: &str = "log.sqlite";
pub(super) const CHUNK_STORE: &str = "chunk_store.sqlite";
pub(super) const MOVING: &str = "moving";
pub(super) const RETIRED: &str = "retired";
pub(super) const WITNESS: &str = "witness";

/// A file whose commits the witness counts, in this order and in eight bytes each.
#[derive(Debug, Clone, Copy)]
pub(super) enum Counted {
    Log,
    ChunkStore,
}

impl Counted {
    fn offset(self) -> SeekFrom {
        SeekFrom::Start(self as u64 * 8)
    }
}

/// Why a folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another relay has it open.
    #[error("another relay is using {0}; stop it, or choose another folder")]
    InUse(PathBuf),
    /// Its log or its chunk store ends before a commit that is known to have been durable.
    #[error(
        "{path} ends at commit {found}, but {witnessed} were saved: a file was truncated or replaced; \
         restore the whole folder, or delete its file `witness` to accept the loss"
    )]
    Truncated {
        /// The file.
        path: PathBuf,
        /// How many commits it holds.
        found: u64,
        /// How many it once held.
        witnessed: u64,
    },
    /// It holds no log, and was expected to.
    #[error("{0} holds no log; name a relay's folder or a backup")]
    Empty(PathBuf),
    /// Its stores have moved, and serving them here too would fork them.
    #[error(
        "the stores in {0} have moved to a cluster; start the relay with --etcd and --postgres"
    )]
    Retired(PathBuf),
    /// Some of its stores may have moved.
    #[error("a cluster may be serving the stores in {0}; run `circlestore move` again, to its end")]
    Moving(PathBuf),
    /// It has the mirror with this id, which would miss whatever was written without it.
    #[error(
        "{0} has a mirror, which would miss this change; start its relay with --mirror, or restore into an empty folder. \
         To give the mirror up, start the relay with --leave-mirror {1}"
    )]
    Mirrored(PathBuf, String),
    /// It was said to lack nothing, and is a backup that was made while this store took writes.
    #[error(
        "a relay could still save writes to the store {1} when it was backed up to {0}, so the backup may lack some; leave out \
         --nothing-lost, or stop the relays or suspend the store, and back up again"
    )]
    CopiedInUse(PathBuf, StoreId),
    /// It was left by a version in which a copy looks like the original.
    #[error(
        "{0} is from before version 7, so nothing shows whether it is an old copy. If it is the last relay's folder, as it was \
         when that ended, start once with --nothing-lost; otherwise `circlestore restore` from it"
    )]
    Unmarked(PathBuf),
    /// It was written by an earlier or a later version.
    #[error("the log in {0} has format {1}, which this version cannot read; {advice}", advice = advice_on_format(*.1))]
    UnknownFormat(PathBuf, i64),
    /// It cannot be read or written, or is damaged.
    #[error("cannot open {0}: {1}")]
    Unusable(PathBuf, #[source] EngineError),
}

impl OpenError {
    /// The error's public name.
    pub fn name(&self) -> &'static str {
        match self {
            Self::InUse(_) => "FolderInUse",
            Self::Truncated { .. } => "LogTruncated",
            Self::Empty(_) => "NoLog",
            Self::Retired(_) | Self::Moving(_) => "FolderRetired",
            Self::Mirrored(..) => "FolderMirrored",
            Self::CopiedInUse(..) | Self::Unmarked(_) => "BackupMayBeOld",
            Self::UnknownFormat(..) => "UnknownFormat",
            Self::Unusable(_, EngineError::Full) => "DiskFull",
            Self::Unusable(_, EngineError::Corrupt(_)) => "LogDamaged",
            Self::Unusable(..) => "FolderUnusable",
        }
    }
}

/// Whether what was given as a folder starts like `s3://`. A drive's single letter is no scheme.
pub fn is_a_url(path: &Path) -> bool {
    let is_a_scheme =
        |it: &str| it.len() > 1 && it.chars().all(|it| it.is_ascii_alphanumeric() || it == '+');
    let path = path.to_string_lossy();
    path.split_once(":/")
        .is_some_and(|(start, _)| is_a_scheme(start))
}

fn advice_on_format(format: i64) -> &'static str {
    if format <= crate::engine::OLDEST_FORMAT {
        "serve it with the version that wrote it"
    } else {
        "upgrade the relay"
    }
}

impl From<io::Error> for EngineError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::unavailable(error),
        }
    }
}

pub(super) struct DataFolder {
    pub path: PathBuf,
    witness: Mutex<File>,
    pub origin: Mutex<Origin>,
    snapshotting: Mutex<()>,
}

impl DataFolder {
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        let unusable = |error: io::Error| OpenError::Unusable(path.into(), error.into());
        fs::create_dir_all(path.join("snapshots")).map_err(unusable)?;
        let witness = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path.join(WITNESS));
        let witness = witness.map_err(unusable)?;
        match witness.try_lock() {
            // Whoever had the lock until now may have retired the folder.
            Ok(()) if path.join(RETIRED).try_exists().map_err(unusable)? => {
                Err(OpenError::Retired(path.into()))
            }
            Ok(()) => Ok(Self {
                path: path.into(),
                witness: witness.into(),
                origin: Mutex::default(),
                snapshotting: Mutex::default(),
            }),
            Err(TryLockError::WouldBlock) => Err(OpenError::InUse(path.into())),
            Err(TryLockError::Error(error)) => Err(unusable(error)),
        }
    }

    /// Creates an empty file, durably.
    pub fn mark(&self, name: &str) -> io::Result<()> {
        File::create(self.path.join(name))?.sync_all()?;
        self.sync()
    }

    pub fn unlock(&self) {
        let _ = self.witness.lock().unlock();
    }

    pub fn database(&self) -> PathBuf {
        self.path.join(DATABASE)
    }

    pub fn chunk_store(&self) -> PathBuf {
        self.path.join(CHUNK_STORE)
    }

    /// Makes the names of the folder and its files durable.
    pub fn sync(&self) -> io::Result<()> {
        #[cfg(unix)]
        for folder in self.path.canonicalize()?.ancestors().take(2) {
            File::open(folder)?.sync_all()?;
        }
        Ok(())
    }

    /// SQLite takes a shortened write-ahead log for an interrupted commit, and drops its end
    /// without a word. The witness is written after each commit and never synced, so it can lag,
    /// but is never ahead of an intact log.
    pub fn witness(&self, file: Counted, commits: u64) {
        if let Err(error) = self.write_witness(file, commits) {
            tracing::warn!(%error, "the witness was not written");
        }
        if matches!(file, Counted::Log)
            && let Err(error) = self.origin.lock().advance(commits)
        {
            tracing::warn!(%error, "the folder's marker was not renamed");
        }
    }

    /// How many commits the log is known to have.
    pub fn commits(&self) -> io::Result<u64> {
        Ok(self.witnessed(Counted::Log)?.unwrap_or_default())
    }

    fn write_witness(&self, file: Counted, commits: u64) -> io::Result<()> {
        let mut witness = self.witness.lock();
        witness.seek(file.offset())?;
        witness.write_all(&commits.to_le_bytes())
    }

    pub fn witnessed(&self, file: Counted) -> io::Result<Option<u64>> {
        let (mut witness, mut bytes) = (self.witness.lock(), [0; 8]);
        witness.seek(file.offset())?;
        match witness.read_exact(&mut bytes) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            other => other.map(|()| Some(u64::from_le_bytes(bytes))),
        }
    }

    /// Fails if a file has been found with fewer commits than it once had.
    pub fn check_commits(&self, file: Counted, found: u64) -> Result<(), OpenError> {
        let unusable = |error: io::Error| OpenError::Unusable(self.path.clone(), error.into());
        let witnessed = self.witnessed(file).map_err(unusable)?.unwrap_or_default();
        if found < witnessed {
            let path = match file {
                Counted::Log => self.database(),
                Counted::ChunkStore => self.chunk_store(),
            };
            return Err(OpenError::Truncated {
                path,
                found,
                witnessed,
            });
        }
        if matches!(file, Counted::Log) {
            self.origin.lock().check(found).map_err(unusable)?;
        }
        self.write_witness(file, found)
            .and_then(|()| self.sync())
            .map_err(unusable)
    }

    /// Deleting the witness accepts a loss. A snapshot from the part that was lost would then stop its
    /// store, so they all go with it.
    pub fn forget_snapshots_if_unwitnessed(&self) -> io::Result<()> {
        if self.witnessed(Counted::Log)?.is_some() {
            return Ok(());
        }
        let folder = self.path.join("snapshots");
        fs::read_dir(&folder)?.try_for_each(|snapshot| fs::remove_file(snapshot?.path()))?;
        #[cfg(unix)]
        File::open(folder)?.sync_all()?;
        Ok(())
    }

    pub fn snapshot(&self, store: StoreId) -> io::Result<Option<Vec<u8>>> {
        match fs::read(self.snapshot_path(store)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            other => other.map(Some),
        }
    }

    /// Snapshots are files of their own, so that writing tens of megabytes holds up no commit.
    pub fn keep_snapshot(&self, store: StoreId, snapshot: &[u8]) -> io::Result<()> {
        let _alone = self.snapshotting.lock();
        let draft = self.path.join("snapshots/draft");
        let written = File::create(&draft)
            .and_then(|mut file| file.write_all(snapshot).and_then(|()| file.sync_data()));
        written
            .and_then(|()| fs::rename(&draft, self.snapshot_path(store)))
            .inspect_err(|_| drop(fs::remove_file(&draft)))
    }

    pub fn forget_snapshot(&self, store: StoreId) -> io::Result<()> {
        let _alone = self.snapshotting.lock();
        match fs::remove_file(self.snapshot_path(store)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    fn snapshot_path(&self, store: StoreId) -> PathBuf {
        self.path.join("snapshots").join(store.to_string())
    }
}
