//! A device's folder, which several processes share: the database, a lock that lets one of them
//! sync, and a doorbell by which the others wake that one.

use std::{
    fs::{DirBuilder, File, OpenOptions, TryLockError},
    io,
    os::unix::{
        fs::{DirBuilderExt, OpenOptionsExt},
        net::UnixDatagram,
    },
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use circlestore_pages::disk::FileLock;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{
    CommitSignal, Options, commit_signal, commit_watcher::OutboxNews, file_locks, layout,
    screen::Screen, spare_room, tenancy::Tenancy,
};
use crate::{Device, Error, Result, Storage, api::enrolment::OtherSyncer};

const LOCK: &str = "sync.lock";
const SCREEN_LOCK: &str = "screen.lock";
const DOORBELL: &str = "sync.doorbell";

pub(crate) struct Folder {
    path: PathBuf,
    pub(super) options: Options,
    pub(super) screen: Screen,
    files: layout::Files,
    pub(super) tenancy: Arc<Tenancy>,
    ringer: Option<UnixDatagram>,
    /// The count of registered sockets when the doorbell was last found missing.
    had_no_doorbell_at: Mutex<Option<u64>>,
    rung: Notify,
    lock_waiter: Arc<LockWaiter>,
    pub(super) commits: Arc<CommitSignal>,
    pub(super) outbox_news: Arc<OutboxNews>,
    /// Whether a thread is listening for other processes' commits.
    pub(super) has_commit_watcher: AtomicBool,
}

/// The right to sync a folder. The system takes it back if the process dies.
pub(super) struct SyncLock<'a> {
    folder: &'a Folder,
    _file: FileLock,
}

/// A wait for a file's lock cannot be cancelled, so a thread does it for whoever comes and goes.
#[derive(Default)]
struct LockWaiter {
    is_waiting: AtomicBool,
    was_free: Notify,
}

/// Wakes the driver when there is something new to send.
pub(super) struct Doorbell<'a> {
    folder: &'a Folder,
    socket: Option<tokio::net::UnixDatagram>,
}

impl Folder {
    pub(super) fn open(path: &Path, options: Options, create: bool) -> Result<Self> {
        let failed = |source| Error::Io {
            path: path.into(),
            source,
        };
        if create {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(path)
                .map_err(failed)?;
        } else if !layout::has_device(path)? {
            return Err(Error::NoDevice(path.into()));
        }
        // Files are opened by their paths later on, when the process may have changed its directory.
        let path = &std::path::absolute(path).map_err(failed)?;
        let root_certificates = options.root_certificates.map(std::path::absolute);
        let options = Options {
            root_certificates: root_certificates.transpose().map_err(failed)?,
            ..options
        };
        spare_room::release_if_needed(path);
        let tenancy = Tenancy::shared(path)?.into();
        if options.key.is_none() && !layout::has_page_file(path)? {
            let probe = commit_signal::open_register(path).map_err(failed)?;
            file_locks::require_isolation(&probe).map_err(failed)?;
        }
        let files = layout::Files::open(path, options.key.as_ref())?;
        Ok(Self {
            path: path.into(),
            files,
            options,
            screen: Screen::new(path.join(SCREEN_LOCK)),
            tenancy,
            ringer: UnixDatagram::unbound()
                .ok()
                .filter(|socket| socket.set_nonblocking(true).is_ok()),
            had_no_doorbell_at: Mutex::default(),
            rung: Notify::new(),
            lock_waiter: Arc::default(),
            commits: CommitSignal::new(path).map_err(failed)?.into(),
            outbox_news: Arc::default(),
            has_commit_watcher: false.into(),
        })
    }

    pub(super) fn files(&self) -> Storage {
        Storage::Files(self.files.shared())
    }

    /// Waits until nothing of this handle's is moving the write-ahead log.
    pub fn wait_for_log(&self) {
        self.files.wait_for_logs();
    }

    pub(super) fn keep_spare_room(&self) {
        spare_room::keep(&self.path);
    }

    pub(super) fn release_spare_room_if_needed(&self) {
        spare_room::release_if_needed(&self.path);
    }

    /// Wakes whoever syncs this folder, if anyone does.
    pub fn ring(&self) {
        if self.tenancy.is_syncing() {
            self.rung.notify_one();
        } else if let Some(ringer) = &self.ringer {
            // Looking for the doorbell costs several percent of a commit, so one that was not
            // there is looked for again only once a socket has been registered.
            let registrations = self.commits.registrations().ok();
            let mut had_none_at = self.had_no_doorbell_at.lock();
            if registrations.is_none() || *had_none_at != registrations {
                // Nobody may be listening. One who misses it still hears of the commit.
                let sent = ringer.send_to(&[0], self.path.join(DOORBELL));
                let has_none = sent.is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
                *had_none_at = registrations.filter(|_| has_none);
            }
        }
    }

    /// As [`Self::ring`], for news that comes with no commit. A deep folder has no doorbell.
    pub(super) fn wake_any_driver(&self) {
        self.ring();
        drop(self.commits.begin());
    }

    /// Wakes this handle's own driver, if it has one.
    pub(super) fn wake_driver(&self) {
        self.rung.notify_one();
    }

    pub(super) fn try_lock(&self) -> Result<Option<SyncLock<'_>>> {
        let file = create_private(&self.path.join(LOCK)).map_err(|source| self.failed(source))?;
        match file.try_lock() {
            Ok(()) => {
                self.tenancy.set_syncing(true);
                Ok(Some(SyncLock {
                    folder: self,
                    _file: file.into(),
                }))
            }
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(source)) => Err(self.failed(source)),
        }
    }

    /// Keeps syncers out while `make` runs, or tells it that there is one.
    pub(super) fn make_device(
        &self,
        make: impl FnOnce(OtherSyncer<'_>) -> Result<Device>,
    ) -> Result<Device> {
        let lock = self.try_lock()?;
        make(match lock {
            Some(_) => OtherSyncer::Excluded,
            None => OtherSyncer::InFolder(&self.path),
        })
    }

    /// Takes the lock as soon as its holder lets go of it or dies.
    pub(super) async fn lock(&self) -> Result<SyncLock<'_>> {
        loop {
            let was_free = self.lock_waiter.was_free.notified();
            if let Some(lock) = self.try_lock()? {
                return Ok(lock);
            }
            let file =
                create_private(&self.path.join(LOCK)).map_err(|source| self.failed(source))?;
            let waiter = self.lock_waiter.clone();
            if !waiter.is_waiting.swap(true, Ordering::SeqCst) {
                std::thread::spawn(move || {
                    // It lets go at once, since those that it waited for may have gone.
                    let _ = file.lock();
                    drop(FileLock::from(file));
                    waiter.is_waiting.store(false, Ordering::SeqCst);
                    waiter.was_free.notify_waiters();
                });
            }
            was_free.await;
        }
    }

    /// Only the holder of the lock may listen. A socket's path is short, so a deep folder has none.
    pub(super) fn listen(&self) -> Doorbell<'_> {
        let path = self.path.join(DOORBELL);
        let _ = std::fs::remove_file(&path);
        let socket = tokio::net::UnixDatagram::bind(path).ok();
        // On a full disk this fails, and the doorbell is then as good as none.
        let _ = self.commits.register();
        Doorbell {
            folder: self,
            socket,
        }
    }

    pub(super) fn failed(&self, source: std::io::Error) -> Error {
        Error::Io {
            path: self.path.clone(),
            source,
        }
    }
}

/// Whether a file of this name is one of the locks, or the doorbell.
pub(super) fn is_own_name(name: &str) -> bool {
    [LOCK, SCREEN_LOCK, DOORBELL].contains(&name)
}

/// Opens a file that only this user can read, creating it if need be.
pub(super) fn create_private(file: &Path) -> io::Result<File> {
    OpenOptions::new()
        .create(true)
        .append(true)
        .mode(0o600)
        .open(file)
}

impl Doorbell<'_> {
    pub async fn rung(&self) {
        let Some(socket) = &self.socket else {
            return self.folder.rung.notified().await;
        };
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
        self.folder.tenancy.set_syncing(false);
    }
}
