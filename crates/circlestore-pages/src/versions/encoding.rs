//! Choosing the record for a new version of a page.

use super::{
    rebuilding::{Kind, Lineage, Rebuilder, Version},
    workers::Zstd,
};
use crate::{
    Error, PAGE_SIZE, Page, Result, format::difference, page_map::Location, similar::SimilarPages,
};
use std::sync::Arc;

/// A difference longer than this is worth trying against another page.
const LARGE: usize = 400;
/// A full chain starts again from its first version, unless the page has moved this far from that.
const FAR: usize = PAGE_SIZE / 3;

/// A record that is not in the file yet.
pub struct Record {
    pub bytes: Vec<u8>,
    /// Of the version that it is a difference from.
    pub source: Lineage,
}

/// It changes nothing, so several threads can share it.
pub struct Encoder<'a> {
    pub rebuilder: Rebuilder<'a>,
    pub similar: &'a SimilarPages,
    pub longest_chain: u8,
    /// Whether a page is compressed if no difference is short.
    pub compresses: bool,
}

/// A version that a difference may be taken from.
struct BaseVersion {
    location: Location,
    version: Arc<Version>,
    /// No longer difference from it is worth having.
    limit: usize,
}

impl Encoder<'_> {
    /// Returns nothing if the page is as it was at `before`.
    pub fn encode(&self, zstd: &mut Zstd, before: Location, page: &Page) -> Result<Option<Record>> {
        let version = match self.rebuilder.read(zstd, before) {
            Ok(version) if version.bytes == *page => return Ok(None),
            // SQLite reuses a free page without reading it, so damage to one does no harm.
            Err(Error::Damaged { .. }) => return Ok(Some(whole(page))),
            other => other?,
        };
        let own = self.source(zstd, before, version)?;
        // Each try gives up as soon as it cannot win, since a poor match is slow to find.
        if let Some(short) = own.as_ref().and_then(|it| it.difference(page, LARGE)) {
            return Ok(Some(short));
        }
        let mut best = whole(page);
        if best.bytes.len() > LARGE
            && let Some(other) = self.similar.most_like(page).filter(|it| *it != before)
        {
            let version = self.rebuilder.read(zstd, other)?;
            best = improve(best, self.source(zstd, other, version)?, page);
        }
        best = improve(best, own, page);
        match self.compresses && best.bytes.len() > FAR {
            true => compress_if_shorter(zstd, best, page).map(Some),
            false => Ok(Some(best)),
        }
    }

    /// The version at `location`, or the first of its chain if that is full.
    fn source(
        &self,
        zstd: &mut Zstd,
        location: Location,
        version: Arc<Version>,
    ) -> Result<Option<BaseVersion>> {
        let Lineage { length, first } = version.lineage;
        Ok(if location == Location::ZEROS {
            None
        } else if length < self.longest_chain {
            Some(BaseVersion {
                location,
                version,
                limit: usize::MAX,
            })
        } else {
            Some(BaseVersion {
                location: first,
                version: self.rebuilder.read(zstd, first)?,
                limit: FAR,
            })
        })
    }
}

impl BaseVersion {
    /// A record of at most `limit` bytes that makes `page` out of this.
    fn difference(&self, page: &Page, limit: usize) -> Option<Record> {
        let mut bytes = Kind::Difference(self.location).start_record();
        let fits = difference::encode(&self.version.bytes, page, &mut bytes, limit.min(self.limit));
        fits.then_some(Record {
            bytes,
            source: self.version.lineage,
        })
    }
}

/// A record that depends on no other. There is none for a page of zeros.
pub fn compress(zstd: &mut Zstd, page: &Page) -> Result<Option<Record>> {
    if *page == [0; PAGE_SIZE] {
        return Ok(None);
    }
    compress_if_shorter(zstd, whole(page), page).map(Some)
}

fn compress_if_shorter(zstd: &mut Zstd, best: Record, page: &Page) -> Result<Record> {
    let mut bytes = Kind::Compressed.start_record();
    bytes.extend(zstd.compress(page)?);
    let compressed = Record {
        bytes,
        source: Lineage::NONE,
    };
    Ok(std::cmp::min_by_key(best, compressed, |it| it.bytes.len()))
}

/// A shorter record than `best`, if that is large and the source gives one.
fn improve(best: Record, source: Option<BaseVersion>, page: &Page) -> Record {
    let source = source.filter(|_| best.bytes.len() > LARGE);
    let better = source.and_then(|it| it.difference(page, best.bytes.len() - 1));
    better.unwrap_or(best)
}

fn whole(page: &Page) -> Record {
    let mut bytes = Kind::Difference(Location::ZEROS).start_record();
    difference::encode_whole(page, &mut bytes);
    Record {
        bytes,
        source: Lineage::NONE,
    }
}
