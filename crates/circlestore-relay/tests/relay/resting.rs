//! A device that is off screen, and has ended its session but kept its connection.

use circlestore_protocol::{Intent, message::*};
use circlestore_relay::Limits;

use crate::world::*;

const RESTING: ToDevice = ToDevice::Resting {
    heartbeat_ms: 120_000,
};

/// Returns the challenge of the connection on which the device now rests.
fn rest(world: &mut World, who: usize) -> [u8; 16] {
    let (connection, nonce) = world.challenged();
    world.devices[who].1 = connection;
    world.send(who, &world[who].hello(&nonce));
    world.read(who);
    world[who].inbox.clear();
    let position = world[who].roster.position;
    assert_eq!(world.ask(who, &ToRelay::Rest(position)), RESTING);
    nonce
}

#[test]
fn it_is_sent_only_a_slow_heartbeat_until_it_says_hello_again() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let nonce = rest(&mut world, cy);
    let blocks = world[cy].blocks;
    let mut written = Vec::new();
    for _ in 0..11 {
        written.push(world.write(bob, &[STORE, circle.into()]));
        world.pass(10_000);
    }
    assert_eq!(world.answer(cy), None);
    world.pass(10_000);
    assert_eq!((world.answer(cy), world.answer(cy)), (Some(RESTING), None));
    assert_eq!(world[cy].blocks, blocks);
    assert_eq!(world.metric("resting_devices"), 1);

    assert_eq!(world.ask(cy, &world[cy].hello(&nonce)), ToDevice::Again);
    assert!(written.iter().all(|at| world[cy].shown(*at).len() == 2));
    assert_eq!(world.metric("resting_devices"), 0);
}

fn wake_to_send(world: &mut World, who: usize, nonce: &[u8; 16]) {
    let ToRelay::Hello(mut hello) = world[who].hello(nonce) else {
        unreachable!()
    };
    hello.woke_to_send = true;
    assert_eq!(world.ask(who, &ToRelay::Hello(hello)), ToDevice::Again);
    assert!(matches!(world.answer(who), Some(ToDevice::Welcome { .. })));
}

#[test]
fn its_write_waits_for_no_read_from_the_engine_however_long_it_has_rested() {
    let (mut world, bob, cy, _) = World::with_circle(Limits {
        tail_bytes: 10_000,
        ..Limits::default()
    });
    world.write(bob, &[STORE]);
    let nonce = rest(&mut world, cy);
    (0..50).for_each(|_| _ = world.write(bob, &[STORE]));
    world.pass(1_000);
    world.engine.allow_reads(0);
    wake_to_send(&mut world, cy, &nonce);
    world.write(cy, &[STORE]);
}

#[test]
fn what_it_missed_is_sent_after_its_first_answer_or_after_a_beat() {
    for does_write in [true, false] {
        let (mut world, bob, cy, _) = World::with_circle(Limits::default());
        let nonce = rest(&mut world, cy);
        let missed = world.write(bob, &[STORE]);
        wake_to_send(&mut world, cy, &nonce);
        assert!(world[cy].data.position < missed);
        if does_write {
            world.write(cy, &[STORE]);
        } else {
            world.pass(250);
        }
        world.read(cy);
        assert_eq!(world[cy].shown(missed), [STORE]);
    }
}

#[test]
fn a_revoked_one_that_wakes_to_send_has_its_marks_checked() {
    let mut world = World::new();
    let bob = world.user();
    let nonce = rest(&mut world, bob);
    world.revoke(bob);
    assert_eq!(world.answer(bob), Some(ToDevice::AccessEnded));
    let ToRelay::Hello(mut hello) = world[bob].hello(&nonce) else {
        unreachable!()
    };
    hello.woke_to_send = true;
    hello.data.link[0] ^= 1;
    assert_eq!(world.ask(bob, &ToRelay::Hello(hello)), ToDevice::Again);
    assert_eq!(world.answer(bob), bye(CloseReason::RolledBack));
}

#[test]
fn it_is_told_of_its_own_removal_and_of_nobody_elses() {
    let (mut world, bob, cy, _) = World::with_circle(Limits::default());
    let dee = world.user();
    let circle = world.circle(bob, &[cy, dee]);
    rest(&mut world, cy);
    world.remove(bob, circle, dee);
    world.revoke(dee);
    assert_eq!(world.answer(cy), None);
    world.remove(bob, circle, cy);
    assert_eq!(world.answer(cy), Some(ToDevice::AccessEnded));
}

#[test]
fn it_is_told_of_a_removal_that_crossed_its_request_to_rest() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    world.read(cy);
    let position = world[cy].roster.position;
    world.remove(bob, circle, cy);
    assert_eq!(world.ask(cy, &ToRelay::Rest(position)), RESTING);
    assert_eq!(world.answer(cy), Some(ToDevice::AccessEnded));
}

#[test]
fn a_revoked_one_is_told_and_then_sent_away() {
    let mut world = World::new();
    let bob = world.user();
    rest(&mut world, bob);
    world.revoke(bob);
    assert_eq!(world.answer(bob), Some(ToDevice::AccessEnded));
    world.pass(120_000);
    assert_eq!(world.answer(bob), bye(CloseReason::Unavailable));
}

#[test]
fn one_that_a_confirmation_of_its_rival_revokes_is_told() {
    let mut world = World::new();
    let bob = world.user();
    let papers = [(); 2].map(|()| world.code(bob, |keys| Intent::PaperKey { keys }));
    let (user, users, devices) = (world[bob].user(), Vec::new(), vec![world[bob].id()]);
    world.change(0, Intent::Revoke { users, devices });
    let [rival, own] = papers.each_ref().map(|it| world.join(it));
    rest(&mut world, rival);
    let device = world[own].id();
    world.change(0, Intent::ConfirmDevice { user, device });
    assert_eq!(world.answer(rival), Some(ToDevice::AccessEnded));
}

#[test]
fn it_may_ask_for_nothing_but_a_new_session() {
    let mut world = World::new();
    let bob = world.user();
    rest(&mut world, bob);
    let answer = world.ask(bob, &ToRelay::Ping(1));
    assert_eq!(Some(answer), bye(CloseReason::BadMessage));
}

#[test]
fn a_relay_that_can_no_longer_see_removals_sends_it_elsewhere() {
    let mut world = World::new();
    let bob = world.user();
    rest(&mut world, bob);
    world.engine.set_unreachable(true);
    world.pass(51_000);
    assert_eq!(world.answer(bob), bye(CloseReason::Unavailable));
}

#[test]
fn it_stays_through_a_short_outage_and_is_still_told_of_its_removal() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    rest(&mut world, cy);
    world.engine.set_unreachable(true);
    world.pass(11_000);
    world.read(bob);
    assert!(
        world[bob]
            .inbox
            .contains(&ToDevice::Bye(CloseReason::Unavailable))
    );
    world.engine.set_unreachable(false);
    world.pass(60_000);
    assert_eq!(world.answer(cy), None);
    world.reconnect(bob);
    world.remove(bob, circle, cy);
    assert_eq!(world.answer(cy), Some(ToDevice::AccessEnded));
}
