//! A device's folder, which several processes share: the database, a lock that lets one of them sync, and a
//! doorbell by which the others wake that one.

use std::{
    fs::{DirBuilder, File, OpenOptions, TryLockError},
    os::unix::{
        fs::{DirBuilderExt, OpenOptionsExt},
        net::UnixDatagram,
    },
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use rusqlite::Connection;
use tokio::sync::Notify;

use super::Options;
use crate::{Error, Result};

const DATABASE: &str = "circlestore.db";
const LOCK: &str = "sync.lock";
const DOORBELL: &str = "sync.doorbell";

/// SQLite's own handler sleeps for up to 100 ms, and would seldom find the gap between two of a catch-up's transactions.
const BUSY_PAUSE: Duration = Duration::from_micros(500);
const BUSY_TRIES: i32 = 120_000;

pub(crate) struct Folder {
    path: PathBuf,
    pub(super) options: Options,
    ringer: Option<UnixDatagram>,
    rung: Notify,
    syncing_here: AtomicBool,
    /// Whether a thread is looking out for other processes' commits.
    pub(super) has_lookout: Mutex<bool>,
}

/// The right to sync a folder. The system takes it back if the process dies.
pub(super) struct SyncLock<'a> {
    folder: &'a Folder,
    _file: File,
}

/// Wakes the driver when there is something new to send.
pub(super) struct Doorbell<'a> {
    folder: &'a Folder,
    socket: Option<tokio::net::UnixDatagram>,
}

impl Folder {
    pub(super) fn open(path: &Path, options: Options, create: bool) -> Result<(Self, Connection)> {
        let ringer = UnixDatagram::unbound().ok().filter(|socket| socket.set_nonblocking(true).is_ok());
        let folder = Self {
            path: path.into(),
            options,
            ringer,
            rung: Notify::new(),
            syncing_here: false.into(),
            has_lookout: false.into(),
        };
        let file = path.join(DATABASE);
        if create {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(path)
                .map_err(|source| folder.failed(source))?;
            if !file.exists() {
                folder.open_private(DATABASE)?;
                File::open(path)
                    .and_then(|folder| folder.sync_all())
                    .map_err(|source| folder.failed(source))?;
            }
        } else if !file.exists() {
            return Err(Error::NoDevice(path.into()));
        }
        let mut connection = Connection::open(file)?;
        connection.busy_handler(Some(|tries| {
            std::thread::sleep(BUSY_PAUSE);
            tries < BUSY_TRIES
        }))?;
        connection.execute_batch(
            "PRAGMA journal_mode = WAL; PRAGMA cache_size = -16384; PRAGMA temp_store = MEMORY;
             PRAGMA journal_size_limit = 67108864",
        )?;
        Ok((folder, connection))
    }

    /// Wakes whoever syncs this folder, if anyone does.
    pub fn ring(&self) {
        if self.syncing_here.load(Ordering::Acquire) {
            self.rung.notify_one();
        } else if let Some(ringer) = &self.ringer {
            // Nobody may be listening, and one who misses it looks again at the relay's next heartbeat.
            let _ = ringer.send_to(&[0], self.path.join(DOORBELL));
        }
    }

    pub(super) fn try_lock(&self) -> Result<Option<SyncLock<'_>>> {
        let file = self.open_private(LOCK)?;
        match file.try_lock() {
            Ok(()) => {
                self.syncing_here.store(true, Ordering::Release);
                Ok(Some(SyncLock { folder: self, _file: file }))
            }
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(source)) => Err(self.failed(source)),
        }
    }

    /// Only the holder of the lock may listen. A socket's path is short, so a deep folder has none.
    pub(super) fn listen(&self) -> Doorbell<'_> {
        let path = self.path.join(DOORBELL);
        let _ = std::fs::remove_file(&path);
        Doorbell { folder: self, socket: tokio::net::UnixDatagram::bind(path).ok() }
    }

    pub(super) fn failed(&self, source: std::io::Error) -> Error {
        Error::Io { path: self.path.clone(), source }
    }

    fn open_private(&self, name: &str) -> Result<File> {
        let opened = OpenOptions::new().create(true).append(true).mode(0o600).open(self.path.join(name));
        opened.map_err(|source| self.failed(source))
    }
}

impl Doorbell<'_> {
    pub async fn rung(&self) {
        let Some(socket) = &self.socket else { return self.folder.rung.notified().await };
        let mut ring = [0];
        tokio::select! {
            () = self.folder.rung.notified() => {}
            _ = socket.recv(&mut ring) => while socket.try_recv(&mut ring).is_ok() {},
        }
    }
}

impl Drop for Doorbell<'_> {
    fn drop(&mut self) {
        // A socket file would get in the way of copying the folder.
        let _ = std::fs::remove_file(self.folder.path.join(DOORBELL));
    }
}

impl Drop for SyncLock<'_> {
    fn drop(&mut self) {
        self.folder.syncing_here.store(false, Ordering::Release);
    }
}
