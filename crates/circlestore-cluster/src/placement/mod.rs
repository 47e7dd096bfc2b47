//! Which relays a store lives on: a function of the leases, so that all relays agree without another vote.
//!
//! Each [shard](Shard) ranks the relays. The first three are its stores' **homes**. They follow those stores, one of them
//! sequences each, and devices are sent to them. A large store has more homes, which only serve its devices.
//!
//! This is only a hint. Any relay serves any store that it is asked for, and if two relays disagree for a moment, two
//! sequencers try to append and one of them fails.

mod roll;
#[cfg(test)]
pub(crate) mod tests;

use std::{cmp::Reverse, collections::BTreeMap};

use circlestore_protocol::StoreId;
use circlestore_relay::engine::MARK;

pub(crate) use self::roll::{Address, Lease, Profile, Roll, SequencerRank};
use crate::shard::{Shard, Shards, seed_of};

/// One may be lost while another is being replaced.
pub(crate) const HOMES: usize = 3;
/// A store with more devices gets a home for each so many. Larger lumps would fill some relays well before others.
const DEVICES_A_HOME: usize = 512;

/// It changes only when some store's relays may have, and not with their loads.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Placement {
    seats: Vec<Seat>,
    /// How many homes each large store has.
    widths: BTreeMap<StoreId, usize>,
}

/// One relay of this version.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Seat {
    pub address: Address,
    pub url: Option<String>,
    pub is_settled: bool,
    seed: u64,
    fitness: Fitness,
    /// `None` too if the zone is so small that a home for every store would overload it.
    zone: Option<String>,
    is_beside_leader: bool,
}

/// A relay comes after all that are fitter, in the order of these fields.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Fitness {
    is_reachable: bool,
    is_staying: bool,
    has_archive: bool,
}

/// How many homes a store with so many devices has, if it is large. It doubles, so that it seldom changes.
pub(crate) fn width_for(devices: usize) -> Option<usize> {
    let homes = devices.div_ceil(DEVICES_A_HOME);
    (homes > 1).then(|| homes.next_power_of_two().max(HOMES))
}

impl Placement {
    pub fn of(roll: &Roll) -> Self {
        let (mut seats, mut widths) = (Vec::new(), BTreeMap::new());
        let unknown = Default::default();
        for (address, lease) in roll.leases.iter().filter(|it| it.1.log_format >= MARK) {
            let profile = roll.profiles.get(address).unwrap_or(&unknown);
            for (&store, &width) in &profile.widths {
                let known = widths.entry(store).or_default();
                *known = width.max(*known);
            }
            seats.push(Seat {
                address: address.clone(),
                url: profile.url.clone(),
                is_settled: lease.standing == SequencerRank::Settled,
                seed: seed_of(address),
                fitness: Fitness {
                    is_reachable: !roll.is_shunned(address),
                    is_staying: lease.standing != SequencerRank::Draining,
                    has_archive: !profile.is_cut_off_from_archive,
                },
                zone: profile.zone.clone(),
                is_beside_leader: profile.is_beside_leader,
            });
        }
        forget_small_zones(&mut seats);
        Self { seats, widths }
    }

    pub fn seats(&self) -> &[Seat] {
        &self.seats
    }

    pub fn has(&self, relay: &Address) -> bool {
        self.seats.iter().any(|it| it.address == *relay)
    }

    /// Every relay, in the order in which a shard prefers them. Its homes are in as many zones as there are.
    pub fn order(&self, shard: Shard) -> Vec<&Seat> {
        let mut order = Vec::from_iter(&self.seats);
        order.sort_by_cached_key(|it| Reverse((it.fitness, shard.score(it.seed))));
        span_zones(&mut order);
        order
    }

    /// The relays that a store's devices belong on, and all the others, each in order.
    pub fn homes(&self, store: StoreId) -> (Vec<&Seat>, Vec<&Seat>) {
        let mut order = self.order(Shard::of(store));
        let width = self.widths.get(&store).copied().unwrap_or(HOMES);
        let fit = order.iter().take_while(|it| it.fitness == order[0].fitness);
        let others = order.split_off(fit.count().min(width));
        (order, others)
    }

    /// Whether a store's devices are spread over its homes. Otherwise they gather on the first.
    pub fn is_large(&self, store: StoreId) -> bool {
        self.widths.contains_key(&store)
    }

    pub fn large_stores(&self) -> impl Iterator<Item = StoreId> {
        self.widths.keys().copied()
    }

    /// The most devices that a large store can have for each of its so many homes.
    pub fn share_of_a_home(&self, store: StoreId, homes: usize) -> Option<usize> {
        (self.widths.get(&store)?.saturating_mul(DEVICES_A_HOME)).checked_div(homes)
    }

    /// Whether a relay is among the first `places` for a shard.
    pub fn ranks(&self, relay: &Address, shard: Shard, places: usize) -> bool {
        (self.order(shard).iter().take(places)).any(|it| it.address == *relay)
    }

    /// The shards that rank it so.
    pub fn shards_ranking(&self, relay: &Address, places: usize) -> Shards {
        Shard::all()
            .filter(|it| self.ranks(relay, *it, places))
            .collect()
    }

    /// The relay that sequences a store, among those that are `willing`. A write takes a round trip from there to etcd's
    /// leader, so a home beside that comes first.
    pub fn sequencer(
        &self,
        store: StoreId,
        willing: impl Fn(&Address) -> bool,
    ) -> Option<&Address> {
        let order = self.order(Shard::of(store));
        let (homes, others) = order.split_at(order.len().min(HOMES));
        let is_willing = |it: &&&Seat| willing(&it.address);
        let best = (homes.iter().filter(is_willing))
            .min_by_key(|it| Reverse((it.fitness, it.is_settled, it.is_beside_leader)));
        Some(&best.or_else(|| others.iter().find(is_willing))?.address)
    }
}

/// Brings relays forward so that the first three are in as many zones as there are. The very first stays.
pub(crate) fn span_zones(order: &mut [&Seat]) {
    for place in 1..order.len().min(HOMES) {
        let (taken, rest) = order.split_at_mut(place);
        let is_elsewhere =
            |it: &&Seat| it.zone.is_some() && taken.iter().all(|home| home.zone != it.zone);
        let mut as_fit = rest.iter().take_while(|it| it.fitness == rest[0].fitness);
        if let Some(index) = as_fit.position(is_elsewhere) {
            rest[..=index].rotate_right(1);
        }
    }
}

/// A zone counts if it has at least half as many relays as the largest.
fn forget_small_zones(seats: &mut [Seat]) {
    let mut sizes = BTreeMap::<String, usize>::new();
    for zone in seats.iter().filter_map(|it| it.zone.clone()) {
        *sizes.entry(zone).or_default() += 1;
    }
    let largest = sizes.values().copied().max().unwrap_or_default();
    for seat in seats {
        if seat.zone.take_if(|it| 2 * sizes[it] < largest).is_some() {
            seat.is_beside_leader = false;
        }
    }
}
