//! What a file's frames add up to: where the newest version of each page of each database is.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Error, PAGE_SIZE, Result,
    format::{
        cipher::RunSalt,
        frame::{Batch, Change, Frame},
    },
    locations::Locations,
};

/// Where a sealed record is: its offset and its size. It identifies a version of a page.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location(u64);

impl Location {
    /// A page of zeros, which needs no record.
    pub const ZEROS: Self = Self(0);

    pub fn new(offset: u64, size: u16) -> Self {
        Self(offset << 16 | u64::from(size))
    }

    pub fn offset(self) -> u64 {
        self.0 >> 16
    }

    pub fn size(self) -> usize {
        usize::from(self.0 as u16)
    }
}

/// Every database of a file, and the salts with which to open their records.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Catalog {
    databases: BTreeMap<u64, PageMap>,
    /// The offset from which each salt was used, in rising order. A record is opened with the salt
    /// that the chain of frames vouches for, so one from another history cannot stand in for it.
    salts: Vec<(u64, RunSalt)>,
    /// Where the base ends. A file that a merge has not finished has none.
    base_size: Option<u64>,
    /// Where the last block that has parity ends.
    parity_end: u64,
    /// The database that was removed last. Those who have it open go on seeing it, as they would a
    /// deleted file.
    #[serde(skip)]
    removed: Option<(u64, PageMap)>,
}

/// How far a merge has come. It is saved in the file that the merge is writing.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergeProgress {
    pub label: u64,
    /// How far the source had been read, and the salt of its last frame. Together they identify the
    /// history to which the locations below belong.
    pub source: (u64, RunSalt),
    pub copied: Copied,
}

/// For each database that a merge has written, the version in the source that each of its pages is
/// a copy of. A page without one must be copied.
pub type Copied = BTreeMap<u64, Vec<Option<Location>>>;

/// One database.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PageMap {
    pages: Locations,
    size: u64,
    /// Where the frame of its latest commit starts.
    committed_at: u64,
    uncommitted: Uncommitted,
}

/// The batches of a transaction that is under way, or was given up.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Uncommitted {
    pages: BTreeMap<u32, Location>,
    cut_at: Option<u32>,
}

impl Catalog {
    pub fn database(&self, number: u64) -> Result<&PageMap> {
        self.databases.get(&number).ok_or(Error::NoDatabase(number))
    }

    /// As [`Self::database`], or else as it was when it was removed.
    pub fn last_state_of(&self, number: u64) -> Result<&PageMap> {
        let removed = self.removed.as_ref().filter(|it| it.0 == number);
        self.database(number)
            .or_else(|error| removed.map(|it| &it.1).ok_or(error))
    }

    pub fn is_removed(&self, number: u64) -> bool {
        self.database(number).is_err() && self.last_state_of(number).is_ok()
    }

    pub fn databases(&self) -> impl Iterator<Item = (u64, &PageMap)> {
        self.databases.iter().map(|(number, map)| (*number, map))
    }

    /// One that is enough to open records.
    pub fn only_salts(&self) -> Self {
        Self {
            salts: self.salts.clone(),
            ..Self::default()
        }
    }

    pub fn salt_at(&self, offset: u64) -> Option<&RunSalt> {
        let later = self.salts.partition_point(|(start, _)| *start <= offset);
        Some(&self.salts[later.checked_sub(1)?].1)
    }

    pub fn base_size(&self) -> Option<u64> {
        self.base_size
    }

    pub fn parity_end(&self) -> u64 {
        self.parity_end
    }

    /// The first map of a finished file is where its base ends.
    pub fn note_saved_map(&mut self, offset: u64) {
        self.base_size.get_or_insert(offset);
    }

    /// Takes in the file's next frame.
    pub fn apply(&mut self, frame: &Frame) {
        if self.salt_at(frame.offset) != Some(&frame.prefix.salt) {
            self.salts.push((frame.offset, frame.prefix.salt));
        }
        match &frame.summary.change {
            Change::Pages(batch, _) => {
                let map = self.databases.entry(batch.database).or_default();
                map.apply(batch, frame);
            }
            Change::Copy { from, to } => {
                let mut copy = self.databases.get(from).cloned().unwrap_or_default();
                copy.committed_at = frame.offset;
                copy.uncommitted = Uncommitted::default();
                self.databases.insert(*to, copy);
            }
            Change::Remove(number) => self.removed = self.databases.remove_entry(number),
            Change::SavedMap(_, None) => self.note_saved_map(frame.offset),
            Change::SavedMap(_, Some(_)) => {}
            Change::Parity(parity) => self.parity_end = parity.end(),
        }
    }
}

impl PageMap {
    /// In bytes.
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn committed_at(&self) -> u64 {
        self.committed_at
    }

    pub fn pages(&self) -> &Locations {
        &self.pages
    }

    pub fn committed(&self, page: u32) -> Location {
        self.pages.get(page as usize)
    }

    /// The page as the transaction that is under way sees it.
    pub fn uncommitted(&self, page: u32) -> Location {
        match self.uncommitted.pages.get(&page) {
            Some(location) => *location,
            None if is_cut(page, self.uncommitted.cut_at) => Location::ZEROS,
            None => self.committed(page),
        }
    }

    /// The version that a page has just before `batch` writes it.
    pub fn before(&self, batch: &Batch, page: u32) -> Location {
        if is_cut(page, batch.cut_at) {
            Location::ZEROS
        } else if batch.is_first {
            self.committed(page)
        } else {
            self.uncommitted(page)
        }
    }

    fn apply(&mut self, batch: &Batch, frame: &Frame) {
        if batch.is_first {
            self.uncommitted = Uncommitted::default();
        }
        if let Some(cut_at) = batch.cut_at {
            self.uncommitted.pages.split_off(&cut_at);
            self.uncommitted.cut_at = Some(lower_cut(self.uncommitted.cut_at, cut_at));
        }
        self.uncommitted.pages.extend(frame.records());
        if batch.commit.is_none() {
            return;
        }
        let Uncommitted { pages, cut_at } = std::mem::take(&mut self.uncommitted);
        if let Some(cut_at) = cut_at {
            self.pages.resize(self.pages.count().min(cut_at as usize));
        }
        let count = batch.size.div_ceil(PAGE_SIZE as u64) as usize;
        self.pages.resize(count);
        for (page, location) in pages {
            self.pages.set(page as usize, location);
        }
        self.size = batch.size;
        self.committed_at = frame.offset;
    }
}

fn is_cut(page: u32, cut_at: Option<u32>) -> bool {
    cut_at.is_some_and(|cut_at| page >= cut_at)
}

/// The effect of cutting a database short twice.
pub fn lower_cut(earlier: Option<u32>, later: u32) -> u32 {
    earlier.map_or(later, |earlier| earlier.min(later))
}
