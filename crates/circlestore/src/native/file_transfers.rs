//! Storing a file from a path, and waiting for one to be fetched.

use std::{
    fs::File,
    io::Write,
    ops::RangeBounds,
    path::Path,
    sync::mpsc::{self, RecvTimeoutError},
    time::{Duration, Instant},
};

use super::Interrupt;
use crate::{Device, Error, FileError, FileFetch, FileReference, Result};

/// A reader has to look for itself, since another process may be the one that fetches.
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

impl Device {
    /// As [`Self::put_file`]. A file that is too large is refused before any of it is read.
    pub fn put_file_from(&self, path: &Path) -> Result<FileReference> {
        let content = Self::open_file_to_put(path)?;
        let size = content.metadata().map_or(0, |it| it.len());
        self.put_file_of_size(content, size)
    }

    /// The first half of [`Self::put_file_from`], for a caller that wants to show how much has been read.
    pub fn open_file_to_put(path: &Path) -> Result<File> {
        let unreadable = |error: std::io::Error| {
            let cause = format!("{}: {error}", path.display());
            FileError::Unreadable(std::io::Error::new(error.kind(), cause))
        };
        let content = File::open(path).map_err(unreadable)?;
        match content.metadata().map_err(unreadable)?.len() <= Self::FILE_BYTES {
            true => Ok(content),
            false => Err(FileError::TooLarge.into()),
        }
    }

    /// Writes a range of a file's bytes to `out`, as they come. It needs no network for those that the device has.
    ///
    /// For the others it syncs, or has the thread or process that is syncing fetch them, and gives up when [`Self::sync`]
    /// would. What has come by then stays on the device, so the next call goes on from there.
    pub fn get_file(
        &self,
        file: &FileReference,
        range: impl RangeBounds<u64>,
        out: impl Write,
        timeout: Option<Duration>,
    ) -> Result<()> {
        self.get_file_until(file, range, out, timeout, &Interrupt::default())
    }

    /// As [`Self::get_file`], and another thread can end it early. If `interrupt` is raised already, it uses no network.
    pub fn get_file_until(
        &self,
        file: &FileReference,
        range: impl RangeBounds<u64>,
        mut out: impl Write,
        timeout: Option<Duration>,
        interrupt: &Interrupt,
    ) -> Result<()> {
        let (mut fetch, began) = (self.fetch_file(file, range)?, Instant::now());
        let mut read = || match read_on(&mut fetch, &mut out)? {
            false if interrupt.is_raised() => Err(Error::SyncTimeout),
            has_read_all => Ok(has_read_all),
        };
        while !read()? {
            let timeout = timeout.map(|it| it.saturating_sub(began.elapsed()));
            self.read_during_a_sync(&mut read, timeout)?;
        }
        Ok(())
    }

    /// The sync is ended as soon as the bytes are here, since it may have much else to do.
    fn read_during_a_sync(
        &self,
        mut read: impl FnMut() -> Result<bool>,
        timeout: Option<Duration>,
    ) -> Result<()> {
        struct EndsTheSync(Interrupt);

        impl Drop for EndsTheSync {
            fn drop(&mut self) {
                self.0.raise();
            }
        }

        let (interrupt, began) = (Interrupt::default(), Instant::now());
        let (report, synced) = mpsc::channel();
        std::thread::scope(|scope| {
            let _ends_the_sync = EndsTheSync(interrupt.clone());
            scope.spawn(move || drop(report.send(self.sync_until(timeout, &interrupt))));
            loop {
                let pause = (began.elapsed() / 50).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
                match (synced.recv_timeout(pause), read()?) {
                    (_, true) | (Err(RecvTimeoutError::Disconnected), _) => return Ok(()),
                    (Ok(outcome), false) => return outcome,
                    (Err(RecvTimeoutError::Timeout), false) => {}
                }
            }
        })
    }
}

/// Reads what has come, and returns whether that was all.
fn read_on(fetch: &mut FileFetch, out: &mut impl Write) -> Result<bool> {
    loop {
        fetch.read(u64::MAX, &mut *out)?;
        if fetch.range().is_empty() || fetch.missing_bytes()? > 0 {
            return Ok(fetch.range().is_empty());
        }
    }
}

/// Leaves at `path` all that `write` gives, or else what was there. A pipe or a terminal gets the bytes as they come.
pub fn write_whole<E: From<Error>>(
    path: &Path,
    write: impl FnOnce(&File) -> Result<(), E>,
) -> Result<(), E> {
    let failed = |source| Error::Io {
        path: path.into(),
        source,
    };
    if path.metadata().is_ok_and(|it| !it.is_file()) {
        return write(&File::options().write(true).open(path).map_err(failed)?);
    }
    // A symbolic link is followed, and not replaced.
    let target = path.canonicalize().or_else(|_| std::path::absolute(path));
    let target = target.map_err(failed)?;
    let folder = target.parent().unwrap_or(&target);
    let draft = tempfile::NamedTempFile::new_in(folder).map_err(failed)?;
    write(draft.as_file())?;
    draft.as_file().sync_all().map_err(failed)?;
    draft.persist(&target).map_err(|it| failed(it.error))?;
    Ok(())
}
