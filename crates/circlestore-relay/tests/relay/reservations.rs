//! Turns for a guard that fails, and for opening the store's epoch.

use circlestore_protocol::{message::*, *};
use circlestore_relay::Limits;

use crate::world::*;

/// Has a device build a guarded write, and another try to write to the circle before it arrives.
fn race(world: &mut World, guarded: usize, busy: usize, circle: CircleId) -> (bool, bool) {
    world.read_all();
    let (spanning, plain) = (
        world[guarded].guarded(circle),
        world[busy].write(&[circle.into()]),
    );
    let plain = world.submit(busy, &plain).is_ok();
    (world.submit(guarded, &spanning).is_ok(), plain)
}

fn ask_reservation(world: &mut World, who: usize) -> u32 {
    let ToDevice::Reservation { retry_ms } = world.ask(who, &ToRelay::AskReservation) else {
        panic!()
    };
    retry_ms
}

#[test]
fn a_guard_that_fails_gets_a_turn_which_ends_with_its_write() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let rounds = [(); 4].map(|()| race(&mut world, cy, bob, circle));
    assert_eq!(
        rounds,
        [(false, true), (true, false), (false, true), (true, false)]
    );
}

#[test]
fn a_turn_delays_neither_a_removal_nor_writes_elsewhere() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    race(&mut world, cy, bob, circle);
    let write = world[bob].write(&[circle.into()]);
    assert!(matches!(
        world.submit(bob, &write),
        Err(Refusal::Busy { retry_ms: 1.. })
    ));
    world.write(bob, &[STORE]);
    world.remove(bob, circle, cy);
}

#[test]
fn those_who_wait_for_a_turn_ask_again_soon_at_first_and_less_often_as_it_goes_on() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    race(&mut world, cy, bob, circle);
    let write = world[bob].write(&[circle.into()]);
    for (passed, retry_ms) in [(0, 1), (20, 10), (100, 25)] {
        world.pass(passed);
        assert_eq!(
            world.submit(bob, &write).err(),
            Some(Refusal::Busy { retry_ms })
        );
    }
}

#[test]
fn a_device_that_fails_on_purpose_holds_a_circle_for_about_a_quarter_of_the_time() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    world.write(bob, &[circle.into()]);
    world.read(cy);
    let doomed = world[cy]
        .try_write(&[circle.into()], Some(Position::START), 1)
        .unwrap();
    let mut waits = 0;
    for _ in 0..600 {
        assert_eq!(world.submit(cy, &doomed), denied(Denial::GuardFailed));
        let write = world[bob].write(&[circle.into()]);
        waits += usize::from(world.submit(bob, &write).is_err());
        world.pass(50);
    }
    assert!((100..=180).contains(&waits), "{waits}");
}

#[test]
fn a_guarded_write_gets_into_a_busy_circle_over_a_link_whose_round_trip_takes_seconds() {
    for seconds in [3, 5, 9] {
        let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
        let gets_through = |_| {
            world.read_all();
            let guarded = world[cy].guarded(circle);
            for _ in 0..seconds * 4 {
                world.pass(250);
                let write = world[bob].write(&[circle.into()]);
                let _ = world.submit(bob, &write);
                world.read_all();
            }
            world.submit(cy, &guarded).is_ok()
        };
        assert!((0..20).any(gets_through), "{seconds} s");
    }
}

#[test]
fn every_slow_contender_for_a_busy_circle_gets_through() {
    let (mut world, bob, _, circle) = World::with_circle(Limits::default());
    let mut waiting: Vec<_> = (0..5).map(|_| world.user()).collect();
    waiting
        .iter()
        .for_each(|who| _ = world.add(bob, circle, *who));
    for _round_trip in 0..60 {
        world.read_all();
        let writes: Vec<_> = waiting
            .iter()
            .map(|who| world[*who].guarded(circle))
            .collect();
        for _ in 0..8 {
            world.pass(50);
            let write = world[bob].write(&[circle.into()]);
            let _ = world.submit(bob, &write);
        }
        let mut writes = writes.iter();
        waiting.retain(|who| world.submit(*who, writes.next().unwrap()).is_err());
    }
    assert!(waiting.is_empty());
}

#[test]
fn the_remover_has_the_first_turn_to_open_the_store_and_then_one_other_device_at_a_time() {
    let mut world = World::new();
    let (bob, cy, dee) = (world.user(), world.user(), world.user());
    world.revoke(dee);
    assert!(ask_reservation(&mut world, bob) > 0);
    world.pass(900);
    assert_eq!(ask_reservation(&mut world, ADA), 0);
    world.pass(200);
    assert!(
        ask_reservation(&mut world, ADA) > 0,
        "asking does not prolong a reservation"
    );
    assert_eq!(ask_reservation(&mut world, bob), 0);
    assert!(ask_reservation(&mut world, cy) > 0);
    world.open(cy, STORE);
    assert!(
        ask_reservation(&mut world, bob) > 0,
        "the opening is on its way to it"
    );
}

#[test]
fn the_same_holds_for_a_circle_and_an_outsider_gets_no_turn() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let (dee, eve) = (world.user(), world.user());
    [dee, eve]
        .into_iter()
        .for_each(|who| _ = world.add(bob, circle, who));
    let has_turn = |world: &mut World, who| {
        world.ask(who, &ToRelay::AskCircleReservation(circle))
            == ToDevice::Reservation { retry_ms: 0 }
    };
    assert!(!has_turn(&mut world, cy), "the epoch is open");
    world.remove(bob, circle, eve);
    assert!(!has_turn(&mut world, cy));
    world.pass(1100);
    assert_eq!(
        [eve, cy, dee].map(|who| has_turn(&mut world, who)),
        [false, true, false]
    );
    world.open(dee, circle);
    assert!(!has_turn(&mut world, cy), "the opening is on its way to it");
}

/// A write whose part for the circle takes this key. With `after`, it spans and has a guard from behind.
fn taking(
    world: &mut World,
    who: usize,
    circle: CircleId,
    key: u32,
    after: Option<Position>,
) -> Submission {
    let tags = vec![Subject::UniqueValue(key.to_le_bytes().into())];
    let summarised = |audience, tags| UnsealedPart {
        summary: Some(Summary {
            keys_since: Position::START,
            tags,
        }),
        ..UnsealedPart::new(audience, vec![1; 20])
    };
    let mut part = summarised(circle.into(), tags.clone());
    part.guard = after.map(|after| Guard {
        after,
        tags: Some(tags),
        store: Some(StoreGuard {
            after,
            tables: Vec::new(),
        }),
    });
    let store = after.map(|_| summarised(STORE, Vec::new()));
    let parts: Vec<_> = store.into_iter().chain([part]).collect();
    let built =
        world[who].build(|composer, stamp| composer.write(stamp, stamp.number, false, &parts));
    built.unwrap()
}

#[test]
fn a_guard_from_behind_is_checked_beyond_what_the_chain_remembers_and_earns_no_turn() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    world.read_all();
    let after = Some(world[cy].data.position);
    for key in 0..300 {
        let write = taking(&mut world, bob, circle, key, None);
        world.submit(bob, &write).unwrap();
    }
    for key in [0, 299] {
        let late = taking(&mut world, cy, circle, key, after);
        assert_eq!(world.submit(cy, &late), denied(Denial::GuardFailed));
    }
    let write = taking(&mut world, bob, circle, 300, None);
    world.submit(bob, &write).unwrap();
    let write = taking(&mut world, cy, circle, 301, after);
    world.submit(cy, &write).unwrap();
}

/// A write to the store that deletes from a table.
fn deleting(world: &mut World, who: usize, table: u16) -> Submission {
    let part = UnsealedPart {
        summary: Some(Summary {
            keys_since: Position::START,
            tags: vec![Subject::Table(table)],
        }),
        ..UnsealedPart::new(STORE, vec![1; 20])
    };
    let parts = [part];
    let built =
        world[who].build(|composer, stamp| composer.write(stamp, stamp.number, false, &parts));
    built.unwrap()
}

#[test]
fn a_guard_against_the_stores_deletes_gets_a_turn_which_holds_up_no_other_table() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let rounds = [(); 2].map(|()| {
        world.read_all();
        let after = world[cy].data.position;
        let mut part = UnsealedPart::new(circle.into(), vec![1; 20]);
        let store = StoreGuard::of_a_current_author(after, vec![Tag::of_table(1)]);
        part.guard = Some(Guard {
            store: Some(store),
            ..Guard::against_any_write(after)
        });
        let parts = [UnsealedPart::new(STORE, vec![1; 20]), part];
        let guarded =
            world[cy].build(|composer, stamp| composer.write(stamp, stamp.number, false, &parts));
        let elsewhere = deleting(&mut world, ADA, 2);
        world.submit(ADA, &elsewhere).unwrap();
        let rival = deleting(&mut world, bob, 1);
        let rival = world.submit(bob, &rival).is_ok();
        (world.submit(cy, &guarded.unwrap()).is_ok(), rival)
    });
    assert_eq!(rounds, [(false, true), (true, false)]);
}
