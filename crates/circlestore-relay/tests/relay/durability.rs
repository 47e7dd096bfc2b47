//! Nothing is said before it is durable, and damage stops the store.

use std::sync::Arc;

use circlestore_protocol::{message::*, *};
use circlestore_relay::{Alarm, Limits, testing::Stepped};

use crate::world::*;

fn alarm(world: &World) -> Option<Alarm> {
    world.relay.hub().alarms().into_values().next()
}

fn commit(world: &mut World) {
    world.engine.commit();
    world.read_all();
}

#[test]
fn nothing_is_acknowledged_refused_or_delivered_before_it_is_durable() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    world.read_all();
    world.engine.hold_appends(true);
    let (first, guarded) = (
        world[bob].write(&[STORE, circle.into()]),
        world[cy].guarded(circle),
    );
    world.post(bob, &first);
    world.post(bob, &first);
    world.post(cy, &guarded);
    world.pass(1_000);
    assert_eq!(
        [ADA, bob, cy].map(|who| (world.answer(who), world[who].writes.len())),
        [const { (None, 0) }; 3]
    );

    commit(&mut world);
    assert!(
        matches!(world[bob].inbox.make_contiguous(), [ToDevice::Saved(a), ToDevice::Saved(b)] if a == b)
    );
    assert!(
        matches!(world.answer(cy), Some(ToDevice::Refused { at, .. }) if at == world[cy].data.position)
    );
    assert_eq!(world[ADA].writes.len(), 1);
}

#[test]
fn what_arrives_during_one_append_shares_the_next() {
    let mut world = World::new();
    world.engine.hold_appends(true);
    for _ in 0..50 {
        let write = world[ADA].write(&[STORE]);
        world.post(ADA, &write);
    }
    commit(&mut world);
    assert_eq!(world[ADA].inbox.len(), 1);
    commit(&mut world);
    assert_eq!(world[ADA].inbox.len(), 50);
}

/// Two of Ada's writes, each in an append of its own that the engine holds.
fn with_two_appends_under_way() -> World {
    let mut world = World::new();
    world.engine.hold_appends(true);
    for _ in 0..2 {
        let write = world[ADA].write(&[STORE]);
        world.post(ADA, &write);
        world.pass(5);
    }
    world
}

#[test]
fn an_append_does_not_wait_for_a_slow_one_ahead_of_it() {
    let mut world = with_two_appends_under_way();
    world.engine.commit();
    world.engine.commit();
    world.read_all();
    assert_eq!(world[ADA].inbox.len(), 2);
}

#[test]
fn an_append_that_overtakes_the_one_ahead_is_made_again_and_answered_in_order() {
    let mut world = with_two_appends_under_way();
    assert!(world.engine.overtake());
    commit(&mut world);
    assert_eq!((world[ADA].inbox.len(), world.head()), (0, Position(1)));
    commit(&mut world);
    assert_eq!((world[ADA].inbox.len(), world.head()), (1, Position(2)));
    commit(&mut world);
    assert!(matches!(
        world[ADA].inbox.make_contiguous(),
        [ToDevice::Saved(a), ToDevice::Saved(b)] if [a.position.0, b.position.0] == [2, 3]
    ));
}

#[test]
fn the_appends_behind_one_that_overtook_go_again_with_it_as_one() {
    let mut world = with_two_appends_under_way();
    let third = world[ADA].write(&[STORE]);
    world.post(ADA, &third);
    assert!(world.engine.overtake());
    (0..4).for_each(|_| commit(&mut world));
    assert_eq!(world[ADA].inbox.len(), 3);
    assert!(!world.engine.has_held_append());
}

#[test]
fn an_append_that_overlaps_a_failed_one_saves_and_acknowledges_nothing() {
    let mut world = with_two_appends_under_way();
    world.engine.discard();
    world.engine.commit();
    assert_eq!(world.answer(ADA), bye(CloseReason::Unavailable));
    assert_eq!(world.head(), Position(1));
}

#[test]
fn a_failed_append_takes_all_that_was_admitted_behind_it_and_refuses_nothing() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    world.read_all();
    world.engine.hold_appends(true);
    let (users, decided_at) = (vec![world[cy].user()], world.head());
    let removal = world[bob].change(Intent::Remove {
        circle,
        users,
        decided_at,
        destroy: false,
    });
    let write = world[cy].write(&[circle.into()]);
    world.post(bob, &removal);
    world.post(cy, &write);
    world.engine.discard();
    world.engine.hold_appends(false);
    assert_eq!(
        [world.answer(bob), world.answer(cy)],
        [bye(CloseReason::Unavailable), bye(CloseReason::Unavailable)]
    );
    world.reconnect(cy);
    assert_eq!(world.submit(cy, &write), Ok(decided_at.next()));
}

#[test]
fn a_write_is_saved_once_whether_the_crash_came_before_or_after_its_commit() {
    for was_durable in [false, true] {
        let mut world = World::new();
        world.engine.hold_appends(true);
        let write = world[ADA].write(&[STORE]);
        world.post(ADA, &write);
        world.restart();
        if was_durable {
            world.engine.commit()
        } else {
            world.engine.discard()
        }
        world.engine.hold_appends(false);
        assert_eq!(
            matches!(world.reconnect(ADA)[0], ToDevice::Own(_)),
            was_durable
        );
        assert_eq!(
            (world.submit(ADA, &write), world.head()),
            (Ok(Position(2)), Position(2))
        );
    }
}

#[test]
fn a_sequencer_that_another_has_overtaken_acknowledges_nothing() {
    let mut world = World::new();
    let bob = world.user();
    world.read_all();
    world.engine.hold_appends(true);
    let (adas, bobs) = (world[ADA].write(&[STORE]), world[bob].write(&[STORE]));
    world.post(ADA, &adas);
    let mut first = std::mem::replace(
        &mut world.relay,
        Stepped::new(world.engine.clone(), Limits::default(), 2),
    );
    world.reconnect(bob);
    world.engine.hold_appends(false);
    let position = world.submit(bob, &bobs).unwrap();

    world.engine.commit();
    std::mem::swap(&mut world.relay, &mut first);
    assert_eq!(world.answer(ADA), bye(CloseReason::Unavailable));
    world.reconnect(ADA);
    assert_eq!(world.submit(ADA, &adas), Ok(position.next()));
    assert_eq!(world[ADA].writes.len(), 2);
}

#[test]
fn a_draining_relay_first_answers_what_it_has_taken() {
    let mut world = World::new();
    world.engine.hold_appends(true);
    let write = world[ADA].write(&[STORE]);
    world.post(ADA, &write);
    world.relay.hub().drain();
    assert_eq!(world.answer(ADA), None);
    commit(&mut world);
    assert!(matches!(world.answer(ADA), Some(ToDevice::Saved(_))));
    assert_eq!(world.answer(ADA), bye(CloseReason::Stopping));
}

#[test]
fn a_restart_reads_only_the_log_since_the_snapshot_and_a_flipped_bit_before_it_stops_the_store_when_read()
 {
    let (mut world, bob, cy, circle) = World::with_circle(Limits {
        snapshot_bytes: 1,
        ..Limits::default()
    });
    world.disconnect(cy);
    let early = world.write(bob, &[circle.into()]);
    (0..100).for_each(|_| _ = world.write(bob, &[circle.into()]));
    world.engine.damage(world[ADA].store(), |log| {
        Arc::make_mut(&mut log[early.0 as usize - 1])
            .record
            .entry
            .stamp
            .number ^= 1
    });
    world.restart();
    world.reconnect(bob);
    world.write(bob, &[circle.into()]);

    assert_eq!(world.reconnect(cy).pop(), bye(CloseReason::Unavailable));
    assert!(world[cy].writes.is_empty());
    assert!(matches!(alarm(&world), Some(Alarm::Damaged(at)) if at == early));
    assert_eq!(world.answer(bob), bye(CloseReason::Unavailable));
    assert_eq!(
        (world.reconnect(ADA).pop(), world.metric("stopped_stores")),
        (bye(CloseReason::Unavailable), 1)
    );
}

#[test]
fn a_record_that_an_index_has_lost_stops_the_store() {
    for lost in [0, 2] {
        let (mut world, bob, cy, circle) = World::with_circle(Limits {
            tail_bytes: 0,
            ..Limits::default()
        });
        world.read(cy);
        world.disconnect(cy);
        let lost = [(); 3].map(|()| world.write(bob, &[circle.into()]))[lost];
        world.write(bob, &[STORE]);
        world.engine.damage(world[ADA].store(), |log| {
            Arc::make_mut(&mut log[lost.0 as usize - 1])
                .record
                .priors
                .clear()
        });
        assert_eq!(world.reconnect(cy).pop(), bye(CloseReason::Unavailable));
        assert!(matches!(alarm(&world), Some(Alarm::Damaged(at)) if at == lost));
    }
}

#[test]
fn a_damaged_wrap_stops_the_store() {
    let mut world = World::new();
    world.engine.damage(world[ADA].store(), |log| {
        Arc::make_mut(&mut log[0]).wraps[0].wrap.epoch = Epoch(1)
    });
    world.restart();
    (world[ADA].roster, world[ADA].data) = Default::default();
    assert_eq!(world.reconnect(ADA).pop(), bye(CloseReason::Unavailable));
    assert!(matches!(alarm(&world), Some(Alarm::Damaged(Position(1)))));
}

#[test]
fn a_head_that_goes_backwards_stops_the_store_now_and_after_a_restart() {
    let mut world = World::with(Limits {
        snapshot_bytes: 1,
        ..Limits::default()
    });
    (0..20).for_each(|_| _ = world.write(ADA, &[STORE]));
    world
        .engine
        .damage(world[ADA].store(), |log| log.truncate(2));
    world.pass(250);
    assert_eq!(world.answer(ADA), bye(CloseReason::Unavailable));
    assert!(matches!(
        alarm(&world),
        Some(Alarm::RolledBack {
            seen: Position(21),
            head: Position(2)
        })
    ));
    world.restart();
    assert_eq!(world.reconnect(ADA).pop(), bye(CloseReason::Unavailable));
    assert!(matches!(alarm(&world), Some(Alarm::RolledBack { .. })));
}

#[test]
fn a_relay_restored_from_a_backup_says_so_even_once_its_log_is_long_again() {
    let mut world = World::new();
    let bob = world.user();
    world.read_all();
    let backup = world.engine.backup();
    let late = world.user();
    world.write(ADA, &[STORE]);
    for writes in [0, 10] {
        world.engine = backup.backup();
        world.restart();
        world.reconnect(bob);
        (0..writes).for_each(|_| _ = world.write(bob, &[STORE]));
        for who in [ADA, late] {
            assert_eq!(world.reconnect(who), [ToDevice::Parted]);
        }
    }
    assert!(alarm(&world).is_none(), "a device's word stops no store");
}

#[test]
fn the_same_steps_give_the_same_bytes() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    world.read_all();
    let writes: Vec<_> = [bob, cy]
        .repeat(20)
        .into_iter()
        .map(|who| (who, world[who].guarded(circle)))
        .collect();
    let (engine, devices) = (world.engine.backup(), world.devices.clone());
    let mut transcript = || {
        (world.engine, world.devices) = (engine.backup(), devices.clone());
        world.restart();
        [ADA, bob, cy]
            .iter()
            .for_each(|who| _ = world.reconnect(*who));
        world.engine.hold_appends(true);
        writes
            .iter()
            .for_each(|(who, write)| world.post(*who, write));
        world.engine.commit();
        world.pass(2_000);
        let connections = [ADA, bob, cy].map(|who| world.devices[who].1);
        connections.map(|it| std::iter::from_fn(|| world.relay.receive(it)).collect::<Vec<_>>())
    };
    let first = transcript();
    assert!(first[bob].len() > 20 && (0..10).all(|_| transcript() == first));
}

#[test]
fn a_stopping_relay_says_so_to_a_device_that_it_would_serve() {
    for (wire, reason) in [
        (603, CloseReason::UpdateNeeded),
        (
            circlestore_protocol::message::VERSION,
            CloseReason::Stopping,
        ),
    ] {
        let mut world = World::new();
        let (connection, nonce) = world.challenged();
        let mut hello = world[ADA].hello(&nonce);
        if let ToRelay::Hello(hello) = &mut hello {
            hello.versions.wire = wire;
        }
        world
            .relay
            .send(connection, circlestore_protocol::codec::encode(&hello));
        world.relay.hub().drain();
        world.pass(1000);
        assert_eq!(
            std::iter::from_fn(|| world.receive(connection)).last(),
            bye(reason)
        );
    }
}
