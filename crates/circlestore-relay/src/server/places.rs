//! Bounds the number of connections, in a way that strangers cannot use to keep devices out.
//!
//! When every place is taken, a new connection gets that of the oldest one that has not proved to be a
//! device. Only if all have proved that is it turned away.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::session::Caller;

#[derive(Clone)]
pub(super) struct Places(Arc<Mutex<Occupancy>>);

struct Occupancy {
    most: usize,
    /// It includes connections that have been evicted and have yet to close.
    taken: usize,
    arrivals: u64,
    /// In order of arrival. One that has become a device stays until an eviction passes over it.
    perhaps_strangers: BTreeMap<u64, Occupant>,
}

/// One connection's place, which is free again once this is dropped.
pub(super) struct Place {
    places: Places,
    arrival: u64,
}

/// A connection, which may hold a place in several [`Places`].
#[derive(Clone, Default)]
pub(super) struct Occupant {
    pub caller: Arc<Caller>,
    /// Cancelled when the connection must close at once.
    pub eviction: CancellationToken,
}

impl Places {
    pub fn new(most: usize) -> Self {
        Self(Arc::new(Mutex::new(Occupancy {
            most,
            taken: 0,
            arrivals: 0,
            perhaps_strangers: BTreeMap::new(),
        })))
    }

    pub fn take(&self, occupant: &Occupant) -> Option<Place> {
        let mut occupancy = self.0.lock();
        if occupancy.taken >= occupancy.most && !occupancy.evict_a_stranger() {
            return None;
        }
        occupancy.taken += 1;
        occupancy.arrivals += 1;
        let place = Place {
            places: self.clone(),
            arrival: occupancy.arrivals,
        };
        (occupancy.perhaps_strangers).insert(place.arrival, occupant.clone());
        Some(place)
    }

    /// How many places too many are taken, until those who were evicted have closed.
    pub fn excess(&self) -> usize {
        let occupancy = self.0.lock();
        occupancy.taken.saturating_sub(occupancy.most)
    }

    /// Returns whether there was one.
    pub fn evict_a_stranger(&self) -> bool {
        self.0.lock().evict_a_stranger()
    }
}

impl Occupancy {
    fn evict_a_stranger(&mut self) -> bool {
        while let Some((_, occupant)) = self.perhaps_strangers.pop_first() {
            if occupant.caller.get().is_none() {
                occupant.eviction.cancel();
                return true;
            }
        }
        false
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut occupancy = self.places.0.lock();
        occupancy.taken -= 1;
        occupancy.perhaps_strangers.remove(&self.arrival);
    }
}
