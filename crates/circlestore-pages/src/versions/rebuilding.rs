//! Rebuilding a version of a page from its chain of records.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{cache::VersionCache, workers::Zstd};
use crate::{Error, PAGE_SIZE, Page, Result, format::difference, log::Log, page_map::Location};

/// How a record starts. The rest of it is steps, or a zstd frame.
#[derive(Serialize, Deserialize)]
pub enum Kind {
    /// Steps from the version at this location, which is earlier in the file.
    Difference(Location),
    Compressed,
}

/// A version of a page, rebuilt.
#[derive(Clone)]
pub struct Version {
    pub bytes: Page,
    pub(super) lineage: Lineage,
}

/// The chain of records that a version is rebuilt from.
#[derive(Clone, Copy)]
pub struct Lineage {
    pub length: u8,
    pub first: Location,
}

/// Reads versions and keeps none, so several threads can share it.
#[derive(Clone, Copy)]
pub struct Rebuilder<'a> {
    log: &'a Log,
    cache: &'a VersionCache,
}

impl Kind {
    pub fn start_record(&self) -> Vec<u8> {
        postcard::to_extend(self, Vec::with_capacity(256)).expect("a kind can be encoded")
    }
}

impl Lineage {
    /// That of a page of zeros.
    pub const NONE: Self = Self {
        length: 0,
        first: Location::ZEROS,
    };

    /// The chain with one more record, which is at `location`.
    pub fn followed_by(self, location: Location) -> Self {
        Self {
            length: self.length.saturating_add(1),
            first: if self.length == 0 {
                location
            } else {
                self.first
            },
        }
    }
}

impl<'a> Rebuilder<'a> {
    pub fn new(log: &'a Log, cache: &'a VersionCache) -> Self {
        Self { log, cache }
    }

    pub fn read(self, zstd: &mut Zstd, newest: Location) -> Result<Arc<Version>> {
        let damaged = || Error::Damaged {
            offset: newest.offset(),
        };
        // Each record of the chain, the newest first, with where its steps start.
        let mut chain = Vec::new();
        let mut location = newest;
        let mut version = loop {
            if let Some(version) = self.cache.get(location) {
                break version;
            }
            let mut record = Vec::new();
            self.log.read_record(location, &mut record)?;
            let (kind, rest) = postcard::take_from_bytes(&record).map_err(|_| damaged())?;
            match kind {
                Kind::Difference(source) if source.offset() < location.offset() => {
                    chain.push((location, record.len() - rest.len(), record));
                    location = source;
                }
                Kind::Difference(_) => return Err(damaged()),
                Kind::Compressed => {
                    break Arc::new(Version {
                        bytes: zstd.decompress(rest).ok_or_else(damaged)?,
                        lineage: Lineage::NONE.followed_by(location),
                    });
                }
            }
        };
        if chain.is_empty() {
            return Ok(version);
        }
        let Version { bytes, lineage } = Arc::make_mut(&mut version);
        let (mut old, mut new) = (bytes, &mut [0; PAGE_SIZE]);
        for (location, steps_start, record) in chain.iter().rev() {
            difference::apply(old, &record[*steps_start..], new).ok_or_else(damaged)?;
            std::mem::swap(&mut old, &mut new);
            *lineage = lineage.followed_by(*location);
        }
        // After an odd number of swaps the result is in the spare page, and `new` is the version's.
        if chain.len() % 2 == 1 {
            new.copy_from_slice(old);
        }
        Ok(version)
    }
}
