//! Working on the pages of a large batch on several cores.
//!
//! The threads last for one batch, and only read. So what is written does not depend on how many
//! there are.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use crate::{PAGE_SIZE, Page, Result};

/// Fewer pages than this are not worth starting a thread for.
const LEAST_PAGES: usize = 48;

/// One thread's means of compressing.
pub struct Zstd {
    compressor: zstd::bulk::Compressor<'static>,
    decompressor: zstd::bulk::Decompressor<'static>,
}

pub struct Workers {
    cores: usize,
    /// One for each thread that a batch has needed so far. The first is the caller's.
    tools: Vec<Zstd>,
}

impl Zstd {
    fn new() -> Result<Self> {
        Ok(Self {
            compressor: zstd::bulk::Compressor::new(1)?,
            decompressor: zstd::bulk::Decompressor::new()?,
        })
    }

    pub fn compress(&mut self, page: &Page) -> Result<Vec<u8>> {
        Ok(self.compressor.compress(&page[..])?)
    }

    /// Returns nothing unless the frame holds exactly one page.
    pub fn decompress(&mut self, frame: &[u8]) -> Option<Page> {
        let mut page = [0; PAGE_SIZE];
        let size = self.decompressor.decompress_to_buffer(frame, &mut page[..]);
        (size.ok()? == PAGE_SIZE).then_some(page)
    }
}

impl Workers {
    pub fn new(cores: usize) -> Result<Self> {
        Ok(Self {
            cores,
            tools: vec![Zstd::new()?],
        })
    }

    pub fn first(&mut self) -> &mut Zstd {
        &mut self.tools[0]
    }

    /// The results in the order of the items, or else the first error in that order.
    pub fn map<T: Sync, U: Send>(
        &mut self,
        items: &[T],
        work: impl Fn(&mut Zstd, &T) -> Result<U> + Sync,
    ) -> Result<Vec<U>> {
        let count = self.cores.min(items.len() / LEAST_PAGES);
        if count <= 1 {
            return items.iter().map(|it| work(self.first(), it)).collect();
        }
        while self.tools.len() < count {
            self.tools.push(Zstd::new()?);
        }
        // Each takes the next item, so a thread that starts late or not at all leaves no work undone.
        let next = AtomicUsize::new(0);
        let take_items = &|zstd: &mut Zstd| {
            let places = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            let taken = places.map_while(|place| Some((place, work(zstd, items.get(place)?))));
            taken.collect::<Vec<_>>()
        };
        let (own, others) = self.tools[..count].split_at_mut(1);
        let mut results = thread::scope(|scope| {
            let start = |zstd| thread::Builder::new().spawn_scoped(scope, move || take_items(zstd));
            let threads: Vec<_> = others.iter_mut().flat_map(start).collect();
            let mut results = take_items(&mut own[0]);
            for thread in threads {
                let joined = thread.join();
                results.extend(joined.unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            }
            results
        });
        results.sort_unstable_by_key(|(place, _)| *place);
        results.into_iter().map(|(_, result)| result).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Error;

    #[test]
    fn results_and_the_first_error_come_in_the_order_of_the_items() {
        let (mut workers, items) = (Workers::new(4).unwrap(), Vec::from_iter(0..1000_u64));
        assert_eq!(workers.map(&items, |_, it| Ok(*it)).unwrap(), items);
        let failed = workers.map(&items, |_, &offset| match offset {
            ..700 => Ok(()),
            _ => Err(Error::Damaged { offset }),
        });
        assert!(matches!(failed, Err(Error::Damaged { offset: 700 })));
    }
}
