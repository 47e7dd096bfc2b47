//! A disk in memory, under the real SQLite. It knows which writes were synced, and can fail at any
//! one of them. A device with a key has a [page file](super::page_disk) on it instead.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    sync::{Arc, Once, OnceLock},
};

use circlestore::{
    AppendOnlyFiles, DatabaseFiles, FileCopy, database_name, database_number,
    encryption::EncryptedFiles,
};
use circlestore_pages::{RecoveredPage, disk::SimulatedDisk, recover_pages};
use fastrand::Rng;
use parking_lot::Mutex;
use rusqlite::{Connection, OpenFlags};
use sqlite_plugin::{
    flags::{AccessFlags, LockLevel, OpenOpts},
    vars::{SQLITE_CANTOPEN, SQLITE_FULL, SQLITE_IOCAP_POWERSAFE_OVERWRITE, SQLITE_IOERR},
    vfs::{RegisterOpts, Vfs, VfsHandle, VfsResult, register_static},
};

use super::page_disk::{PageDisk, SETTINGS};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskFailure {
    /// The process dies. All that it wrote reaches the disk.
    Kill,
    /// Each file loses some of its latest writes, back to its last sync at most. A page file
    /// loses or garbles any of their sectors.
    PowerLoss,
    /// One write fails, and the process lives.
    Full,
    /// One sync, truncation or removal fails, and the process lives.
    Refusal,
}

impl DiskFailure {
    pub fn ends_the_process(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss)
    }
}

/// What a file was before one write.
#[derive(Clone)]
struct FileUndo {
    length: usize,
    offset: usize,
    bytes: Vec<u8>,
}

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    unsynced: Vec<FileUndo>,
}

impl File {
    fn remember(&mut self, offset: usize, end: usize) {
        let bytes = self
            .bytes
            .get(offset..end.min(self.bytes.len()))
            .unwrap_or_default()
            .to_vec();
        self.unsynced.push(FileUndo {
            length: self.bytes.len(),
            offset,
            bytes,
        });
    }

    fn lose_after(&mut self, kept: usize) {
        for FileUndo {
            length,
            offset,
            bytes,
        } in self.unsynced.drain(..).skip(kept).rev()
        {
            self.bytes.resize(length, 0);
            self.bytes
                .iter_mut()
                .skip(offset)
                .zip(bytes)
                .for_each(|(byte, old)| *byte = old);
        }
    }
}

/// A staging copy is written in pieces of this size, so that a failure can strike in the middle.
const PIECE_BYTES: usize = 48 << 10;

/// A copy of a disk's files.
#[derive(Default)]
pub struct Image {
    files: BTreeMap<String, File>,
    /// In place of those, a page file, and what the platform's keystore has for it.
    encrypted: Option<(SimulatedDisk, [u8; 32])>,
}

/// All that can be read from an [`Image`].
pub struct Contents(Vec<Vec<u8>>);

impl Contents {
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.0.iter().map(Vec::as_slice)
    }

    pub fn contains(&self, bytes: &[u8]) -> bool {
        let finder = memchr::memmem::Finder::new(bytes);
        self.pieces().any(|piece| finder.find(piece).is_some())
    }
}

impl Clone for Image {
    fn clone(&self) -> Self {
        let encrypted = self.encrypted.as_ref();
        Self {
            files: self.files.clone(),
            encrypted: encrypted.map(|(disk, key)| (disk.duplicate(), *key)),
        }
    }
}

impl Image {
    pub fn blank(key: Option<[u8; 32]>) -> Self {
        let disk = |key: [u8; 32]| SimulatedDisk::new(key.into_iter().map(u64::from).sum());
        Self {
            files: BTreeMap::new(),
            encrypted: key.map(|key| (disk(key), key)),
        }
    }

    /// The databases of a real folder, or its page file if there is a key.
    #[cfg(test)]
    pub fn of_folder(folder: &std::path::Path, key: Option<[u8; 32]>, seed: u64) -> Self {
        let read = |name: &str| std::fs::read(folder.join(name)).ok();
        let file = |name: String| {
            let (bytes, unsynced) = (read(&name)?, Vec::new());
            Some((name, File { bytes, unsynced }))
        };
        let pages = read("circlestore.db.pages").map(|bytes| SimulatedDisk::holding(seed, bytes));
        Self {
            files: (0..2).map(database_name).filter_map(file).collect(),
            encrypted: pages.zip(key),
        }
    }

    pub fn is_encrypted(&self) -> bool {
        self.encrypted.is_some()
    }

    /// The same files, where the keystore has another key.
    pub fn with_key(mut self, other: [u8; 32]) -> Self {
        self.encrypted.iter_mut().for_each(|(_, key)| *key = other);
        self
    }

    /// The database in use under another key, or under none, as `Device::change_key` leaves it.
    pub fn change_key(self, new: Option<[u8; 32]>) -> circlestore::Result<Self> {
        let disk = Disk::holding(self);
        let (number, connection) = circlestore::open_database(&disk)?;
        for other in disk.numbers()?.into_iter().filter(|it| *it != number) {
            disk.remove(other)?;
        }
        let mut plain = Vec::new();
        match (disk.encrypted()?, new) {
            (Some(_), Some(new)) => {
                let image = disk.halt();
                let (pages, old) = image.encrypted.as_ref().expect("it has a key");
                EncryptedFiles::open(pages.clone(), "".as_ref(), &(*old).into(), SETTINGS)?
                    .change_key(&new.into())?;
                return Ok(image.with_key(new));
            }
            (Some(files), None) => files.export(number, &mut plain)?,
            (None, _) => {
                disk.with_files(|| connection.execute_batch("PRAGMA journal_mode = DELETE"))?;
                let file = disk.halt().files.remove(&database_name(number));
                plain = file.unwrap_or_default().bytes;
            }
        }
        let mut image = Self::blank(new);
        if let Some((pages, key)) = &image.encrypted {
            EncryptedFiles::import(
                pages.clone(),
                "".as_ref(),
                &(*key).into(),
                SETTINGS,
                &plain[..],
            )?;
        } else {
            image.files.entry(database_name(0)).or_default().bytes = plain;
        }
        Ok(image)
    }

    /// The numbers of its plain databases, lowest first.
    fn numbers(&self) -> Vec<u64> {
        let mut numbers: Vec<_> = self
            .files
            .keys()
            .filter_map(|it| database_number(it))
            .collect();
        numbers.sort_unstable();
        numbers
    }

    /// Overwrites one page of the staging copy. Without a key nothing guards a page's contents, so
    /// it takes one that has a b-tree's header. In a page file it takes one that only the copy has.
    pub fn damage_staging_copy(&mut self, rng: &mut Rng) {
        // A database that has been replaced may still be there, below the one in use.
        let in_use = circlestore::open_database(&Disk::holding(self.clone()));
        let copy = in_use.expect("the database in use opens").0 + 1;
        if let Some((disk, key)) = &self.encrypted {
            let mut pages = recover_pages(disk.current_bytes(), &(*key).into()).unwrap_or_default();
            pages.retain(|page| page.database == copy);
            if let Some(page) = rng.choice(pages) {
                disk.damage(page.record);
                disk.damage_tail_parity();
            }
            return;
        }
        let Some(file) = self.files.get_mut(&database_name(copy)) else {
            return;
        };
        let pages = file.bytes.chunks_exact_mut(1024);
        let mut pages: Vec<_> = pages.filter(|it| [2, 5, 10, 13].contains(&it[0])).collect();
        if !pages.is_empty() {
            let index = rng.usize(..pages.len());
            pages[index].fill(0xee);
        }
    }

    /// The bytes as they are. Those of every page file that there has ever been are among them.
    pub fn raw_contents(&self) -> Contents {
        Contents(match &self.encrypted {
            Some((disk, _)) => disk.all_bytes(),
            None => self.files.values().map(|it| it.bytes.clone()).collect(),
        })
    }

    /// What someone who also has the key can read, with every old version of a page.
    pub fn contents(&self) -> Contents {
        let (raw, Some((_, key))) = (self.raw_contents(), &self.encrypted) else {
            return self.raw_contents();
        };
        let recover = |file| recover_pages(file, &(*key).into()).unwrap_or_default();
        let pages = raw.0.into_iter().flat_map(recover);
        Contents(
            pages
                .map(|RecoveredPage { bytes, .. }| bytes.into())
                .collect(),
        )
    }

    #[cfg(test)]
    pub fn contains(&self, bytes: &[u8]) -> bool {
        self.contents().contains(bytes)
    }

    pub fn lose_power(&mut self, rng: &mut Rng) {
        if rng.bool() {
            return self.lose_all_unsynced();
        }
        self.encrypted
            .iter()
            .for_each(|(disk, _)| disk.lose_power());
        self.files
            .values_mut()
            .for_each(|file| file.lose_after(rng.usize(..=file.unsynced.len())));
    }

    pub fn lose_all_unsynced(&mut self) {
        self.encrypted
            .iter()
            .for_each(|(disk, _)| disk.lose_all_unsynced());
        self.files.values_mut().for_each(|file| file.lose_after(0));
    }
}

#[derive(Default)]
pub(super) struct Platter {
    image: Image,
    /// The failure to come, and how many more operations succeed before it.
    fuse: Option<(DiskFailure, u32)>,
    failure: Option<DiskFailure>,
    /// It has room for commits, but never for a second database.
    is_cramped: bool,
    /// What has happened to its page file, for the diary.
    pub news: Vec<&'static str>,
}

impl Platter {
    pub fn operate(&mut self, is_write: bool) -> VfsResult<()> {
        match &mut self.fuse {
            Some((DiskFailure::Full, _)) if !is_write => {}
            Some((DiskFailure::Refusal, _)) if is_write => {}
            Some((DiskFailure::Refusal, 0)) => {
                (self.failure, self.fuse) = (Some(DiskFailure::Refusal), None);
                return Err(SQLITE_IOERR);
            }
            Some((failure, 0)) => (self.failure, self.fuse) = (Some(*failure), None),
            Some((_, left)) => *left -= 1,
            None => {}
        }
        match self.failure {
            Some(DiskFailure::Full) if is_write => Err(SQLITE_FULL),
            Some(DiskFailure::Kill | DiskFailure::PowerLoss) => Err(SQLITE_IOERR),
            _ => Ok(()),
        }
    }
}

/// Serves one connection to each database, so it needs no locks.
#[derive(Clone)]
pub struct Disk(Arc<Mutex<Platter>>, Arc<OnceLock<EncryptedFiles>>);

thread_local! {
    /// The disk whose connection is being opened. SQLite opens all of a connection's named files by
    /// then.
    static OPENING: RefCell<Option<Disk>> = const { RefCell::new(None) };
}

impl Disk {
    pub fn holding(image: Image) -> Self {
        let platter = Platter {
            image,
            ..Platter::default()
        };
        Self(Arc::new(Mutex::new(platter)), Arc::default())
    }

    /// A connection to the database that is in use.
    pub fn connect(&self) -> circlestore::Result<Connection> {
        Ok(circlestore::open_database(self)?.1)
    }

    pub fn storage(&self) -> circlestore::Storage {
        Arc::new(self.clone()).into()
    }

    #[cfg(test)]
    pub fn cramp(&self) {
        self.0.lock().is_cramped = true;
    }

    pub fn is_cramped(&self) -> bool {
        self.0.lock().is_cramped
    }

    pub fn has_staging_copy(&self) -> bool {
        self.numbers().is_ok_and(|numbers| numbers.len() > 1)
    }

    pub fn has_failed(&self) -> bool {
        self.0.lock().failure.is_some()
    }

    pub fn take_news(&self) -> Vec<&'static str> {
        std::mem::take(&mut self.0.lock().news)
    }

    /// Opens the page file the first time.
    fn encrypted(&self) -> circlestore::Result<Option<&EncryptedFiles>> {
        let encrypted = self.0.lock().image.encrypted.clone();
        if let Some((pages, key)) = encrypted.filter(|_| self.1.get().is_none()) {
            let disk = PageDisk::new(self.0.clone(), pages);
            let files = EncryptedFiles::open(disk, "pages".as_ref(), &key.into(), SETTINGS)?;
            self.1.get_or_init(|| files);
            self.take_news();
        }
        Ok(self.1.get())
    }

    fn connect_to(&self, number: u64) -> circlestore::Result<Connection> {
        self.with_files(|| {
            let connection = Self::open_unread(number)?;
            circlestore::prepare_new_database(&connection)?;
            connection.execute_batch(
                "PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 300; SELECT 1 FROM sqlite_schema",
            )?;
            Ok(connection)
        })
    }

    /// Lets SQLite open and delete this disk's files.
    fn with_files<T>(&self, work: impl FnOnce() -> T) -> T {
        OPENING.set(Some(self.clone()));
        let outcome = work();
        OPENING.set(None);
        outcome
    }

    /// A database of [`Self::with_files`], of which nothing has been read yet.
    fn open_unread(number: u64) -> rusqlite::Result<Connection> {
        static REGISTER: Once = Once::new();
        REGISTER.call_once(|| {
            register_static(
                c"simulated".into(),
                Simulated,
                RegisterOpts {
                    make_default: false,
                },
            )
            .expect("SQLite takes the file system");
        });
        let connection = Connection::open_with_flags_and_vfs(
            database_name(number),
            OpenFlags::default(),
            "simulated",
        )?;
        connection.execute_batch(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA page_size = 1024; PRAGMA temp_store = MEMORY",
        )?;
        Ok(connection)
    }

    pub fn image(&self) -> Image {
        self.0.lock().image.clone()
    }

    /// Sets or clears a failure that strikes after so many more writes and syncs.
    pub fn set_fuse(&self, fuse: Option<(DiskFailure, u32)>) {
        self.0.lock().fuse = fuse;
    }

    #[cfg(test)]
    pub fn has_fuse(&self) -> bool {
        self.0.lock().fuse.is_some()
    }

    /// The failure that has struck, if any. A full disk has room again afterwards.
    pub fn take_failure(&self) -> Option<DiskFailure> {
        let mut platter = self.0.lock();
        platter
            .failure
            .take_if(|failure| !failure.ends_the_process())
            .or(platter.failure)
    }

    /// Takes the files away, and lets nothing more be written, not even by closing the connection.
    pub fn halt(&self) -> Image {
        let mut platter = self.0.lock();
        platter.failure = Some(DiskFailure::Kill);
        let image = std::mem::take(&mut platter.image);
        // The dead process still holds the locks of the original.
        if image.is_encrypted() {
            image.clone()
        } else {
            image
        }
    }

    fn opening() -> VfsResult<Self> {
        OPENING.with_borrow(Clone::clone).ok_or(SQLITE_CANTOPEN)
    }
}

impl DatabaseFiles for Disk {
    fn numbers(&self) -> circlestore::Result<Vec<u64>> {
        match self.encrypted()? {
            Some(files) => files.numbers(),
            None => Ok(self.0.lock().image.numbers()),
        }
    }

    fn open(&self, number: u64) -> circlestore::Result<Option<Connection>> {
        if let Some(files) = self.encrypted()? {
            return files.open(number);
        }
        let numbers = self.numbers()?;
        let may_open = numbers.contains(&number) || (numbers.is_empty() && number == 0);
        may_open.then(|| self.connect_to(number)).transpose()
    }

    fn open_old_copy(&self, number: u64) -> circlestore::Result<Option<Connection>> {
        match self.encrypted()? {
            Some(files) => files.open_old_copy(number),
            None => self.open(number),
        }
    }

    fn start_copy(
        &self,
        original: &Connection,
        number: u64,
    ) -> circlestore::Result<Box<dyn FileCopy>> {
        match self.encrypted()? {
            Some(_) if self.is_cramped() => return Err(failure(SQLITE_FULL)),
            Some(files) => return files.start_copy(original, number),
            None => {}
        }
        original.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        let (files, path) = (&mut self.0.lock().image.files, database_name(number + 1));
        let bytes = files
            .get(&database_name(number))
            .cloned()
            .unwrap_or_default()
            .bytes;
        files.insert(path.clone(), File::default());
        Ok(Box::new(DiskCopy {
            to: Handle {
                disk: self.clone(),
                path,
            },
            bytes,
            copied: 0,
        }))
    }

    fn remove(&self, number: u64) -> circlestore::Result<()> {
        if let Some(files) = self.encrypted()? {
            return files.remove(number);
        }
        let (mut platter, name) = (self.0.lock(), database_name(number));
        platter.operate(false).map_err(failure)?;
        platter.image.files.remove(&format!("{name}-wal"));
        platter.image.files.remove(&name);
        Ok(())
    }

    fn finds_all_damage(&self) -> bool {
        self.append_only().is_some()
    }

    fn check_copy(&self, number: u64) -> circlestore::Result<()> {
        self.encrypted()?
            .map_or(Ok(()), |files| files.check_copy(number))
    }

    fn may_use_temporary_files(&self) -> bool {
        self.1
            .get()
            .is_some_and(DatabaseFiles::may_use_temporary_files)
    }

    fn append_only(&self) -> Option<&dyn AppendOnlyFiles> {
        self.1.get()?.append_only()
    }

    /// These databases are so small that every load would otherwise count as small beside them.
    fn is_copy_free(&self) -> bool {
        true
    }
}

struct DiskCopy {
    to: Handle,
    bytes: Vec<u8>,
    copied: usize,
}

impl FileCopy for DiskCopy {
    fn advance(&mut self) -> circlestore::Result<bool> {
        if self.to.disk.is_cramped() {
            return Err(failure(SQLITE_FULL));
        }
        let piece = &self.bytes[self.copied..self.bytes.len().min(self.copied + PIECE_BYTES)];
        self.copied += Simulated
            .write(&mut self.to, self.copied, piece)
            .map_err(failure)?;
        let is_whole = self.copied == self.bytes.len();
        if is_whole {
            Simulated.sync(&mut self.to).map_err(failure)?;
        }
        Ok(is_whole)
    }
}

fn failure(code: i32) -> circlestore::Error {
    rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(code), None).into()
}

struct Simulated;

struct Handle {
    disk: Disk,
    path: String,
}

impl Handle {
    fn look<T>(&self, look: impl FnOnce(&[u8]) -> T) -> VfsResult<T> {
        self.disk
            .0
            .lock()
            .image
            .files
            .get(&self.path)
            .map(|file| look(&file.bytes))
            .ok_or(SQLITE_IOERR)
    }

    fn change(&self, is_write: bool, change: impl FnOnce(&mut File)) -> VfsResult<()> {
        let mut platter = self.disk.0.lock();
        platter.operate(is_write)?;
        platter
            .image
            .files
            .get_mut(&self.path)
            .map(change)
            .ok_or(SQLITE_IOERR)
    }
}

impl VfsHandle for Handle {
    fn readonly(&self) -> bool {
        false
    }

    fn in_memory(&self) -> bool {
        false
    }
}

impl Vfs for Simulated {
    type Handle = Handle;

    fn open(&self, path: Option<&str>, _: OpenOpts) -> VfsResult<Handle> {
        let handle = Handle {
            disk: Disk::opening()?,
            path: path.ok_or(SQLITE_CANTOPEN)?.to_owned(),
        };
        handle
            .disk
            .0
            .lock()
            .image
            .files
            .entry(handle.path.clone())
            .or_default();
        Ok(handle)
    }

    fn delete(&self, path: &str) -> VfsResult<()> {
        Disk::opening()?.0.lock().image.files.remove(path);
        Ok(())
    }

    fn access(&self, path: &str, _: AccessFlags) -> VfsResult<bool> {
        Ok(Disk::opening()?.0.lock().image.files.contains_key(path))
    }

    fn file_size(&self, handle: &mut Handle) -> VfsResult<usize> {
        handle.look(<[u8]>::len)
    }

    fn truncate(&self, handle: &mut Handle, size: usize) -> VfsResult<()> {
        handle.change(false, |file| {
            file.remember(size, usize::MAX);
            file.bytes.resize(size, 0);
        })
    }

    fn write(&self, handle: &mut Handle, offset: usize, data: &[u8]) -> VfsResult<usize> {
        let end = offset + data.len();
        let written = handle.change(true, |file| {
            file.remember(offset, end);
            file.bytes.resize(file.bytes.len().max(end), 0);
            file.bytes[offset..end].copy_from_slice(data);
        });
        written.map(|()| data.len())
    }

    fn read(&self, handle: &mut Handle, offset: usize, data: &mut [u8]) -> VfsResult<usize> {
        handle.look(|bytes| {
            let rest = bytes.get(offset..).unwrap_or_default();
            let length = rest.len().min(data.len());
            data[..length].copy_from_slice(&rest[..length]);
            length
        })
    }

    fn sync(&self, handle: &mut Handle) -> VfsResult<()> {
        handle.change(false, |file| file.unsynced.clear())
    }

    fn device_characteristics(&self, _: &mut Handle) -> VfsResult<i32> {
        Ok(SQLITE_IOCAP_POWERSAFE_OVERWRITE)
    }

    fn lock(&self, _: &mut Handle, _: LockLevel) -> VfsResult<()> {
        Ok(())
    }

    fn unlock(&self, _: &mut Handle, _: LockLevel) -> VfsResult<()> {
        Ok(())
    }

    fn check_reserved_lock(&self, _: &mut Handle) -> VfsResult<bool> {
        Ok(false)
    }

    fn close(&self, _: Handle) -> VfsResult<()> {
        Ok(())
    }
}
