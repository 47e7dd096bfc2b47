//! One connection's view of one database: a file of bytes, with snapshots and transactions.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use crate::{
    Error, PAGE_SIZE, Page, PageFile, Result,
    disk::{Lock, LockName},
    format::frame::{Batch, Durability},
    log::{Reach, Stop},
    page_map::{Location, PageMap, lower_cut},
    versions::{Pages, Preparation, Prepared, Versions},
};

pub struct Database {
    file: PageFile,
    number: u64,
    versions: Versions,
    writer_lock: Box<dyn Lock>,
    append_lock: Box<dyn Lock>,
    /// The commit that this connection's last snapshot or transaction ended with, if it is known.
    seen: Option<u64>,
    /// It holds the writer's lock.
    transaction: Option<Transaction>,
    has_committed: bool,
}

struct Transaction {
    /// What has changed since the last batch was appended.
    batch: Batch,
    pages: Pages,
    /// The full batch before that one, which is not in the file yet either.
    handed_on: Option<HandedOn>,
}

struct HandedOn {
    batch: Batch,
    pages: Arc<Pages>,
    /// There is none after a failure, and the next try makes the records again.
    preparation: Option<Preparation>,
}

impl Database {
    pub fn open(file: PageFile, number: u64) -> Result<Self> {
        Self::open_under(file, number, LockName::writer_of(number))
    }

    pub fn open_under(file: PageFile, number: u64, writer: LockName) -> Result<Self> {
        let versions = file.open_versions()?;
        versions.log.catalog().database(number)?;
        Ok(Self {
            writer_lock: file.disk.open_lock(writer)?,
            append_lock: file.disk.open_lock(LockName::Append)?,
            file,
            number,
            versions,
            seen: None,
            transaction: None,
            has_committed: false,
        })
    }

    /// Takes a snapshot. Returns whether it may differ from what this connection last saw.
    pub fn begin_read(&mut self) -> Result<bool> {
        let seen = self.seen.take();
        let log = &mut self.versions.log;
        // The file that a merge has replaced may be the last to have this database.
        let is_current = log.is_current()?;
        let stop = log.follow(Reach::Settled)?;
        let is_removed = stop != Stop::TakenBack && log.catalog().is_removed(self.number);
        let was_reopened = !is_removed && (!is_current || stop == Stop::TakenBack);
        if was_reopened {
            self.versions = self.file.open_versions()?;
        }
        self.seen = Some(self.map()?.committed_at());
        Ok(was_reopened || self.seen != seen)
    }

    /// Starts a transaction on the snapshot, which must still be the latest.
    pub fn begin_write(&mut self) -> Result<()> {
        if !self.writer_lock.try_lock()? {
            return Err(Error::Busy);
        }
        let transaction = self.start_transaction();
        self.transaction = Some(transaction.inspect_err(|_| self.writer_lock.unlock())?);
        Ok(())
    }

    /// Ends the transaction, which is to be rolled back if this fails.
    pub fn commit(&mut self, durability: Durability) -> Result<()> {
        self.append_handed_on()?;
        let Some(Transaction { batch, pages, .. }) = &self.transaction else {
            return Ok(());
        };
        if !batch.is_first || !pages.is_empty() || batch.cut_at.is_some() {
            self.append_commit(durability)?;
            self.has_committed = true;
            self.seen = Some(self.map()?.committed_at());
        }
        self.transaction = None;
        self.versions.forget_originals();
        self.writer_lock.unlock();
        Ok(())
    }

    /// Gives up the transaction, if there is one. The snapshot stays.
    pub fn roll_back(&mut self) {
        let Some(transaction) = self.transaction.take() else {
            return;
        };
        self.versions.forget_originals();
        drop(transaction.handed_on);
        if !transaction.batch.is_first {
            let _ = self.cut_off_uncommitted();
        }
        self.writer_lock.unlock();
    }

    /// Removes this database's frames that end the log and that no commit has followed. They would be ignored
    /// anyway, but they may be what has filled the disk. The caller holds the writer's lock.
    fn cut_off_uncommitted(&mut self) -> Result<()> {
        self.append_lock.lock()?;
        let log = &mut self.versions.log;
        let mut cut = || {
            let mut stop = log.follow(Reach::Keeping(self.number))?;
            if stop == Stop::BadFrame {
                stop = log.refuse_damage(Reach::Keeping(self.number))?;
            }
            match (stop, log.uncommitted_from(self.number)) {
                (Stop::End | Stop::BadFrame, Some(start)) => log.cut_back(start),
                _ => Ok(()),
            }
        };
        let outcome = cut();
        self.append_lock.unlock();
        outcome
    }

    /// In bytes.
    pub fn size(&self) -> Result<u64> {
        match &self.transaction {
            Some(transaction) => Ok(transaction.batch.size),
            None => Ok(self.map()?.size()),
        }
    }

    /// Reads zeros beyond the end.
    pub fn read(&mut self, mut bytes: &mut [u8], mut offset: u64) -> Result<()> {
        while !bytes.is_empty() {
            let (number, range) = first_piece(offset, bytes.len());
            let piece = bytes.split_off_mut(..range.len()).expect("it fits");
            offset += range.len() as u64;
            match self.transaction.as_ref().and_then(|it| it.page(number)) {
                Some(page) => piece.copy_from_slice(&page[range]),
                None => {
                    let version = self.versions.read_page(number, self.location(number)?)?;
                    piece.copy_from_slice(&version.bytes[range]);
                }
            }
        }
        Ok(())
    }

    pub fn write(&mut self, mut bytes: &[u8], mut offset: u64) -> Result<()> {
        while !bytes.is_empty() {
            let (number, range) = first_piece(offset, bytes.len());
            let mut page = Box::new([0; PAGE_SIZE]);
            if range.len() < PAGE_SIZE {
                self.read(&mut page[..], offset - range.start as u64)?;
            }
            offset += range.len() as u64;
            page[range.clone()].copy_from_slice(bytes.split_off(..range.len()).expect("it fits"));
            let transaction = self.transaction.as_mut().ok_or(Error::Busy)?;
            transaction.pages.insert(number, page);
            transaction.batch.size = transaction.batch.size.max(offset);
            if transaction.pages.len() > self.file.settings.buffered_pages {
                self.hand_on()?;
            }
        }
        Ok(())
    }

    pub fn truncate(&mut self, size: u64) -> Result<()> {
        // What is cut off must not come back if the file grows again, nor outlive a merge.
        let (_, rest) = first_piece(size, PAGE_SIZE);
        if rest.start > 0 {
            self.write(&[0; PAGE_SIZE][rest], size)?;
        }
        self.append_handed_on()?;
        let Transaction { batch, pages, .. } = self.transaction.as_mut().ok_or(Error::Busy)?;
        let cut_at = size.div_ceil(PAGE_SIZE as u64) as u32;
        pages.split_off(&cut_at);
        batch.cut_at = Some(lower_cut(batch.cut_at, cut_at));
        batch.size = size;
        Ok(())
    }

    /// Hears that a page which holds `bytes` is about to change. Returns whether those are the
    /// bytes that [`Self::read_committed`] gives.
    pub fn note_original(&mut self, number: u32, bytes: &Page) -> Result<bool> {
        let location = self.map()?.committed(number);
        let version = self.versions.read_expecting(number, location, bytes)?;
        let is_committed = version.bytes == *bytes;
        if is_committed {
            self.versions.remember_original(location, version);
        }
        Ok(is_committed)
    }

    /// A page as it was when the transaction began.
    pub fn read_committed(&mut self, number: u32) -> Result<Page> {
        Ok(self.versions.read(self.map()?.committed(number))?.bytes)
    }

    fn map(&self) -> Result<&PageMap> {
        self.versions.log.catalog().last_state_of(self.number)
    }

    fn location(&self, page: u32) -> Result<Location> {
        Ok(match &self.transaction {
            // A cut waits for the batch that was handed on, so while there is one, only that can have a cut.
            Some(Transaction {
                batch, handed_on, ..
            }) => (self.map()?).before(handed_on.as_ref().map_or(batch, |it| &it.batch), page),
            None => self.map()?.committed(page),
        })
    }

    fn start_transaction(&mut self) -> Result<Transaction> {
        // A merge needs the writer's lock to replace the file, so it stays current from here on.
        let log = &mut self.versions.log;
        log.catalog().database(self.number)?;
        if !log.is_current()? {
            return Err(Error::Busy);
        }
        let mut stop = log.follow(Reach::Keeping(self.number))?;
        // Their writer no longer holds the lock, so it has died.
        if matches!(stop, Stop::End | Stop::BadFrame) && log.uncommitted_from(self.number).is_some()
        {
            self.cut_off_uncommitted()?;
            let mut versions = self.file.open_versions()?;
            stop = versions.log.follow(Reach::Keeping(self.number))?;
            if versions.log.catalog().database(self.number)?.committed_at()
                != self.map()?.committed_at()
            {
                return Err(Error::Busy);
            }
            self.versions = versions;
        }
        match stop {
            Stop::OutOfReach | Stop::TakenBack => Err(Error::Busy),
            Stop::End | Stop::BadFrame => Ok(Transaction {
                batch: Batch {
                    database: self.number,
                    is_first: true,
                    cut_at: None,
                    size: self.map()?.size(),
                    commit: None,
                },
                pages: BTreeMap::new(),
                handed_on: None,
            }),
        }
    }

    /// Has the records of a full batch made while the transaction goes on.
    fn hand_on(&mut self) -> Result<()> {
        self.append_handed_on()?;
        let transaction = self.transaction.as_mut().ok_or(Error::Busy)?;
        let (batch, pages) = (
            transaction.batch,
            Arc::new(std::mem::take(&mut transaction.pages)),
        );
        transaction.handed_on = Some(HandedOn {
            preparation: Some(self.versions.start_preparing(batch, pages.clone())),
            batch,
            pages,
        });
        transaction.batch.is_first = false;
        transaction.batch.cut_at = None;
        Ok(())
    }

    fn append_handed_on(&mut self) -> Result<()> {
        let Some(handed_on) = self
            .transaction
            .as_mut()
            .and_then(|it| it.handed_on.as_mut())
        else {
            return Ok(());
        };
        let pages = handed_on.pages.clone();
        let prepared = match handed_on.preparation.take() {
            Some(preparation) => preparation.finish()?,
            None => self.versions.prepare(handed_on.batch, &pages)?,
        };
        self.append(prepared, &pages, false)?;
        self.transaction.as_mut().ok_or(Error::Busy)?.handed_on = None;
        Ok(())
    }

    fn append_commit(&mut self, durability: Durability) -> Result<()> {
        let transaction = self.transaction.as_mut().ok_or(Error::Busy)?;
        let batch = Batch {
            commit: Some(durability),
            ..transaction.batch
        };
        let prepared = self.versions.prepare(batch, &transaction.pages)?;
        let pages = std::mem::take(&mut transaction.pages);
        let outcome = self.append(prepared, &pages, true);
        self.transaction.as_mut().ok_or(Error::Busy)?.pages = pages;
        outcome
    }

    /// The lock is not fair. If a large transaction held it while it made its records too, it would seldom be free, and the
    /// other database's commits would wait for the whole transaction.
    fn append(&mut self, prepared: Prepared, pages: &Pages, is_commit: bool) -> Result<()> {
        self.append_lock.lock()?;
        let result = self.append_locked(prepared, pages, is_commit);
        self.append_lock.unlock();
        result
    }

    fn append_locked(&mut self, prepared: Prepared, pages: &Pages, is_commit: bool) -> Result<()> {
        self.file.prepare_to_append(&mut self.versions)?;
        // Only a disk that gave different bytes on two reads can have hidden a commit until now.
        if Some(self.map()?.committed_at()) != self.seen {
            return Err(Error::Damaged {
                offset: self.versions.log.end(),
            });
        }
        self.versions.append(prepared, pages)?;
        let log = &mut self.versions.log;
        // The commit has worked whether or not this does, and the next one tries again.
        if is_commit
            && log.is_map_due(&self.file.settings)
            && let Err(error) = log.save_map(None)
        {
            tracing::warn!(%error, "could not save the page map");
        }
        Ok(())
    }
}

impl Transaction {
    /// The page, if it has changed and is not in the file yet.
    fn page(&self, number: u32) -> Option<&Page> {
        let earlier = || self.handed_on.as_ref()?.pages.get(&number);
        self.pages.get(&number).or_else(earlier).map(|it| &**it)
    }
}

/// Damage above the sync mark passes for a torn write, so a writer leaves no commit there when it closes.
impl Drop for Database {
    fn drop(&mut self) {
        // Closing waits for nobody. Another writer moves the mark when it closes in its turn.
        if self.has_committed && self.append_lock.try_lock().unwrap_or(false) {
            if let Err(error) = self.versions.log.sync_commits() {
                tracing::warn!(%error, "could not sync the last commits");
            }
            self.append_lock.unlock();
        }
    }
}

/// The page in which `length` bytes at `offset` start, and their range within it.
pub fn first_piece(offset: u64, length: usize) -> (u32, Range<usize>) {
    let start = (offset % PAGE_SIZE as u64) as usize;
    let number = (offset / PAGE_SIZE as u64) as u32;
    (number, start..PAGE_SIZE.min(start + length))
}
