//! Which shard has which stores, and which of its processes. Every shard works out the same.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    Sharding,
    workload::{Size, Workload},
};

/// At this rate a store's writes are taken to cost a generator as much as its idle connections do.
const WRITES_THAT_DOUBLE_THE_COST: f64 = 100.0;

/// A store, as the process that founds and checks it is told of it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Share {
    pub rank: usize,
    /// How many processes hold its devices. If it needs several, they hold no other store's.
    pub processes: u32,
    /// Where it listens for those, if other machines start them.
    pub coordinator: Option<String>,
}

/// One shard's work.
pub struct Layout {
    pub processes: Vec<Vec<Share>>,
    /// Its numbers among the further processes of a largest store that is spread over machines.
    pub guests: Vec<u32>,
}

impl Layout {
    pub(super) fn new(workload: &Workload, sharding: &Sharding) -> Result<Self> {
        let (shard, shards) = (sharding.shard, sharding.shards.get());
        let reserved = sharding.largest_on.map_or(0, usize::from);
        ensure!(shard < shards, "--shard must be less than --shards");
        ensure!(reserved < shards, "--largest-on must be less than --shards");
        let files = |rank: usize| workload.sizes[rank - 1].files();
        let limit = workload.division.files_a_process;
        let share = |rank| Share {
            rank,
            processes: files(rank).div_ceil(limit),
            coordinator: None,
        };
        if shard < reserved {
            let largest = Share {
                processes: share(1).processes.next_multiple_of(reserved as u32),
                coordinator: sharding.coordinator.clone(),
                ..share(1)
            };
            let own = (shard as u32..largest.processes).step_by(reserved);
            return Ok(Self {
                guests: own.filter(|index| *index > 0).collect(),
                processes: Vec::from_iter((shard == 0).then_some(vec![largest])),
            });
        }

        let cost = |rank: usize| {
            let size = &workload.sizes[rank - 1];
            let busyness = 1.0 + workload.peak_rate(size) / WRITES_THAT_DOUBLE_THE_COST;
            (f64::from(size.devices) * busyness) as u64
        };
        let ranks = 1 + usize::from(reserved > 0)..=workload.sizes.len();
        let own = deal(ranks, shards - reserved, cost).swap_remove(shard - reserved);
        let (large, small): (Vec<_>, Vec<_>) = own.into_iter().partition(|it| files(*it) > limit);
        let weight = |rank| u64::from(files(rank));
        let fits = |ranks: &Vec<usize>| ranks.iter().map(|it| files(*it)).sum::<u32>() <= limit;
        let least = small
            .iter()
            .map(|it| files(*it))
            .sum::<u32>()
            .div_ceil(limit);
        let packed = (least as usize..)
            .map(|count| deal(small.iter().copied(), count, weight))
            .find(|processes| processes.iter().all(fits));
        let processes = (large.into_iter().map(|rank| vec![rank]))
            .chain(packed.expect("each would fit in a process of its own"));
        Ok(Self {
            processes: processes
                .map(|ranks| ranks.into_iter().map(share).collect())
                .collect(),
            guests: Vec::new(),
        })
    }
}

impl Size {
    fn files(&self) -> u32 {
        crate::fleet::files_for(self.devices, self.full)
    }
}

/// Gives each store in turn to the holder that has the least so far.
fn deal(
    ranks: impl Iterator<Item = usize>,
    holders: usize,
    weight: impl Fn(usize) -> u64,
) -> Vec<Vec<usize>> {
    let mut hands = vec![(0, Vec::new()); holders];
    for rank in ranks {
        let lightest = hands.iter_mut().min_by_key(|(load, _)| *load);
        let (load, hand) = lightest.expect("there is a holder if there is a store");
        *load += weight(rank);
        hand.push(rank);
    }
    hands.into_iter().map(|(_, hand)| hand).collect()
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroUsize;

    use super::*;
    use crate::stores::workload::tests::shipped;

    #[test]
    fn every_store_of_the_full_size_has_one_shard_and_no_process_too_many_files() {
        let workload = shipped("full");
        for (shards, largest_on) in [(1, 0), (7, 0), (9, 4)] {
            let (mut ranks, mut guests, mut parts_of_largest) = (Vec::new(), Vec::new(), 0);
            for shard in 0..shards {
                let sharding = Sharding {
                    shards: NonZeroUsize::new(shards).unwrap(),
                    shard,
                    start_at: None,
                    paced: false,
                    largest_on: NonZeroUsize::new(largest_on),
                    coordinator: None,
                };
                let layout = Layout::new(&workload, &sharding).unwrap();
                for stores in &layout.processes {
                    let files = |it: &Share| workload.sizes[it.rank - 1].files() / it.processes;
                    assert!(stores.iter().map(files).sum::<u32>() <= 12_000);
                    assert!(stores.len() == 1 || stores.iter().all(|it| it.processes == 1));
                    ranks.extend(stores.iter().map(|it| it.rank));
                    if stores[0].rank == 1 && largest_on > 0 {
                        parts_of_largest = stores[0].processes;
                    }
                }
                guests.extend(layout.guests);
            }
            ranks.sort();
            guests.sort();
            assert!(ranks.into_iter().eq(1..=5_000));
            assert!(guests.into_iter().eq(1..parts_of_largest));
        }
    }
}
