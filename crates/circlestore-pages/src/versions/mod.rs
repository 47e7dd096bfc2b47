//! The versions of pages in one file: reading them, appending new ones, and keeping those in memory
//! that are likely to be wanted again.

mod cache;
mod encoding;
mod known;
mod rebuilding;
mod workers;

use std::{collections::BTreeMap, sync::Arc};

pub use self::rebuilding::Version;
use self::{
    cache::VersionCache,
    encoding::{Encoder, Record},
    known::KnownVersions,
    rebuilding::{Lineage, Rebuilder},
    workers::Workers,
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
    pub fn prepare(&mut self, batch: Batch, pages: &BTreeMap<u32, Box<Page>>) -> Result<Prepared> {
        self.prepare_as(batch, pages, false)
    }

    /// The caller holds the append lock, and has followed the log to its end.
    pub fn append(&mut self, prepared: Prepared, pages: &BTreeMap<u32, Box<Page>>) -> Result<()> {
        let Prepared {
            batch,
            sizes,
            records,
            sources,
        } = prepared;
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
    pub fn append_to_base(&mut self, batch: Batch, pages: &BTreeMap<u32, Box<Page>>) -> Result<()> {
        // Damage to one database's own records must not reach another's pages.
        if std::mem::replace(&mut self.database, batch.database) != batch.database {
            self.similar = SimilarPages::default();
        }
        let prepared = self.prepare_as(batch, pages, true)?;
        self.append(prepared, pages)
    }

    fn prepare_as(
        &mut self,
        batch: Batch,
        pages: &BTreeMap<u32, Box<Page>>,
        is_base: bool,
    ) -> Result<Prepared> {
        let map = self.log.catalog().database(batch.database).ok();
        let before = |number| map.map_or(Location::ZEROS, |map| map.before(&batch, number));
        let changes: Vec<_> = (pages.iter())
            .map(|(&number, page)| (number, before(number), &**page))
            .collect();
        let encoder = Encoder {
            rebuilder: Rebuilder::new(&self.log, &self.cache),
            similar: &self.similar,
            longest_chain: self.settings.longest_chain,
        };
        let records = self.workers.map(&changes, |zstd, &(_, before, page)| {
            if is_base && before == Location::ZEROS {
                encoding::compress(zstd, page)
            } else {
                encoder.encode(zstd, before, page)
            }
        })?;
        let mut prepared = Prepared {
            batch,
            sizes: Vec::new(),
            records: Vec::new(),
            sources: Vec::new(),
        };
        for ((number, before, _), record) in changes.into_iter().zip(records) {
            // Only now, since a page's cells may have come from another in the batch.
            self.cache.forget_original(before);
            if let Some(Record { bytes, source }) = record {
                prepared
                    .sizes
                    .push((number, (bytes.len() + TAG_SIZE) as u16));
                prepared.records.push(bytes);
                prepared.sources.push(source);
            }
        }
        Ok(prepared)
    }
}
