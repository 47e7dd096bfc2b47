//! The rebuilt versions that a connection keeps in memory.

use std::{collections::BTreeMap, sync::Arc};

use super::rebuilding::{Lineage, Version};
use crate::{PAGE_SIZE, page_map::Location};

const RECENT_VERSIONS: usize = 256;
/// SQLite writes a changed page only when its own cache is full. This covers the cache of a load
/// that writes in order. With a larger one, the rest are rebuilt on several cores.
const MOST_ORIGINALS: usize = 1024;

#[derive(Clone)]
pub struct VersionCache {
    recent: Vec<Option<(Location, Arc<Version>)>>,
    /// Versions of pages that the open transaction has changed and not yet appended. Each would
    /// otherwise be rebuilt a second time, to take the difference from it.
    originals: BTreeMap<u64, Arc<Version>>,
    zeros: Arc<Version>,
}

impl Default for VersionCache {
    fn default() -> Self {
        Self {
            recent: vec![None; RECENT_VERSIONS],
            originals: BTreeMap::new(),
            zeros: Arc::new(Version {
                bytes: [0; PAGE_SIZE],
                lineage: Lineage::NONE,
            }),
        }
    }
}

impl VersionCache {
    pub fn get(&self, location: Location) -> Option<Arc<Version>> {
        match &self.recent[slot(location)] {
            _ if location == Location::ZEROS => Some(self.zeros.clone()),
            Some((cached, version)) if *cached == location => Some(version.clone()),
            _ => self.originals.get(&location.offset()).cloned(),
        }
    }

    pub fn insert(&mut self, location: Location, version: Arc<Version>) {
        self.recent[slot(location)] = Some((location, version));
    }

    pub fn keep_original(&mut self, location: Location, version: Arc<Version>) {
        if self.originals.len() < MOST_ORIGINALS {
            self.originals.insert(location.offset(), version);
        }
    }

    pub fn forget_original(&mut self, location: Location) {
        self.originals.remove(&location.offset());
    }

    pub fn forget_originals(&mut self) {
        self.originals.clear();
    }
}

fn slot(location: Location) -> usize {
    (location.offset().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize % RECENT_VERSIONS
}
