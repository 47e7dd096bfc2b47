//! The handle to a page file, from which connections, copies and merges start.

use std::{
    collections::BTreeMap,
    io::{Read, Write},
    sync::Arc,
};

use parking_lot::Mutex;
use rusqlite::Connection;

use crate::{
    Error, Key, Merge, PAGE_SIZE, Result,
    database::Database,
    disk::{Disk, LockName},
    format::frame::{Batch, Change, Durability},
    log::{Log, Reach, Stop, discard_next},
    sqlite,
    versions::Versions,
};

/// The trade between bytes written and time to read. Any settings can open any file.
#[derive(Debug, Clone, Copy)]
pub struct Settings {
    /// The most records that are read to rebuild a page. It is 2 at least.
    pub longest_chain: u8,
    /// The least number of bytes between two saved maps. Opening reads the log since the last one.
    pub map_interval: u64,
    /// How many changed pages a transaction keeps in memory before it appends them.
    pub buffered_pages: usize,
    /// How many pages of each temporary file stay in memory.
    pub temporary_pages: usize,
    /// No merge is due while the log is shorter than this.
    pub least_log: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            longest_chain: 16,
            map_interval: 16 << 20,
            buffered_pages: 256,
            temporary_pages: 512,
            least_log: 1 << 20,
        }
    }
}

/// How large the parts of a page file are, in bytes, for deciding when to merge.
#[derive(Debug, Clone, Copy)]
pub struct Sizes {
    /// What the last merge wrote.
    pub base: u64,
    /// What has been appended since.
    pub log: u64,
    /// The largest database, as a plain file would hold it.
    pub database: u64,
    least_log: u64,
}

/// How often a change of key tries the steps that follow its rename.
const TRIES_TO_FINISH: usize = 3;

/// A database of this many bytes is merged in two or three seconds.
const QUICKLY_MERGED: u64 = 256 << 20;

impl Sizes {
    /// Whether the file takes a fifth more room than a plain one would. A first load does not make it
    /// so: its log is long, but has few old versions to drop.
    pub fn is_merge_due(self) -> bool {
        // The base alone can be that large, if it holds a staging copy too.
        self.log > self.base / 8 && self.base + self.log > self.database * 6 / 5 + self.least_log
    }

    /// Whether a merge should wait no longer, even if the app has to. That of a large database takes
    /// seconds, so it is put off until the file reads slowly.
    pub fn is_merge_overdue(self) -> bool {
        let reads_slowly =
            self.log > self.base * 5 / 2 && self.base + self.log > self.database * 7 / 4;
        self.is_merge_due() && (self.database <= QUICKLY_MERGED || reads_slowly)
    }

    /// About how much a merge would write.
    pub fn next_base(self) -> u64 {
        self.base.max(self.database / 2)
    }
}

/// A file of numbered SQLite databases, which share the pages that they have in common.
///
/// Any number of processes may have it open. A new file has one empty database, number 0.
#[derive(Clone)]
pub struct PageFile {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) key: Key,
    pub(crate) settings: Settings,
    /// Where this handle last read to. New connections start there, and not at the saved map.
    latest: Arc<Mutex<Option<Log>>>,
}

impl PageFile {
    /// Opens the file, and creates it if it is missing or empty.
    pub fn open(disk: impl Disk, key: Key, settings: Settings) -> Result<Self> {
        Self::open_or_import(disk, key, settings, std::io::empty())
    }

    /// The same, where database 0 of a new file gets these bytes of a plain SQLite file. After a
    /// crash or an error, either the file is whole or there is none.
    pub fn open_or_import(
        disk: impl Disk,
        key: Key,
        settings: Settings,
        plain: impl Read,
    ) -> Result<Self> {
        let file = Self {
            disk: Arc::new(disk),
            key,
            settings,
            latest: Arc::default(),
        };
        let merge_lock = file.disk.open_lock(LockName::Merge)?;
        if !file.exists()? {
            merge_lock.lock()?;
            if !file.exists()? {
                file.create(plain)
                    .inspect_err(|_| drop(discard_next(&*file.disk)))?;
            }
            merge_lock.unlock();
        }
        file.with_latest(|_| ())?;
        // A failing disk must still be readable.
        if let Err(error) = file.finish_interrupted_work() {
            tracing::warn!(%error, "could not tidy up after a crash");
        }
        Ok(file)
    }

    /// Writes a database out as a plain SQLite file.
    pub fn export(&self, database: u64, mut plain: impl Write) -> Result<()> {
        let mut versions = self.open_versions()?;
        let map = versions.log.catalog().database(database)?.clone();
        for (location, start) in map.pages().iter().zip((0..).step_by(PAGE_SIZE)) {
            let length = (map.size() - start).min(PAGE_SIZE as u64) as usize;
            plain.write_all(&versions.read(location)?.bytes[..length])?;
        }
        Ok(plain.flush()?)
    }

    /// Reads every page of a database that the others do not share, to find damage.
    pub fn check(&self, database: u64) -> Result<()> {
        let mut versions = self.open_versions()?;
        let catalog = versions.log.catalog().clone();
        for (page, location) in (0..).zip(catalog.database(database)?.pages().iter()) {
            let mut others = catalog.databases().filter(|it| it.0 != database);
            if others.all(|(_, other)| other.committed(page) != location) {
                versions.read(location)?;
            }
        }
        Ok(())
    }

    /// Connects to one of the databases.
    ///
    /// As in SQLite's WAL mode, readers take no lock, and a commit waits for the disk unless
    /// `PRAGMA synchronous` is below `FULL`. Each temporary file has a random key of its own.
    ///
    /// Damage is reported as `SQLITE_CORRUPT`, `SQLITE_IOERR_CORRUPTFS` or `SQLITE_IOERR_DATA`.
    pub fn connect(&self, database: u64) -> Result<Connection> {
        sqlite::connect(self, Database::open(self.clone(), database)?)
    }

    /// The same, for a database that is only ever written inside a write transaction on another. That keeps merges out.
    pub fn connect_as_second(&self, database: u64) -> Result<Connection> {
        let database = Database::open_under(self.clone(), database, LockName::SecondWriter)?;
        sqlite::connect(self, database)
    }

    /// The numbers of the databases, in rising order.
    pub fn databases(&self) -> Result<Vec<u64>> {
        self.with_latest(|log| log.catalog().databases().map(|it| it.0).collect())
    }

    /// Makes database `to` a copy of what `from` has committed, durably. It writes no page.
    pub fn copy(&self, from: u64, to: u64) -> Result<()> {
        self.change_database(to, from, Change::Copy { from, to })
    }

    /// Removes a database. Its pages stay until the next merge. A connection to it either
    /// reads it as it last was, or fails as `SQLITE_IOERR_VNODE`, and cannot write.
    pub fn remove(&self, database: u64) -> Result<()> {
        self.change_database(database, database, Change::Remove(database))
    }

    /// Measures the base and the log.
    pub fn sizes(&self) -> Result<Sizes> {
        self.with_latest(|log| {
            let base = log.catalog().base_size().unwrap_or_default();
            let sizes = log.catalog().databases().map(|it| it.1.size());
            Sizes {
                base,
                log: log.end() - base,
                database: sizes.max().unwrap_or_default(),
                least_log: self.settings.least_log,
            }
        })
    }

    /// How many more bytes the disk has room for, if it can tell.
    pub fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes()
    }

    /// The file's length, with what an open transaction has appended.
    pub fn length(&self) -> Result<u64> {
        Ok(self.disk.open()?.map_or(Ok(0), |file| file.size())?)
    }

    /// Goes on with a merge that was interrupted, or else starts one with this [`Merge::label`].
    pub fn resume_or_start_merge(&self, label: u64) -> Result<Merge> {
        Merge::resume_or_start(self.clone(), label)
    }

    /// Merges from the start, in one call. It fails as [`Error::Busy`] if a write transaction is
    /// open at the end.
    pub fn merge(&self) -> Result<()> {
        Merge::start(self.clone(), &self.key)?.finish()
    }

    /// Changes the key, by merging. After a crash exactly one of the two keys opens the file. After
    /// an error the old one does, unless that is [`Error::KeyChangeUnfinished`].
    ///
    /// Open connections fail from their next transaction.
    pub fn change_key(&mut self, key: Key) -> Result<()> {
        let mut merge = Merge::start(self.clone(), &key)?;
        while !merge.has_switched() {
            merge.advance()?;
        }
        self.key = key;
        self.latest = Arc::default();
        let mut outcome = merge.advance();
        for _ in 1..TRIES_TO_FINISH {
            outcome = outcome.or_else(|_| merge.advance());
        }
        match outcome {
            Err(Error::Io(source)) => Err(Error::KeyChangeUnfinished(source)),
            other => other.map(drop),
        }
    }

    /// Lets go of a file that a merge has replaced.
    pub(crate) fn forget_latest(&self) {
        *self.latest.lock() = None;
    }

    pub(crate) fn open_versions(&self) -> Result<Versions> {
        Versions::new(self.with_latest(Log::fork)?, self.settings)
    }

    /// Brings `versions` to the end of the current file. Returns whether it had to be opened again.
    pub(crate) fn catch_up(&self, versions: &mut Versions) -> Result<bool> {
        let is_stale =
            !versions.log.is_current()? || versions.log.follow(Reach::All)? == Stop::TakenBack;
        if is_stale {
            *versions = self.open_versions()?;
        }
        Ok(is_stale)
    }

    /// Brings `versions` to where the next frame goes. The caller holds the append lock, and a
    /// writer's lock under which it has found the file to be current.
    pub(crate) fn prepare_to_append(&self, versions: &mut Versions) -> Result<()> {
        loop {
            match versions.log.follow(Reach::All)? {
                Stop::End | Stop::OutOfReach => return Ok(()),
                Stop::BadFrame => versions.log.remove_bad_frame()?,
                Stop::TakenBack => *versions = self.open_versions()?,
            }
        }
    }

    fn with_latest<T>(&self, look: impl FnOnce(&Log) -> T) -> Result<T> {
        let mut latest = self.latest.lock();
        let mut kept = latest.take();
        if let Some(log) = &mut kept {
            // Starting from the saved map is quicker than following a long way.
            let is_near = log.is_current()? && log.unread_bytes()? <= self.settings.map_interval;
            if !is_near || !matches!(log.follow(Reach::Settled)?, Stop::End | Stop::OutOfReach) {
                kept = None;
            }
        }
        let log = kept.map_or_else(|| Log::open(&self.disk, &self.key), Ok)?;
        Ok(look(latest.insert(log)))
    }

    fn finish_interrupted_work(&self) -> Result<()> {
        // A change of key may have been killed just after its rename. The caller now forgets the old
        // key, so a power cut must not bring the old file back.
        self.disk.sync_names()?;
        let append_lock = self.disk.open_lock(LockName::Append)?;
        if append_lock.try_lock()? {
            self.with_latest(Log::complete_mark)??;
        }
        drop(append_lock);
        let merge_lock = self.disk.open_lock(LockName::Merge)?;
        if merge_lock.try_lock()? && Log::open_next(&self.disk, &self.key)?.is_none() {
            discard_next(&*self.disk)?;
        }
        Ok(())
    }

    fn exists(&self) -> Result<bool> {
        let size = self.disk.open()?.map(|file| file.size()).transpose()?;
        Ok(size.is_some_and(|size| size > 0))
    }

    fn create(&self, mut plain: impl Read) -> Result<()> {
        let log = Log::create_next(self.disk.clone(), &self.key)?;
        let (mut versions, mut size) = (Versions::new(log, self.settings)?, 0);
        let piece = self.settings.buffered_pages.max(1) * PAGE_SIZE;
        loop {
            let (mut bytes, mut pages) = (Vec::new(), BTreeMap::new());
            plain.by_ref().take(piece as u64).read_to_end(&mut bytes)?;
            for bytes in bytes.chunks(PAGE_SIZE) {
                let mut page = Box::new([0; PAGE_SIZE]);
                page[..bytes.len()].copy_from_slice(bytes);
                pages.insert((size / PAGE_SIZE as u64) as u32, page);
                size += bytes.len() as u64;
            }
            let batch = Batch {
                database: 0,
                is_first: true,
                cut_at: None,
                size,
                commit: Some(Durability::Recomputable),
            };
            versions.append_to_base(batch, &pages)?;
            if bytes.len() < piece {
                return versions.log.promote();
            }
        }
    }

    fn change_database(&self, changed: u64, needed: u64, change: Change) -> Result<()> {
        let mut versions = self.open_versions()?;
        let writer_lock = self.disk.open_lock(LockName::writer_of(changed))?;
        if !writer_lock.try_lock()? {
            return Err(Error::Busy);
        }
        self.catch_up(&mut versions)?;
        let append_lock = self.disk.open_lock(LockName::Append)?;
        append_lock.lock()?;
        self.prepare_to_append(&mut versions)?;
        versions.log.catalog().database(needed)?;
        versions.log.append(change, &[]).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_merge_of_a_large_database_is_due_long_before_it_is_overdue() {
        let need = |log: u64| {
            let sizes = Sizes {
                base: 400 << 20,
                log: log << 20,
                database: 800 << 20,
                least_log: 1 << 20,
            };
            (sizes.is_merge_due(), sizes.is_merge_overdue())
        };
        assert_eq!(
            [500, 600, 1100].map(need),
            [(false, false), (true, false), (true, true)]
        );
    }
}
