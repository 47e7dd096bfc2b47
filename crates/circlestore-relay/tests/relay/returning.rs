//! Many devices come back at once, and what each costs decides whether any gets through.

use circlestore_protocol::{Position, codec::encode, message::*};
use circlestore_relay::{Limits, testing::ConnectionId};

use crate::{device::Device, world::*};

#[test]
fn a_device_that_missed_writes_changes_and_a_new_key_is_served_from_memory() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits {
        page_bytes: 1000,
        ..Limits::default()
    });
    let leaver = world.user();
    world.disconnect(cy);
    let mut missed: Vec<_> = (0..30)
        .map(|_| world.write(bob, &[STORE, circle.into()]))
        .collect();
    world.revoke(leaver);
    world.open(ADA, STORE);
    missed.push(world.write(bob, &[STORE, circle.into()]));

    let reads = world.metric("engine_reads_total");
    world.reconnect(cy);
    assert!(
        missed
            .iter()
            .all(|at| world[cy].shown(*at) == [STORE, circle.into()])
    );
    world.write(cy, &[STORE]);
    assert_eq!(world.metric("engine_reads_total"), reads);
}

#[test]
fn a_busy_store_has_the_memory_that_others_leave_and_gives_back_their_share() {
    const MEMORY: u64 = 60_000;
    let mut world = World::with(Limits {
        tail_bytes: MEMORY as usize,
        ..Limits::default()
    });
    let (second, found) = Device::founder();
    world.enrol(second.store(), found);
    let second = world.adopt(second);
    for writer in [ADA, second] {
        (0..200).for_each(|_| _ = world.write(writer, &[STORE]));
        world.pass(1000);
        assert!((MEMORY * 9 / 10..=MEMORY).contains(&world.metric("tail_bytes")));
    }
    world.disconnect(second);
    let reads = world.metric("engine_reads_total");
    let away = world[second].clone();
    world.reconnect(second);
    (0..10).for_each(|_| _ = world.write(second, &[STORE]));
    world.greet(&mut away.clone());
    assert_eq!(
        world.metric("engine_reads_total"),
        reads,
        "the second store has a tail too"
    );
}

#[test]
fn a_device_is_asked_to_wait_while_the_engine_answers_others_and_not_when_it_answers_nobody() {
    let mut world = World::with(Limits {
        tail_bytes: 0,
        ..Limits::default()
    });
    let users = [world.user(), world.user()];
    users.iter().for_each(|who| world.disconnect(*who));
    world.write(ADA, &[STORE]);
    world.pass(5000);

    world.engine.allow_reads(0);
    let [_, queued] = users.map(|who| say_hello(&mut world, who));
    world.pass(2000);
    assert_eq!(world.receive(queued), None);

    world.engine.allow_reads(1);
    world.pass(600);
    assert_eq!(world.receive(queued), Some(ToDevice::Wait));
    world.pass(1000);
    while world.receive(queued).is_some() {}
    world.pass(2000);
    assert_eq!(world.receive(queued), None);

    world.engine.allow_reads(usize::MAX);
    let mut rest = std::iter::from_fn(|| world.receive(queued));
    assert!(rest.any(|message| matches!(message, ToDevice::Welcome { .. })));
}

/// So many devices, which have missed 40 writes that the relay no longer has in memory.
fn far_behind(count: usize) -> (World, Vec<usize>, Vec<Position>) {
    let mut world = World::with(Limits {
        tail_bytes: 4_000,
        page_bytes: 2_000,
        ..Limits::default()
    });
    let users: Vec<_> = (0..count).map(|_| world.user()).collect();
    users.iter().for_each(|who| _ = world.reconnect(*who));
    users.iter().for_each(|who| world.disconnect(*who));
    let missed = (0..40).map(|_| world.write(ADA, &[STORE])).collect();
    world.pass(1_000);
    (world, users, missed)
}

#[test]
fn devices_that_return_together_share_their_reads_of_the_engine() {
    let (mut world, users, missed) = far_behind(40);
    let before = world.metric("engine_reads_total");
    world.reconnect(users[0]);
    let alone = world.metric("engine_reads_total") - before;

    world.engine.allow_reads(0);
    users[1..].iter().for_each(|who| _ = world.reconnect(*who));
    for _ in 0..users.len() as u64 * alone {
        world.engine.allow_reads(1);
        world.read_all();
    }
    for who in users {
        assert!(missed.iter().all(|at| world[who].shown(*at) == [STORE]));
    }
    let together = world.metric("engine_reads_total") - before - alone;
    assert!(alone > 3 && together < 6 * alone, "{alone} {together}");
}

#[test]
fn a_device_that_is_level_does_not_queue_behind_those_that_return() {
    let (mut world, users, _) = far_behind(20);
    world.reconnect(users[0]);
    let circle = world.circle(ADA, &[]);
    world.write(ADA, &[circle.into()]);
    (0..40).for_each(|_| _ = world.write(ADA, &[STORE]));
    world.pass(1_000);
    world.read(users[0]);

    world.engine.allow_reads(0);
    users[1..].iter().for_each(|who| _ = world.reconnect(*who));
    let before = world.metric("engine_reads_total");
    world.add(ADA, circle, users[0]);
    world.read(users[0]);
    assert_eq!(
        world.metric("engine_reads_total"),
        before + 1,
        "its read of the circle's roster has reached the engine"
    );
}

#[test]
fn a_store_that_nobody_follows_gives_up_its_memory_to_one_that_many_do() {
    const MEMORY: u64 = 60_000;
    let mut world = World::with(Limits {
        tail_bytes: MEMORY as usize,
        ..Limits::default()
    });
    let (idle, found) = Device::founder();
    world.enrol(idle.store(), found);
    let idle = world.adopt(idle);
    (0..200).for_each(|_| _ = world.write(idle, &[STORE]));
    world.disconnect(idle);

    let users: Vec<_> = (0..20).map(|_| world.user()).collect();
    world.read_all();
    world.disconnect(users[0]);
    for _ in 0..50 {
        world.write(ADA, &[STORE]);
        world.pass(250);
    }
    let reads = world.metric("engine_reads_total");
    world.reconnect(users[0]);
    assert_eq!(world.metric("engine_reads_total"), reads);
}

pub fn say_hello(world: &mut World, who: usize) -> ConnectionId {
    let (connection, nonce) = world.challenged();
    let hello = encode(&world[who].hello(&nonce));
    world.relay.send(connection, hello);
    connection
}

#[test]
fn queued_writes_to_the_store_are_let_in_at_a_pace_and_no_others_wait() {
    let (mut world, bob, _, circle) = World::with_circle(Limits {
        queued_bytes_per_second: 8000,
        ..Limits::default()
    });
    let offer = |world: &mut World, audience| {
        let submission = world[bob].write(&[audience]);
        world.send(
            bob,
            &ToRelay::Submit {
                folded: None,
                attempt: 1,
                queued: true,
                submission: submission.clone(),
            },
        );
        world.outcome(bob, &submission).err()
    };
    let refusals: Vec<_> = (0..40).map(|_| offer(&mut world, STORE)).collect();
    assert_eq!(refusals[..3], [None; 3]);
    let Some(Refusal::Busy { retry_ms }) = refusals[39] else {
        panic!("{refusals:?}")
    };

    assert_eq!(offer(&mut world, circle.into()), None);
    (0..40).for_each(|_| _ = world.write(ADA, &[STORE]));
    world.pass(retry_ms.into());
    assert_eq!(offer(&mut world, STORE), None);
    assert!(
        (0..40).any(|_| offer(&mut world, STORE).is_some()),
        "waiting does not make its writes live ones"
    );
}

#[test]
fn a_device_hears_that_it_is_removed_before_it_is_refused_a_chunk() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let slow_rounds = Limits {
        blocks_per_second: Some(1),
        ..Limits::default()
    };
    world.relay = circlestore_relay::testing::Stepped::new(world.engine.clone(), slow_rounds, 1);
    [bob, cy]
        .into_iter()
        .for_each(|who| _ = world.reconnect(who));
    world.write(bob, &[STORE]);
    world.remove(bob, circle, cy);

    let (connection, hash) = (world.devices[cy].1, circlestore_protocol::Hash::default());
    world.send(
        cy,
        &ToRelay::GetChunk {
            audience: circle.into(),
            hash,
        },
    );
    let told: Vec<_> = std::iter::from_fn(|| world.receive(connection)).collect();
    assert!(
        matches!(
            told[..],
            [
                ..,
                ToDevice::Rosters { .. },
                ToDevice::Block(_),
                ToDevice::Chunk { bytes: None, .. }
            ]
        ),
        "{told:?}"
    );
}

#[test]
fn a_flood_of_writes_to_other_peoples_circles_leaves_a_device_one_block_behind() {
    let (mut world, bob, _, circle) = World::with_circle(Limits {
        page_bytes: 2000,
        ..Limits::default()
    });
    world.disconnect(ADA);
    (0..200).for_each(|_| _ = world.write(bob, &[circle.into()]));
    let (last, blocks) = (world.write(bob, &[STORE]), world[ADA].blocks);
    world.reconnect(ADA);
    assert_eq!(
        (world[ADA].data.position, world[ADA].blocks - blocks),
        (last, 1)
    );
}

#[test]
fn a_chunk_that_many_ask_for_at_once_is_read_once() {
    let mut world = World::new();
    let readers = [world.user(), world.user(), world.user()];
    let hash = world.full_checkpoint(ADA, STORE).chunk;
    world.engine.allow_reads(0);
    readers.iter().for_each(|who| {
        world.send(
            *who,
            &ToRelay::GetChunk {
                audience: STORE,
                hash,
            },
        )
    });
    world.engine.allow_reads(usize::MAX);
    for who in readers {
        assert!(matches!(
            world.answer(who),
            Some(ToDevice::Chunk { bytes: Some(_), .. })
        ));
    }
    assert_eq!(world.metric("chunk_reads_total"), 1);
}
