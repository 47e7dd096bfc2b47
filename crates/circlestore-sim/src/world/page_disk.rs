//! The disk under an encrypted device's page file. It fails when the device's
//! [`Disk`](super::disk::Disk) says so, and a power cut tears and reorders its writes.

use std::{io, sync::Arc};

use circlestore_pages::{
    Settings,
    disk::{Disk, File, Lock, LockName, SimulatedDisk},
};
use parking_lot::Mutex;
use sqlite_plugin::vars::SQLITE_FULL;

use super::disk::Platter;

/// So small that a simulated device saves maps, spills and merges as a large one does.
pub const SETTINGS: Settings = Settings {
    longest_chain: 16,
    map_interval: 8 << 10,
    buffered_pages: 8,
    temporary_pages: 4,
    least_log: 16 << 10,
};

#[derive(Clone)]
pub struct PageDisk {
    platter: Arc<Mutex<Platter>>,
    files: SimulatedDisk,
}

struct PageDiskFile {
    disk: PageDisk,
    file: Box<dyn File>,
    /// Whether it was opened as what an earlier merge has left.
    was_left: bool,
}

impl PageDisk {
    pub(super) fn new(platter: Arc<Mutex<Platter>>, files: SimulatedDisk) -> Self {
        Self { platter, files }
    }

    fn operate(&self, needs_room: bool) -> io::Result<()> {
        let outcome = self.platter.lock().operate(needs_room);
        outcome.map_err(|code| match code {
            SQLITE_FULL => io::ErrorKind::StorageFull.into(),
            _ => io::ErrorKind::BrokenPipe.into(),
        })
    }

    fn wrap(&self, file: Box<dyn File>, was_left: bool) -> Box<dyn File> {
        let disk = self.clone();
        Box::new(PageDiskFile {
            disk,
            file,
            was_left,
        })
    }

    fn report(&self, news: &'static str) {
        self.platter.lock().news.push(news);
    }
}

impl Disk for PageDisk {
    fn open(&self) -> io::Result<Option<Box<dyn File>>> {
        Ok(self.files.open()?.map(|file| self.wrap(file, false)))
    }

    fn open_next(&self) -> io::Result<Option<Box<dyn File>>> {
        Ok(self.files.open_next()?.map(|file| self.wrap(file, true)))
    }

    fn create_next(&self) -> io::Result<Box<dyn File>> {
        self.operate(true)?;
        Ok(self.wrap(self.files.create_next()?, false))
    }

    fn remove_next(&self) -> io::Result<()> {
        self.operate(false)?;
        self.files.remove_next()
    }

    fn promote_next(&self) -> io::Result<()> {
        self.operate(false)?;
        self.report("merge: switched in");
        self.files.promote_next()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.operate(false)?;
        self.files.sync_names()
    }

    fn create_temporary(&self) -> io::Result<Box<dyn File>> {
        self.operate(true)?;
        self.report("temporary file on an encrypted disk");
        Ok(self.wrap(self.files.create_temporary()?, false))
    }

    fn open_lock(&self, name: LockName) -> io::Result<Box<dyn Lock>> {
        self.files.open_lock(name)
    }

    fn fill_random(&self, bytes: &mut [u8]) -> io::Result<()> {
        self.files.fill_random(bytes)
    }
}

impl File for PageDiskFile {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        self.file.read_at(bytes, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let is_append = offset + bytes.len() as u64 > self.size()?;
        self.disk.operate(is_append)?;
        // Nothing else overwrites what follows the three blocks of the header.
        if !is_append && offset >= 3 * 4096 {
            self.disk.report("page file: a damaged block is rebuilt");
        }
        self.file.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.disk.operate(false)?;
        if self.was_left {
            self.disk.report("merge: resumed");
        }
        self.file.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.operate(false)?;
        self.file.sync()
    }

    fn is_current(&self) -> io::Result<bool> {
        self.file.is_current()
    }
}
