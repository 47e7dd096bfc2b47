//! What each relay says of itself in etcd.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use circlestore_protocol::StoreId;
use serde::{Deserialize, Serialize};

use crate::tempo::RENEW_EVERY;

/// A lease ends when its renewal is overdue by this much of another relay's [`Roll::witnessed`] time.
const OVERDUE: Duration = Duration::from_millis(625);

/// A relay is known by the address that the others dial.
pub(crate) type Address = String;

/// A relay sequences a store only if all of its homes that have a higher standing decline it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum SequencerRank {
    Draining,
    /// It has only just started, or come back. One that keeps coming and going gets no further.
    Settling,
    Settled,
}

/// What a relay says of itself each time that it renews. Relays of every version read it, so its form
/// never changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lease {
    /// The newest log format that it reads.
    pub log_format: i64,
    pub standing: SequencerRank,
    /// The stores that it cannot sequence now. Until format 7 this listed those that it could, so it stays
    /// empty while earlier relays run.
    pub declined: BTreeSet<StoreId>,
    /// The relays that it has lately been unable to reach.
    pub unreachable: BTreeSet<Address>,
}

/// What a relay says only when it has changed, along with a renewal. Relays of other versions pass over it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Profile {
    pub renews_every: Duration,
    /// What devices dial.
    pub url: Option<String>,
    pub zone: Option<String>,
    /// Whether etcd's leader is in that zone.
    pub is_beside_leader: bool,
    /// Whether other relays can reach PostgreSQL, and this one cannot.
    pub is_cut_off_from_archive: bool,
    /// About how many connections it has.
    pub sessions: usize,
    /// Whether it is short of processor, or has room for few more connections.
    pub is_pressed: bool,
    /// The large stores that it is one of the first homes of, and how many homes each should have.
    pub widths: BTreeMap<StoreId, usize>,
}

/// The relays that hold a lease.
#[derive(Debug, Clone, Default)]
pub(crate) struct Roll {
    pub leases: BTreeMap<Address, Lease>,
    pub profiles: BTreeMap<Address, Arc<Profile>>,
    /// A clock that runs only while this relay renews its own lease. Silence on it is the other
    /// relay's own, and not an election in etcd, or a pause here.
    pub witnessed: Duration,
}

impl Roll {
    /// The relays that are neither new nor leaving.
    pub fn settled(&self) -> impl Iterator<Item = &Address> {
        let settled = self
            .leases
            .iter()
            .filter(|(_, it)| it.standing == SequencerRank::Settled);
        settled.map(|(relay, _)| relay)
    }

    pub fn renews_every(&self, relay: &Address) -> Duration {
        (self.profiles.get(relay)).map_or(RENEW_EVERY, |it| it.renews_every)
    }

    /// How long a relay's lease lasts without a renewal.
    pub fn lapse(&self, relay: &Address) -> Duration {
        self.renews_every(relay) + OVERDUE
    }

    /// How many relays cannot reach this one.
    pub fn complaints_of(&self, relay: &Address) -> usize {
        let leases = self.leases.values();
        leases.filter(|it| it.unreachable.contains(relay)).count()
    }

    /// One relay's complaint counts for nothing: the fault may be its own.
    pub fn is_shunned(&self, relay: &Address) -> bool {
        2 * self.complaints_of(relay) > self.leases.len()
    }
}
