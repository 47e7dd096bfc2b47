//! Where each page of a database is.
//!
//! Every connection has this list for a database and for its copy, at 2 MB for each gigabyte. So a
//! clone shares the blocks of it that neither has changed since.

use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use crate::page_map::Location;

const BLOCK: usize = 256;

/// A list of locations, by page number. It is stored as a plain sequence.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "Vec<Location>")]
pub struct Locations {
    /// What the last has beyond `count` is [`Location::ZEROS`].
    blocks: Vec<Arc<[Location; BLOCK]>>,
    count: usize,
}

impl Locations {
    pub fn count(&self) -> usize {
        self.count
    }

    /// A page beyond the end is one of zeros.
    pub fn get(&self, page: usize) -> Location {
        let block = self.blocks.get(page / BLOCK);
        block.map_or(Location::ZEROS, |block| block[page % BLOCK])
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Location> {
        (0..self.count).map(|page| self.get(page))
    }

    /// Does nothing to a page beyond the end.
    pub fn set(&mut self, page: usize, location: Location) {
        if page < self.count && self.get(page) != location {
            Arc::make_mut(&mut self.blocks[page / BLOCK])[page % BLOCK] = location;
        }
    }

    /// New pages are of zeros.
    pub fn resize(&mut self, count: usize) {
        for page in count..count.next_multiple_of(BLOCK).min(self.count) {
            self.set(page, Location::ZEROS);
        }
        let zeros = || Arc::new([Location::ZEROS; BLOCK]);
        self.blocks.resize_with(count.div_ceil(BLOCK), zeros);
        self.count = count;
    }
}

impl From<Vec<Location>> for Locations {
    fn from(list: Vec<Location>) -> Self {
        let block = |some: &[Location]| {
            let mut block = [Location::ZEROS; BLOCK];
            block[..some.len()].copy_from_slice(some);
            Arc::new(block)
        };
        Self {
            blocks: list.chunks(BLOCK).map(block).collect(),
            count: list.len(),
        }
    }
}

impl Serialize for Locations {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_behaves_as_a_vector_and_leaves_its_clones_alone() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut list, mut model) = (Locations::default(), Vec::new());
        for step in 1..500 {
            let (earlier, earlier_model) = (list.clone(), model.clone());
            let count = random.usize(..4 * BLOCK);
            list.resize(count);
            model.resize(count, Location::ZEROS);
            for page in (0..count).filter(|_| random.bool()) {
                list.set(page, Location::new(step, 1));
                model[page] = Location::new(step, 1);
            }
            assert_eq!(Vec::from_iter(earlier.iter()), earlier_model);
            let stored = postcard::to_stdvec(&list).unwrap();
            assert_eq!(stored, postcard::to_stdvec(&model).unwrap());
            assert_eq!(list.get(count), Location::ZEROS);
            if random.bool() {
                list = postcard::from_bytes(&stored).unwrap();
            }
        }
    }
}
