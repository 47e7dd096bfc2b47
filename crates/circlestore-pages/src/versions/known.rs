//! Recognising a version by its bytes, without rebuilding it.
//!
//! SQLite's cache is far larger than ours, and SQLite shows a page's bytes before it changes them. To take
//! a difference from those needs only their lineage, and the certainty that they are that version.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use super::rebuilding::{Lineage, Version};
use crate::{Page, page_map::Location};

/// Several for each page that SQLite's cache holds, so that few of those share one.
const SLOTS: usize = 1 << 14;

/// The latest version that was read or written of each page, as far as there is room.
#[derive(Default)]
pub struct KnownVersions(Vec<Option<Known>>);

#[derive(Clone, Copy)]
struct Known {
    location: Location,
    lineage: Lineage,
    hash: u64,
}

impl KnownVersions {
    pub fn note(&mut self, number: u32, location: Location, version: &Version) {
        let slot = number as usize % SLOTS;
        if self.0.len() <= slot {
            self.0.resize((slot + 1).next_power_of_two(), None);
        }
        self.0[slot] = Some(Known {
            location,
            lineage: version.lineage,
            hash: xxh3_64(&version.bytes),
        });
    }

    /// The version at `location`, if it is known to have these bytes.
    pub fn recognise(&self, number: u32, location: Location, bytes: &Page) -> Option<Arc<Version>> {
        let known = (*self.0.get(number as usize % SLOTS)?)?;
        // Only in the first page does SQLite hold other bytes than are stored. Elsewhere the hash is a
        // second check, and so need not resist a writer who chooses rows.
        let is_same = number != 0 && known.location == location && known.hash == xxh3_64(bytes);
        is_same.then(|| {
            Arc::new(Version {
                bytes: *bytes,
                lineage: known.lineage,
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PAGE_SIZE;

    #[test]
    fn a_version_is_recognised_only_at_its_own_location_and_by_its_own_bytes() {
        let (here, later) = (Location::new(20_000, 50), Location::new(30_000, 50));
        let (bytes, lineage) = ([7; PAGE_SIZE], Lineage::NONE.followed_by(here));
        let mut known = KnownVersions::default();
        known.note(5, here, &Version { bytes, lineage });
        let found = known.recognise(5, here, &bytes).unwrap();
        assert!(found.bytes == bytes && found.lineage.length == 1 && found.lineage.first == here);
        assert!(known.recognise(5, later, &bytes).is_none());
        assert!(known.recognise(5, here, &[8; PAGE_SIZE]).is_none());
    }
}
