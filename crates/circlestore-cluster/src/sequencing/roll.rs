//! Which relay is a store's sequencer: a function of the leases, so that all relays agree without
//! another vote.
//!
//! If they disagree for a moment, two sequencers try to append, and one of them fails.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use circlestore_protocol::{StoreId, codec::digest};
use serde::{Deserialize, Serialize};

/// A relay is known by the address that the others dial.
pub(crate) type Address = String;

/// A relay is chosen only if all of a higher standing decline the store.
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

/// The relays that hold a lease.
#[derive(Debug, Clone, Default)]
pub(crate) struct Roll {
    pub leases: BTreeMap<Address, Lease>,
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

    pub fn sequencer(&self, store: StoreId) -> Option<&Address> {
        self.best_of(store, |lease| !lease.declined.contains(&store))
    }

    /// The relay that would be the sequencer if none declined the store. Once it has the store open, that does
    /// not move when another opens it.
    pub fn lasting_sequencer(&self, store: StoreId) -> Option<&Address> {
        self.best_of(store, |_| true)
    }

    fn best_of(&self, store: StoreId, counts: impl Fn(&Lease) -> bool) -> Option<&Address> {
        let candidates = self.leases.iter().filter(|(_, lease)| counts(lease));
        let best = candidates.max_by_key(|(relay, lease)| {
            (
                !self.is_shunned(relay),
                lease.standing,
                digest("sequencer", &(store, relay)),
            )
        });
        best.map(|(relay, _)| relay)
    }

    pub fn archiver(&self, store: StoreId) -> Option<&Address> {
        self.leases
            .keys()
            .max_by_key(|relay| digest("archiver", &(store, relay)))
    }

    /// One relay's complaint counts for nothing: the fault may be its own.
    fn is_shunned(&self, relay: &Address) -> bool {
        let complaints = self
            .leases
            .values()
            .filter(|lease| lease.unreachable.contains(relay))
            .count();
        2 * complaints > self.leases.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stores() -> impl Iterator<Item = StoreId> {
        (0..=255).map(|byte| StoreId([byte; 16]))
    }

    fn roll() -> Roll {
        let lease = Lease {
            log_format: circlestore_relay::engine::MARK,
            standing: SequencerRank::Settled,
            declined: BTreeSet::new(),
            unreachable: BTreeSet::new(),
        };
        Roll {
            leases: ["a", "b", "c"]
                .map(|relay| (relay.into(), lease.clone()))
                .into(),
            ..Roll::default()
        }
    }

    fn share(roll: &Roll, relay: &str) -> usize {
        stores()
            .filter(|&store| roll.sequencer(store).is_some_and(|it| it == relay))
            .count()
    }

    #[test]
    fn stores_spread_over_the_relays_and_only_a_lost_relays_stores_move() {
        let (before, mut after) = (roll(), roll());
        assert!(
            ["a", "b", "c"]
                .iter()
                .all(|relay| share(&before, relay) > 60)
        );
        after.leases.remove("a");
        for store in stores().filter(|&store| before.sequencer(store).unwrap() != "a") {
            assert_eq!(after.sequencer(store), before.sequencer(store));
        }
    }

    #[test]
    fn the_lasting_sequencer_does_not_depend_on_who_has_the_store_open() {
        let (all, mut one) = (roll(), roll());
        for relay in ["b", "c"] {
            one.leases.get_mut(relay).unwrap().declined.extend(stores());
        }
        assert!(stores().all(|store| one.lasting_sequencer(store) == all.sequencer(store)));
    }

    #[test]
    fn a_draining_relay_keeps_only_the_stores_that_all_others_decline() {
        let mut roll = roll();
        roll.leases.get_mut("a").unwrap().standing = SequencerRank::Draining;
        assert_eq!(share(&roll, "a"), 0);
        for relay in ["b", "c"] {
            roll.leases
                .get_mut(relay)
                .unwrap()
                .declined
                .extend(stores().next());
        }
        assert_eq!(share(&roll, "a"), 1);
    }

    #[test]
    fn a_sequencer_is_passed_over_only_when_most_relays_cannot_reach_it() {
        let mut roll = roll();
        let before = share(&roll, "a");
        roll.leases
            .get_mut("b")
            .unwrap()
            .unreachable
            .insert("a".into());
        assert_eq!(share(&roll, "a"), before);
        roll.leases
            .get_mut("c")
            .unwrap()
            .unreachable
            .insert("a".into());
        assert_eq!(share(&roll, "a"), 0);
    }
}
