//! Finding another page that a page's cells came from.
//!
//! When SQLite splits a page it shares the cells out among the neighbours and renumbers those, so a
//! page is often more like another page's last version than like its own. This is only a guess. A
//! bad one makes a larger record, never a wrong one.

use xxhash_rust::xxh3::xxh3_64;

use crate::{Page, page_map::Location};

const SLOTS: usize = 1 << 16;

/// A sample of the cells that were seen lately, each with the version that it was in.
#[derive(Clone, Default)]
pub struct SimilarPages(Vec<(u32, Location)>);

impl SimilarPages {
    pub fn remember(&mut self, location: Location, page: &Page) {
        self.0.resize(SLOTS, Default::default());
        for hash in cell_hashes(page, 6) {
            self.0[hash as usize % SLOTS] = ((hash >> 32) as u32, location);
        }
    }

    /// The version that has the most of this page's cells.
    pub fn most_like(&self, page: &Page) -> Option<Location> {
        let mut votes: Vec<(Location, u32)> = Vec::new();
        for hash in cell_hashes(page, 1) {
            let &(check, location) = self.0.get(hash as usize % SLOTS)?;
            if check == (hash >> 32) as u32 {
                match votes.iter_mut().find(|(other, _)| *other == location) {
                    Some((_, count)) => *count += 1,
                    None => votes.push((location, 1)),
                }
            }
        }
        let best = votes.into_iter().max_by_key(|(_, count)| *count);
        best.map(|(location, _)| location)
    }
}

/// Hashes the start of every `step`th cell of a leaf in SQLite's format. Other pages have none.
fn cell_hashes(page: &Page, step: usize) -> impl Iterator<Item = u64> {
    const INDEX_LEAF: u8 = 0x0a;
    const TABLE_LEAF: u8 = 0x0d;
    let count = match page[0] {
        INDEX_LEAF | TABLE_LEAF => u16::from_be_bytes([page[3], page[4]]),
        _ => 0,
    };
    let pointers = page[8..].as_chunks().0.iter().take(count.into());
    pointers.step_by(step).filter_map(|pointer| {
        let cell = page.get(usize::from(u16::from_be_bytes(*pointer))..)?;
        // A cell starts with its size. Bytes beyond it belong to whichever cell is next to it.
        let size = usize::from(*cell.first()?).min(64);
        cell.get(..=size).map(xxh3_64)
    })
}
