//! A page file in a Unix file system.

use std::{
    collections::BTreeSet,
    fs::{self, OpenOptions, TryLockError},
    io::{self, ErrorKind},
    os::{
        fd::{AsRawFd, RawFd},
        unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{Disk, File, Lock, LockName};

const NEXT: &str = "-next";

/// A small read that takes longer than this has waited for the disk.
const SLOW_READ: Duration = Duration::from_micros(60);
/// A commit's records are in the order of their pages, and so are the base's. Those around one that
/// was not in the system's cache are therefore likely to be needed soon.
const READ_AHEAD: u64 = 256 << 10;
/// A phone has about so many fast ones.
const MOST_CORES: usize = 4;
/// A lock is held for one write and one sync. Whoever holds it for this long has been suspended.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const PAUSE_FOR_A_LOCK: Duration = Duration::from_micros(100);

/// A page file at a path. Its locks and the next file are beside it, with longer names.
pub struct NativeDisk {
    path: PathBuf,
}

struct NativeFile {
    file: fs::File,
    inode: u64,
    current: PathBuf,
    next: PathBuf,
}

/// A file that is opened to be locked. Dropping it frees the lock.
///
/// A child of `fork` shares the lock. Closing the file would therefore not free it while such a child
/// lives, and unlocking it in the child would take it from the parent.
pub struct FileLock {
    file: fs::File,
    process: u32,
}

static LOCK_FILES: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());

impl FileLock {
    /// The descriptors of all of them, for a child of `fork` to let go of. It would otherwise keep the
    /// locks of a parent that is killed. It gets none if the fork came just as the list was changing.
    pub fn descriptors() -> Vec<RawFd> {
        let files = LOCK_FILES.try_lock();
        files.map_or_else(Vec::new, |it| it.iter().copied().collect())
    }
}

impl From<fs::File> for FileLock {
    fn from(file: fs::File) -> Self {
        LOCK_FILES.lock().insert(file.as_raw_fd());
        let process = std::process::id();
        Self { file, process }
    }
}

impl std::ops::Deref for FileLock {
    type Target = fs::File;

    fn deref(&self) -> &fs::File {
        &self.file
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        if self.process == std::process::id() {
            let _ = self.file.unlock();
            LOCK_FILES.lock().remove(&self.file.as_raw_fd());
        }
    }
}

struct NativeLock(FileLock);

impl NativeLock {
    fn lock_within(&self, patience: Duration) -> io::Result<()> {
        let began = Instant::now();
        while !self.try_lock()? {
            if began.elapsed() > patience {
                let reason = "another process holds the page file's lock, and may be suspended";
                return Err(io::Error::new(ErrorKind::TimedOut, reason));
            }
            thread::sleep(PAUSE_FOR_A_LOCK.max(began.elapsed() / 1000));
        }
        Ok(())
    }
}

impl NativeDisk {
    /// The folder must exist.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    fn beside(&self, suffix: &str) -> PathBuf {
        let mut name = self.path.clone().into_os_string();
        name.push(suffix);
        name.into()
    }

    fn folder(&self) -> &Path {
        let folder = self.path.parent().filter(|it| !it.as_os_str().is_empty());
        folder.unwrap_or(Path::new("."))
    }

    fn wrap(&self, file: fs::File) -> io::Result<Box<dyn File>> {
        Ok(Box::new(NativeFile {
            inode: file.metadata()?.ino(),
            file,
            current: self.path.clone(),
            next: self.beside(NEXT),
        }))
    }
}

fn private() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(0o600);
    options
}

/// Returns whether the system could.
#[cfg(any(target_os = "linux", target_vendor = "apple"))]
fn exchange(one: &Path, other: &Path) -> bool {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE).is_ok()
}

/// Older versions of Android end a process that makes the call.
#[cfg(not(any(target_os = "linux", target_vendor = "apple")))]
fn exchange(_: &Path, _: &Path) -> bool {
    false
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn read_ahead(file: &fs::File, offset: u64) {
    use rustix::fs::{Advice, fadvise};
    let start = offset - offset % READ_AHEAD;
    let _ = fadvise(file, start, READ_AHEAD.try_into().ok(), Advice::WillNeed);
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn read_ahead(_: &fs::File, _: u64) {
    let _ = READ_AHEAD;
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

impl Disk for NativeDisk {
    fn open(&self) -> io::Result<Option<Box<dyn File>>> {
        if_found(private().open(&self.path))?
            .map(|file| self.wrap(file))
            .transpose()
    }

    fn open_next(&self) -> io::Result<Option<Box<dyn File>>> {
        if_found(private().open(self.beside(NEXT)))?
            .map(|file| self.wrap(file))
            .transpose()
    }

    fn create_temporary(&self) -> io::Result<Box<dyn File>> {
        self.wrap(tempfile::tempfile_in(self.folder())?)
    }

    fn create_next(&self) -> io::Result<Box<dyn File>> {
        self.wrap(private().create_new(true).open(self.beside(NEXT))?)
    }

    fn remove_next(&self) -> io::Result<()> {
        if_found(fs::remove_file(self.beside(NEXT))).map(drop)
    }

    fn promote_next(&self) -> io::Result<()> {
        if exchange(&self.beside(NEXT), &self.path) {
            return Ok(());
        }
        fs::rename(self.beside(NEXT), &self.path)
    }

    fn sync_names(&self) -> io::Result<()> {
        fs::File::open(self.folder())?.sync_all()
    }

    fn open_lock(&self, name: LockName) -> io::Result<Box<dyn Lock>> {
        let suffix = match name {
            LockName::Merge => "-merge.lock",
            LockName::EvenWriter => "-even.lock",
            LockName::OddWriter => "-odd.lock",
            LockName::SecondWriter => "-second.lock",
            LockName::Append => "-append.lock",
        };
        let file = private().create(true).open(self.beside(suffix))?;
        Ok(Box::new(NativeLock(file.into())))
    }

    fn fill_random(&self, bytes: &mut [u8]) -> io::Result<()> {
        getrandom::fill(bytes).map_err(io::Error::other)
    }

    fn cores(&self) -> usize {
        static CORES: LazyLock<usize> =
            LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
        MOST_CORES.min(*CORES)
    }

    fn free_bytes(&self) -> Option<u64> {
        // Some file systems give no sizes at all.
        let disk = rustix::fs::statvfs(self.folder())
            .ok()
            .filter(|it| it.f_blocks > 0)?;
        Some(disk.f_bavail.saturating_mul(disk.f_frsize))
    }
}

impl File for NativeFile {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        let (began, mut done) = (Instant::now(), 0);
        while done < bytes.len() {
            match self.file.read_at(&mut bytes[done..], offset + done as u64) {
                Ok(0) => break,
                Ok(count) => done += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        if done <= 2 * crate::PAGE_SIZE && began.elapsed() > SLOW_READ {
            read_ahead(&self.file, offset);
        }
        Ok(done)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn is_current(&self) -> io::Result<bool> {
        // No other file can be given this inode's number while it is open here.
        Ok(fs::metadata(&self.current)?.ino() == self.inode)
    }

    fn has_name_elsewhere(&self) -> io::Result<bool> {
        let mut own_names = 0;
        for path in [&self.current, &self.next] {
            let found = if_found(fs::metadata(path))?;
            own_names += u64::from(found.is_some_and(|it| it.ino() == self.inode));
        }
        Ok(self.file.metadata()?.nlink() > own_names)
    }
}

impl Lock for NativeLock {
    fn try_lock(&self) -> io::Result<bool> {
        match self.0.try_lock() {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn lock(&self) -> io::Result<()> {
        self.lock_within(LONGEST_WAIT)
    }

    fn unlock(&self) {
        // This fails only for a handle that is not open.
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lock_in(folder: &Path) -> NativeLock {
        NativeLock(
            private()
                .create(true)
                .open(folder.join("lock"))
                .unwrap()
                .into(),
        )
    }

    #[test]
    fn a_lock_is_freed_although_a_forked_child_still_has_its_file() {
        let folder = tempfile::tempdir().unwrap();
        let held = lock_in(folder.path());
        held.lock().unwrap();
        let _inherited = held.0.try_clone().unwrap();
        drop(held);
        assert!(lock_in(folder.path()).try_lock().unwrap());
    }

    #[test]
    fn the_wait_for_a_suspended_holder_ends() {
        let folder = tempfile::tempdir().unwrap();
        let held = lock_in(folder.path());
        held.lock().unwrap();
        let waited = lock_in(folder.path()).lock_within(Duration::from_millis(1));
        assert_eq!(waited.unwrap_err().kind(), ErrorKind::TimedOut);
    }
}
