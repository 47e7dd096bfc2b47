use std::{collections::BTreeSet, sync::Arc};

use super::*;

fn stores() -> impl Iterator<Item = StoreId> {
    Shard::all().map(|shard| *shard.stores().start())
}

/// The relays are called "0", "1" and so on, and take turns in the zones.
pub(crate) fn roll(relays: usize, zones: &[&str]) -> Roll {
    let mut roll = Roll::default();
    for number in 0..relays {
        let lease = Lease {
            log_format: MARK,
            standing: SequencerRank::Settled,
            declined: BTreeSet::new(),
            unreachable: BTreeSet::new(),
        };
        let zone = zones.iter().cycle().nth(number).map(ToString::to_string);
        let profile = Profile {
            is_beside_leader: zone.as_deref() == Some("leader's"),
            zone,
            url: Some(format!("wss://{number}")),
            ..Profile::default()
        };
        roll.leases.insert(number.to_string(), lease);
        roll.profiles.insert(number.to_string(), profile.into());
    }
    roll
}

fn sequencers(roll: &Roll) -> Vec<Address> {
    let placement = Placement::of(roll);
    let of = |store| placement.sequencer(store, |_| true).unwrap().clone();
    stores().map(of).collect()
}

fn share(roll: &Roll, relay: &str) -> usize {
    sequencers(roll).iter().filter(|it| *it == relay).count()
}

fn homes(placement: &Placement, store: StoreId) -> Vec<Address> {
    let (homes, _) = placement.homes(store);
    homes.iter().map(|it| it.address.clone()).collect()
}

#[test]
fn stores_spread_over_the_relays_and_only_a_lost_relays_stores_move_to_a_relay_that_follows_them() {
    for relays in [3, 24, 54] {
        let (before, mut after) = (roll(relays, &[]), roll(relays, &[]));
        let (even, sequenced) = (stores().count() / relays, sequencers(&before));
        for relay in before.leases.keys() {
            let share = sequenced.iter().filter(|it| *it == relay).count();
            assert!(
                (even * 6 / 10..even * 14 / 10).contains(&share),
                "{share} of {even}"
            );
        }
        after.leases.remove("0");
        let placement = Placement::of(&before);
        for ((store, was), now) in stores().zip(sequenced).zip(sequencers(&after)) {
            assert!(was == now || was == "0" && homes(&placement, store).contains(&now));
        }
    }
}

#[test]
fn a_new_relay_follows_its_stores_before_it_sequences_any() {
    let mut roll = roll(8, &[]);
    roll.leases.get_mut("0").unwrap().standing = SequencerRank::Settling;
    assert_eq!(share(&roll, "0"), 0);
    assert!(
        Placement::of(&roll)
            .shards_ranking(&"0".into(), HOMES)
            .len()
            > 1_200
    );
}

#[test]
fn a_store_that_all_its_homes_decline_goes_to_another_relay() {
    let (placement, store) = (Placement::of(&roll(8, &[])), StoreId::default());
    let homes = homes(&placement, store);
    let sequencer = placement.sequencer(store, |it| !homes.contains(it));
    assert_eq!(sequencer, Some(&placement.homes(store).1[0].address));
}

#[test]
fn a_draining_relay_is_no_home_and_keeps_only_the_stores_that_all_others_decline() {
    let mut roll = roll(3, &[]);
    roll.leases.get_mut("0").unwrap().standing = SequencerRank::Draining;
    assert_eq!(share(&roll, "0"), 0);
    let placement = Placement::of(&roll);
    assert!(stores().all(|store| homes(&placement, store).len() == 2));
    let last = placement.sequencer(StoreId::default(), |it| it == "0");
    assert_eq!(last.unwrap(), "0");
}

#[test]
fn a_sequencer_is_passed_over_only_when_most_relays_cannot_reach_it() {
    let mut roll = roll(3, &[]);
    let before = share(&roll, "0");
    let shares = ["1", "2"].map(|relay| {
        (roll.leases.get_mut(relay).unwrap().unreachable).insert("0".into());
        share(&roll, "0")
    });
    assert_eq!(shares, [before, 0]);
}

#[test]
fn a_large_store_has_more_homes_and_keeps_its_first() {
    let (mut roll, store) = (roll(24, &[]), StoreId::default());
    let small = homes(&Placement::of(&roll), store);
    assert_eq!([512, 513, 5_000].map(width_for), [None, Some(3), Some(16)]);
    let profile = Arc::make_mut(roll.profiles.get_mut("7").unwrap());
    profile.widths.insert(store, 16);
    let large = homes(&Placement::of(&roll), store);
    assert_eq!((large.len(), &large[..HOMES]), (16, &small[..]));
}

#[test]
fn a_stores_homes_span_the_zones_and_its_sequencer_is_beside_etcds_leader() {
    for zones in [&["leader's", "b"][..], &["leader's", "b", "c"]] {
        let roll = roll(24, zones);
        let placement = Placement::of(&roll);
        for (store, sequencer) in stores().zip(sequencers(&roll)) {
            let homes = homes(&placement, store);
            let spanned = BTreeSet::from_iter(homes.iter().map(|it| &roll.profiles[it].zone));
            assert_eq!(spanned.len(), zones.len());
            assert!(roll.profiles[&sequencer].is_beside_leader);
        }
    }
}

#[test]
fn the_first_relay_of_a_zone_that_returns_is_not_given_every_store() {
    let mut roll = roll(17, &["a", "b"]);
    let profile = Arc::make_mut(roll.profiles.get_mut("0").unwrap());
    (profile.zone, profile.is_beside_leader) = (Some("c".into()), true);
    assert!(
        Placement::of(&roll)
            .shards_ranking(&"0".into(), HOMES)
            .len()
            < 1_000
    );
    assert!(share(&roll, "0") < 400);
}
