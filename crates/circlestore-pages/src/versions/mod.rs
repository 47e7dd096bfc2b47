//! The versions of pages in one file: reading them, appending new ones, and keeping those in memory
//! that are likely to be wanted again.

mod cache;
mod encoding;
mod known;
mod preparing;
mod rebuilding;
mod workers;

use std::{collections::BTreeMap, sync::Arc};

use self::{
    cache::VersionCache,
    known::KnownVersions,
    preparing::Encoding,
    rebuilding::{Kind, Lineage, Rebuilder},
    workers::Workers,
};
pub use self::{
    preparing::{Pages, Preparation},
    rebuilding::Version,
};
use crate::{
    Page, Result, Settings,
    format::{
        cipher::TAG_SIZE,
        frame::{Batch, Change},
    },
    log::Log,
    page_map::Location,
    similar::SimilarPages,
};

/// The records of a frame that is not in the file yet.
pub struct Prepared {
    batch: Batch,
    sizes: Vec<(u32, u16)>,
    records: Vec<Vec<u8>>,
    /// Of the version that each is a difference from.
    sources: Vec<Lineage>,
    /// The versions that the pages had before.
    replaced: Vec<Location>,
}

pub struct Versions {
    pub log: Log,
    settings: Settings,
    /// A location always means the same bytes. If frames are taken back, all of this is dropped.
    cache: VersionCache,
    known: KnownVersions,
    similar: SimilarPages,
    /// The database that `similar` was last given pages of.
    database: u64,
    workers: Workers,
}

impl Versions {
    pub fn new(log: Log, settings: Settings) -> Result<Self> {
        Ok(Self {
            workers: Workers::new(log.cores())?,
            log,
            settings,
            cache: VersionCache::default(),
            known: KnownVersions::default(),
            similar: SimilarPages::default(),
            database: 0,
        })
    }

    pub fn read(&mut self, location: Location) -> Result<Arc<Version>> {
        if let Some(version) = self.cache.get(location) {
            return Ok(version);
        }
        let rebuilder = Rebuilder::new(&self.log, &self.cache);
        let version = rebuilder.read(self.workers.first(), location)?;
        self.cache.insert(location, version.clone());
        Ok(version)
    }

    /// The same, for a page that SQLite may keep.
    pub fn read_page(&mut self, number: u32, location: Location) -> Result<Arc<Version>> {
        let version = self.read(location)?;
        self.known.note(number, location, &version);
        Ok(version)
    }

    /// The same, for a page that is likely to have these bytes.
    pub fn read_expecting(
        &mut self,
        number: u32,
        location: Location,
        bytes: &Page,
    ) -> Result<Arc<Version>> {
        let cached = self.cache.get(location);
        let at_hand = cached.or_else(|| self.known.recognise(number, location, bytes));
        at_hand.map_or_else(|| self.read(location), Ok)
    }

    /// Reads many versions that will not be wanted again.
    pub fn read_all(&mut self, locations: &[Location]) -> Result<Vec<Arc<Version>>> {
        let rebuilder = Rebuilder::new(&self.log, &self.cache);
        (self.workers).map(locations, |zstd, location| rebuilder.read(zstd, *location))
    }

    /// The record at this location, if it is a whole page that has been compressed. It means the same in any file.
    pub fn read_if_compressed(&self, location: Location) -> Result<Option<Vec<u8>>> {
        if location == Location::ZEROS {
            return Ok(None);
        }
        let mut record = Vec::new();
        self.log.read_record(location, &mut record)?;
        Ok(matches!(postcard::from_bytes(&record), Ok(Kind::Compressed)).then_some(record))
    }

    /// Appends such records, by their pages' numbers.
    pub fn append_compressed(
        &mut self,
        batch: Batch,
        records: BTreeMap<u32, Vec<u8>>,
    ) -> Result<()> {
        let sizes = (records.iter()).map(|(number, it)| (*number, (it.len() + TAG_SIZE) as u16));
        let change = Change::Pages(batch, sizes.collect());
        (self
            .log
            .append(change, &Vec::from_iter(records.into_values())))
        .map(drop)
    }

    /// Notes that this version is about to change, and that its cells may turn up in other pages.
    pub fn remember_original(&mut self, location: Location, version: Arc<Version>) {
        self.similar.remember(location, &version.bytes);
        self.cache.keep_original(location, version);
    }

    /// Follows the end of a transaction.
    pub fn forget_originals(&mut self) {
        self.cache.forget_originals();
    }

    /// Makes the records for the pages that have changed. This is the slow part of appending them,
    /// and needs only the lock of the database's writer.
    pub fn prepare(&mut self, batch: Batch, pages: &Pages) -> Result<Prepared> {
        self.prepare_as(batch, pages, false)
    }

    /// The same on other cores, from the versions as they are now. Nothing may be appended to the database meanwhile.
    pub fn start_preparing(&self, batch: Batch, pages: Arc<Pages>) -> Preparation {
        let (log, before) = (self.log.fork_for_records(), self.before(&batch, &pages));
        let state = (log, self.cache.clone(), self.similar.clone());
        Preparation::start(state, before, self.settings, batch, pages)
    }

    /// The caller holds the append lock, and has followed the log to its end.
    pub fn append(&mut self, prepared: Prepared, pages: &Pages) -> Result<()> {
        let Prepared {
            batch,
            sizes,
            records,
            sources,
            replaced,
        } = prepared;
        // Only now, since a page's cells may have come from another in the batch.
        replaced
            .into_iter()
            .for_each(|it| self.cache.forget_original(it));
        let frame = self.log.append(Change::Pages(batch, sizes), &records)?;
        for ((number, location), source) in frame.records().zip(sources) {
            let version = Arc::new(Version {
                bytes: *pages[&number],
                lineage: source.followed_by(location),
            });
            self.similar.remember(location, &version.bytes);
            self.known.note(number, location, &version);
            self.cache.insert(location, version);
        }
        Ok(())
    }

    /// Both steps, for a base. A page's first version there depends on no other record.
    pub fn append_to_base(&mut self, batch: Batch, pages: &Pages) -> Result<()> {
        // Damage to one database's own records must not reach another's pages.
        if std::mem::replace(&mut self.database, batch.database) != batch.database {
            self.similar = SimilarPages::default();
        }
        let prepared = self.prepare_as(batch, pages, true)?;
        self.append(prepared, pages)
    }

    /// The version that each page has just before the batch.
    fn before(&self, batch: &Batch, pages: &Pages) -> Vec<Location> {
        let map = self.log.catalog().database(batch.database).ok();
        let before = |&number| map.map_or(Location::ZEROS, |map| map.before(batch, number));
        pages.keys().map(before).collect()
    }

    fn prepare_as(&mut self, batch: Batch, pages: &Pages, is_base: bool) -> Result<Prepared> {
        let encoding = Encoding {
            log: &self.log,
            before: &self.before(&batch, pages),
            cache: &self.cache,
            similar: &self.similar,
            settings: self.settings,
            is_base,
        };
        encoding.prepare(&mut self.workers, batch, pages)
    }
}
