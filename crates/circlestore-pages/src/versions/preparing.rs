//! Making the records of a batch of pages, which is the slow part of appending it.
//!
//! A large transaction has that done on other cores while SQLite fills the next batch. They work on a copy of what the
//! connection knew when the batch was full, so the records do not depend on whether there are threads.

use std::{
    collections::BTreeMap,
    sync::Arc,
    thread::{self, JoinHandle},
};

use super::{
    Prepared,
    cache::VersionCache,
    encoding::{self, Encoder, Record},
    rebuilding::Rebuilder,
    workers::Workers,
};
use crate::{
    Page, Result, Settings,
    format::{cipher::TAG_SIZE, frame::Batch},
    log::Log,
    page_map::Location,
    similar::SimilarPages,
};

/// A transaction with so many pages is loading rows. It stores its new pages as a merge would, so that none has to follow it.
/// A smaller one is spared the time, since its pages are likely to change again soon.
const MANY_PAGES: usize = 64;

/// Some pages, by their numbers.
pub type Pages = BTreeMap<u32, Box<Page>>;

/// What the records are made from, beside the pages.
pub(super) struct Encoding<'a> {
    pub log: &'a Log,
    /// The version that each page has just before the batch.
    pub before: &'a [Location],
    pub cache: &'a VersionCache,
    pub similar: &'a SimilarPages,
    pub settings: Settings,
    pub is_base: bool,
}

impl Encoding<'_> {
    pub fn prepare(&self, workers: &mut Workers, batch: Batch, pages: &Pages) -> Result<Prepared> {
        let changes: Vec<_> = (pages.iter().zip(self.before))
            .map(|((&number, page), &before)| (number, before, &**page))
            .collect();
        let encoder = Encoder {
            rebuilder: Rebuilder::new(self.log, self.cache),
            similar: self.similar,
            longest_chain: self.settings.longest_chain,
            compresses: !batch.is_first || pages.len() >= MANY_PAGES,
        };
        let records = workers.map(&changes, |zstd, &(_, before, page)| {
            if self.is_base && before == Location::ZEROS {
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
            replaced: changes.iter().map(|it| it.1).collect(),
        };
        for ((number, ..), record) in changes.into_iter().zip(records) {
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

/// A batch whose records are being made.
pub struct Preparation {
    work: Arc<dyn Fn() -> Result<Prepared> + Send + Sync>,
    /// There is none with one core, or if the system refuses a thread.
    thread: Option<JoinHandle<Result<Prepared>>>,
}

impl Preparation {
    pub(super) fn start(
        (log, cache, similar): (Log, VersionCache, SimilarPages),
        before: Vec<Location>,
        settings: Settings,
        batch: Batch,
        pages: Arc<Pages>,
    ) -> Self {
        // One core is SQLite's.
        let spare_cores = log.cores() - 1;
        let work = Arc::new(move || {
            let encoding = Encoding {
                log: &log,
                before: &before,
                cache: &cache,
                similar: &similar,
                settings,
                is_base: false,
            };
            encoding.prepare(&mut Workers::new(spare_cores)?, batch, &pages)
        });
        let shared = work.clone();
        let thread = thread::Builder::new().name("circlestore pages".into());
        Self {
            thread: (spare_cores > 0)
                .then(|| thread.spawn(move || shared()).ok())
                .flatten(),
            work,
        }
    }

    pub fn finish(mut self) -> Result<Prepared> {
        match self.thread.take() {
            Some(thread) => {
                (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            }
            None => (self.work)(),
        }
    }
}

/// No thread outlasts its transaction.
impl Drop for Preparation {
    fn drop(&mut self) {
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
