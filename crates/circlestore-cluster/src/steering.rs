//! Sending devices to their stores' homes, and evening out the relays' loads.
//!
//! A device that arrives at the wrong relay is sent on at once. One that is connected is moved later, a few at a time,
//! since each move costs a handshake and a greeting.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use circlestore_protocol::{
    StoreId,
    message::{Directions, Inquiry},
};
use circlestore_relay::{Hub, Visit, Visitors};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use crate::{
    placement::{Address, HOMES, Placement, Roll, Seat, span_zones, width_for},
    sequencing::LeaseHolder,
    shard::Shard,
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Nobody is moved until the placement has stood for so long, or who has come more lately. A restart takes less.
const SETTLED_AFTER: Duration = Duration::from_secs(10);
/// A device that could not reach its homes is left alone for so long.
const STAYS_FOR: Duration = Duration::from_secs(600);
const MOVES_A_SECOND: usize = 200;
/// Fewer connections than this are not worth moving gradually, and are not what a relay lacks processor for.
const FEW: usize = 100;
/// The share of the time for which the sessions' threads work, beyond which the relay is short of processor.
const PRESSED_FROM: f64 = 0.85;
/// A pressed relay sends one in so many of its devices away each second.
const SHED_ONE_IN: usize = 50;
const DRAIN_STEPS: u32 = 40;
const DRAIN_STEP: Duration = Duration::from_millis(250);
/// How many relays beside its homes a device is told of.
const OTHERS_TOLD: usize = 5;

pub(crate) struct Steering {
    pub holder: Arc<LeaseHolder>,
    /// Whether the operator has said that devices can dial each relay's URL. Otherwise only a device that has dialled this
    /// relay's is taken to be able to, and one that has come through a load balancer stays.
    pub is_url_given: bool,
}

/// What one relay knows at one moment.
struct Outlook<'a> {
    own: &'a Address,
    placement: &'a Placement,
    roll: &'a Roll,
}

impl Steering {
    /// What to tell a device as it connects.
    pub fn directions(
        &self,
        inquiry: Inquiry,
        fellows: usize,
        has_dialled: &dyn Fn(&str) -> bool,
    ) -> Option<Directions> {
        self.with_outlook(|outlook| {
            let url = outlook.roll.profiles.get(outlook.own)?.url.as_ref()?;
            (self.is_url_given || has_dialled(url)).then(|| outlook.on_arrival(inquiry, fellows))
        })
    }

    fn with_outlook<T>(&self, look: impl FnOnce(Outlook<'_>) -> T) -> T {
        let (placement, roll) = (self.holder.placement_now(), self.holder.roll_now());
        look(Outlook {
            own: &self.holder.address,
            placement: &placement,
            roll: &roll,
        })
    }

    /// Tells the other relays how this one is doing, and moves devices, for ever.
    pub async fn run(self: Arc<Self>, hub: Arc<Hub>, visitors: Arc<Visitors>) {
        let mut placements = self.holder.placement();
        let (mut changed_at, mut looked_at) = (Instant::now(), Instant::now());
        let (mut worked, mut work) = (visitors.time_worked(), 0.0);
        loop {
            sleep(LOOK_EVERY).await;
            if placements.borrow_and_update().has_changed() {
                changed_at = Instant::now();
            }
            let before = std::mem::replace(&mut worked, visitors.time_worked());
            let elapsed = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
            // One burst is no reason to move anyone.
            work = 0.7 * work + 0.3 * worked.saturating_sub(before).div_duration_f64(elapsed);
            self.describe(&hub, &visitors, work);
            if changed_at.elapsed() >= SETTLED_AFTER && self.holder.is_in_touch() {
                self.with_outlook(|outlook| outlook.rebalance(&visitors));
            }
        }
    }

    fn describe(&self, hub: &Hub, visitors: &Visitors, work: f64) {
        let (sessions, room) = (visitors.count(), visitors.capacity());
        let placement = self.holder.placement_now();
        let width = |(store, devices)| {
            let width = width_for(devices)?;
            (placement.ranks(&self.holder.address, Shard::of(store), HOMES))
                .then_some((store, width))
        };
        let widths = hub
            .enrolled_devices()
            .into_iter()
            .filter_map(width)
            .collect();
        self.holder.describe(|profile| {
            // Each change is sent to every relay.
            if profile.sessions.abs_diff(sessions) > (sessions / 20).max(FEW / 5) {
                profile.sessions = sessions;
            }
            profile.is_pressed =
                sessions >= room - room / 20 || sessions >= FEW && work >= PRESSED_FROM;
            profile.widths = widths;
        });
        (self.holder.metrics.is_pressed).set(
            self.holder
                .roll_now()
                .is_pressed(&self.holder.address)
                .into(),
        );
    }

    /// Sends all but a few devices away, over ten seconds at most. The relay must have said that it is draining.
    pub async fn drain(&self, visitors: &Visitors) {
        let at_once = (visitors.count() / DRAIN_STEPS as usize).max(FEW);
        for _ in 0..DRAIN_STEPS {
            if visitors.count() <= FEW {
                return;
            }
            let mut left = at_once;
            self.with_outlook(|outlook| {
                visitors.send_away(|visit| {
                    left = left.checked_sub(1)?;
                    let directions = visit.is_directed.then(|| outlook.away(visit.store, None));
                    Some(directions.flatten())
                })
            });
            sleep(DRAIN_STEP).await;
        }
    }
}

impl Roll {
    fn is_pressed(&self, relay: &Address) -> bool {
        self.profiles.get(relay).is_some_and(|it| it.is_pressed)
    }

    fn sessions(&self, relay: &Address) -> usize {
        self.profiles.get(relay).map_or(0, |it| it.sessions)
    }
}

fn urls<'a>(seats: impl IntoIterator<Item = &'a Seat>, most: usize) -> Vec<String> {
    let urls = seats.into_iter().filter_map(|it| it.url.clone());
    urls.take(most).collect()
}

impl Outlook<'_> {
    /// As [`Placement::homes`], without those that have yet to open a large store, unless none has it open.
    fn homes(&self, store: StoreId) -> (Vec<&Seat>, Vec<&Seat>) {
        let (mut homes, others) = self.placement.homes(store);
        let is_ready = |it: &&Seat| {
            let lease = self.roll.leases.get(&it.address);
            lease.is_some_and(|lease| !lease.declined.contains(&store))
        };
        if self.placement.is_large(store) && homes.iter().any(is_ready) {
            homes.retain(is_ready);
        }
        (homes, others)
    }

    fn on_arrival(&self, inquiry: Inquiry, fellows: usize) -> Directions {
        let (mut homes, others) = self.homes(inquiry.store);
        let place = homes.iter().position(|it| it.address == *self.own);
        // Devices are given only a few relays, and a large store's would all stay on those of them that are its homes.
        let has_its_share = (self.placement.share_of_a_home(inquiry.store, homes.len()))
            .is_some_and(|share| fellows > share + share / 4);
        let should_leave =
            !inquiry.stays && (place.is_none() || has_its_share || self.roll.is_pressed(self.own));
        if let Some(away) = should_leave
            .then(|| self.away(inquiry.store, None))
            .flatten()
        {
            return away;
        }
        // The device comes back here next time, and goes to the next home if this one fails.
        homes.rotate_left(place.unwrap_or_default());
        if self.placement.is_large(inquiry.store)
            && let Some((_, fallbacks)) = homes.split_first_mut()
        {
            fallbacks.shuffle(&mut rand::rng());
        }
        // A device waits for each silent relay in turn, so the next must not be lost with this one's zone.
        span_zones(&mut homes);
        // In a cluster of three, a device's own list is as good as any.
        let (mut homes, mut others) = match self.placement.seats().len() <= HOMES {
            true => (Vec::new(), [homes, others].concat()),
            false => (homes, others),
        };
        others.extend(homes.drain(homes.len().min(HOMES)..));
        Directions {
            is_sent_away: false,
            homes: urls(homes, HOMES),
            others: urls(others, OTHERS_TOLD),
        }
    }

    /// Directions to a store's other homes, beginning with `first`. There are none if no home could take the device.
    fn away(&self, store: StoreId, first: Option<&Address>) -> Option<Directions> {
        let (mut homes, mut others) = self.homes(store);
        homes.retain(|it| it.address != *self.own && !self.roll.is_pressed(&it.address));
        others.retain(|it| it.address != *self.own);
        if self.placement.is_large(store) {
            homes.shuffle(&mut rand::rng());
        }
        homes.sort_by_key(|it| (Some(&it.address) != first, !it.is_settled));
        let homes = urls(homes, HOMES);
        (!homes.is_empty()).then(|| Directions {
            is_sent_away: true,
            homes,
            others: urls(others, OTHERS_TOLD),
        })
    }

    /// How many devices each other relay should get from this one in a second. Every relay may be sending some, on news
    /// that is seconds old, so each closes only a small part of the gap.
    fn allowances(&self, sessions: usize) -> BTreeMap<&Address, usize> {
        let (seats, is_pressed) = (self.placement.seats(), self.roll.is_pressed(self.own));
        let allowance = |it: &Seat| {
            let theirs = self.roll.sessions(&it.address);
            match is_pressed {
                _ if !it.is_settled || self.roll.is_pressed(&it.address) => 0,
                true => sessions.div_ceil(SHED_ONE_IN * (seats.len() - 1).max(1)),
                false if sessions <= theirs + theirs / 4 + FEW => 0,
                false => (sessions - theirs).div_ceil(4 * seats.len()),
            }
        };
        let others = seats.iter().filter(|it| it.address != *self.own);
        others.map(|it| (&it.address, allowance(it))).collect()
    }

    /// Makes one second's moves: of devices whose store has no home here, and to homes that have far fewer.
    fn rebalance(&self, visitors: &Visitors) {
        let (mut allowances, mut left) = (self.allowances(visitors.count()), MOVES_A_SECOND);
        let mut homes_of = BTreeMap::new();
        visitors.send_away(|visit: Visit| {
            let may_stay_for = if visit.stays {
                STAYS_FOR
            } else {
                SETTLED_AFTER
            };
            if left == 0 || !visit.is_directed || visit.age < may_stay_for {
                return None;
            }
            let homes = (homes_of.entry(visit.store)).or_insert_with(|| self.homes(visit.store).0);
            let mut first = None;
            if homes.iter().any(|it| it.address == *self.own) {
                let has_room = |it: &&&Seat| allowances.get(&it.address).is_some_and(|it| *it > 0);
                let emptier = &homes.iter().find(has_room)?.address;
                *allowances.get_mut(emptier)? -= 1;
                first = Some(emptier);
            }
            let directions = self.away(visit.store, first)?;
            left -= 1;
            Some(Some(directions))
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::placement::tests::roll;

    const STORE: StoreId = StoreId([0; 16]);

    /// Sixty relays in three zones, all of which are homes of a store with 65,000 devices.
    fn cluster() -> (Roll, Placement) {
        let mut roll = roll(60, &["a", "b", "c"]);
        let profile = Arc::make_mut(roll.profiles.get_mut("0").unwrap());
        profile.widths.insert(STORE, width_for(65_000).unwrap());
        let placement = Placement::of(&roll);
        (roll, placement)
    }

    fn arrive((roll, placement): &(Roll, Placement), own: &Address, fellows: usize) -> Directions {
        let outlook = Outlook {
            own,
            placement,
            roll,
        };
        let (store, stays) = (STORE, false);
        outlook.on_arrival(Inquiry { store, stays }, fellows)
    }

    fn relay_at(url: &str) -> Address {
        url.trim_start_matches("wss://").into()
    }

    #[test]
    fn a_device_of_a_large_store_is_told_of_a_home_in_each_zone() {
        let cluster = cluster();
        for own in cluster.0.leases.keys() {
            let homes = arrive(&cluster, own, 0).homes;
            let zone = |url: &String| &cluster.0.profiles[&relay_at(url)].zone;
            assert_eq!(BTreeSet::from_iter(homes.iter().map(zone)).len(), 3);
            assert_eq!(relay_at(&homes[0]), *own);
        }
    }

    #[test]
    fn no_device_is_sent_to_a_home_that_is_still_opening_its_large_store() {
        let mut cluster = cluster();
        let ready = ["1", "2", "3"].map(Address::from);
        for (relay, lease) in &mut cluster.0.leases {
            lease
                .declined
                .extend((!ready.contains(relay)).then_some(STORE));
        }
        for own in cluster.0.leases.keys() {
            let directions = arrive(&cluster, own, 0);
            assert_eq!(directions.is_sent_away, !ready.contains(own));
            let homes = BTreeSet::from_iter(directions.homes.iter().map(|it| relay_at(it)));
            assert_eq!(homes, ready.clone().into());
        }
    }

    #[test]
    fn a_large_stores_devices_do_not_all_stay_on_the_one_relay_that_they_were_given() {
        let (cluster, mut present) = (cluster(), BTreeMap::<Address, usize>::new());
        for _ in 0..65_000 {
            let mut relay = Address::from("7");
            loop {
                let directions =
                    arrive(&cluster, &relay, *present.entry(relay.clone()).or_default());
                if !directions.is_sent_away {
                    break *present.get_mut(&relay).unwrap() += 1;
                }
                relay = relay_at(&directions.homes[0]);
            }
        }
        assert!(present.values().all(|it| *it < 1_400), "{present:?}");
    }
}
