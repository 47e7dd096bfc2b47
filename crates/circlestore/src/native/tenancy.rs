//! The lock on a folder itself. All who have the folder open share it, and erasing it, salvaging it
//! or changing its key needs it alone.
//!
//! A [dormant](crate::Device::set_dormant) device lets go of it between calls, so one of those may
//! happen meanwhile. The device therefore leaves a marker file, which whoever takes the lock alone
//! deletes. A device whose marker is gone never touches the folder again.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use circlestore_pages::disk::FileLock;
use parking_lot::Mutex;

use super::{folder::create_private, layout::if_found};
use crate::{Error, Result, storage::Dormancy};

const MARKER: &str = "circlestore.dormant";
const LEAVING_PAUSE: Duration = Duration::from_micros(500);
const LEAVING_TRIES: u32 = 2_000;

pub(super) struct Tenancy {
    path: PathBuf,
    folder: FileLock,
    is_dormant: AtomicBool,
    is_syncing: AtomicBool,
    has_let_go: AtomicBool,
    /// It is kept open, so that no later file can get its inode.
    marker: Mutex<Option<File>>,
}

impl Tenancy {
    /// Waits for a change of key to end.
    pub fn shared(path: &Path) -> Result<Self> {
        let tenancy = Self::unlocked(path)?;
        (tenancy.folder.lock_shared()).map_err(|source| failed(path, source))?;
        Ok(tenancy)
    }

    /// Gives the threads of a device that has just been dropped a moment to end.
    pub fn sole(path: &Path) -> Result<Self> {
        Self::sole_within(path, LEAVING_TRIES)
    }

    pub fn sole_at_once(path: &Path) -> Result<Self> {
        Self::sole_within(path, 1)
    }

    fn sole_within(path: &Path, tries: u32) -> Result<Self> {
        let tenancy = Self::unlocked(path)?;
        for _ in 0..tries {
            match tenancy.folder.try_lock() {
                Ok(()) => {
                    if_found(fs::remove_file(path.join(MARKER))).map_err(|it| failed(path, it))?;
                    return Ok(tenancy);
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(LEAVING_PAUSE),
                Err(TryLockError::Error(source)) => return Err(failed(path, source)),
            }
        }
        Err(Error::FolderInUse(path.into()))
    }

    fn unlocked(path: &Path) -> Result<Self> {
        let folder = File::open(path).map_err(|source| failed(path, source))?;
        Ok(Self {
            path: path.into(),
            folder: folder.into(),
            is_dormant: false.into(),
            is_syncing: false.into(),
            has_let_go: false.into(),
            marker: Mutex::default(),
        })
    }

    pub fn set_dormant(&self, is_dormant: bool) {
        self.is_dormant.store(is_dormant, Ordering::SeqCst);
    }

    /// A syncer has files open between its transactions, so it keeps the lock throughout.
    pub fn set_syncing(&self, is_syncing: bool) {
        self.is_syncing.store(is_syncing, Ordering::SeqCst);
    }

    pub fn is_syncing(&self) -> bool {
        self.is_syncing.load(Ordering::SeqCst)
    }

    fn has_own_marker(&self) -> io::Result<bool> {
        let found = if_found(fs::metadata(self.path.join(MARKER)))?;
        let own = self
            .marker
            .lock()
            .as_ref()
            .map(File::metadata)
            .transpose()?;
        let identity = |file: fs::Metadata| (file.dev(), file.ino());
        Ok(found.map(identity) == own.map(identity))
    }
}

impl Dormancy for Tenancy {
    fn should_let_go(&self) -> bool {
        self.is_dormant.load(Ordering::SeqCst) && !self.is_syncing()
    }

    fn let_go(&self) {
        let mut marker = self.marker.lock();
        if marker.is_none() {
            *marker = create_private(&self.path.join(MARKER)).ok();
        }
        // Without a marker, as on a full disk, only the lock keeps the files from being replaced.
        if marker.is_some() {
            self.has_let_go.store(true, Ordering::SeqCst);
            let _ = self.folder.unlock();
        }
    }

    fn take_back(&self) -> Result<()> {
        if !self.has_let_go.load(Ordering::SeqCst) {
            return Ok(());
        }
        let is_unchanged = match self.folder.try_lock_shared() {
            Ok(()) => self.has_own_marker(),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(source)) => Err(source),
        };
        if matches!(is_unchanged, Ok(true)) {
            self.has_let_go.store(false, Ordering::SeqCst);
            return Ok(());
        }
        let _ = self.folder.unlock();
        is_unchanged.map_err(|source| failed(&self.path, source))?;
        Err(Error::ChangedWhileDormant(self.path.clone()))
    }
}

fn failed(path: &Path, source: io::Error) -> Error {
    Error::Io {
        path: path.into(),
        source,
    }
}
