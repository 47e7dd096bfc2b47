//! Idle sessions are served without being woken, and get exactly what they would have sent themselves.

use circlestore_relay::Limits;

use crate::world::*;

/// More than two groups.
const CROWD: usize = 70;

#[test]
fn a_store_write_reaches_idle_devices_without_waking_their_sessions() {
    let mut world = World::new();
    let crowd: Vec<_> = (0..CROWD).map(|_| world.user()).collect();
    world.pass(10);
    world.read_all();
    world.pass(10);
    let before = world.metric("direct_blocks_total");
    let at = world.write(ADA, &[STORE]);
    world.pass(10);
    world.read_all();
    assert!(crowd.iter().all(|who| world[*who].shown(at) == [STORE]));
    assert!(world.metric("direct_blocks_total") - before >= CROWD as u64);
}

#[test]
fn only_a_circles_members_are_woken_for_its_part() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let outsider = world.user();
    world.pass(10);
    let before = world.metric("direct_blocks_total");
    let at = world.write(bob, &[STORE, circle.into()]);
    world.pass(10);
    world.read_all();
    assert_eq!(world[cy].shown(at), [STORE, circle.into()]);
    assert_eq!(world[outsider].shown(at), [STORE]);
    assert_eq!(world.metric("direct_blocks_total") - before, 2, "the founder's and the outsider's");
}

#[test]
fn a_device_that_stops_reading_holds_up_nobody_and_then_misses_nothing() {
    let mut world = World::new();
    let (stalled, other) = (world.user(), world.user());
    let write = |_| {
        let submission = world[ADA].write(&[STORE]);
        let at = world.submit(ADA, &submission).unwrap();
        world.pass(2);
        world.read(other);
        assert_eq!(world[other].data.position, at);
        at
    };
    let written: Vec<_> = (0..200).map(write).collect();
    assert!(world[stalled].data.position < written[0]);
    world.read(stalled);
    assert!(written.iter().all(|at| world[stalled].shown(*at) == [STORE]));
}

#[test]
fn a_seat_that_is_taken_again_has_nothing_of_its_last_session() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let outsider = world.user();
    [outsider, cy].into_iter().for_each(|who| world.disconnect(who));
    [outsider, cy].into_iter().for_each(|who| _ = world.reconnect(who));
    let at = world.write(bob, &[STORE, circle.into()]);
    world.pass(10);
    world.read_all();
    assert_eq!((world[cy].shown(at).len(), world[outsider].shown(at).len()), (2, 1));
}
