//! Data waits for credit, answers wait for nothing, and overload falls on those who cause it.

use circlestore_protocol::{codec::decode, limits::IN_FLIGHT_ENTRIES, message::*, *};
use circlestore_relay::Limits;

use crate::{publishing::*, world::*};

const WINDOW: usize = 2_000;

fn narrow() -> Limits {
    Limits {
        window_bytes: WINDOW,
        tail_bytes: 1 << 20,
        ..eager()
    }
}

/// What the relay sends to a device that reads all that arrives and acknowledges none of it, as if
/// it were all still in the queues of a slow link. Returns the bytes too.
fn unacknowledged(world: &mut World, who: usize) -> (Vec<ToDevice>, usize) {
    let connection = world.devices[who].1;
    let encoded: Vec<_> = std::iter::from_fn(|| world.relay.receive(connection)).collect();
    let messages = encoded.iter().map(|bytes| decode(bytes).unwrap()).collect();
    (messages, encoded.iter().map(|bytes| bytes.len()).sum())
}

/// Ada writes far more than a window, while that device acknowledges nothing. Returns what it was
/// sent.
fn fall_behind(world: &mut World, who: usize) -> (Vec<ToDevice>, usize) {
    let (mut messages, mut bytes) = (Vec::new(), 0);
    for _ in 0..200 {
        world.write(ADA, &[STORE]);
        let more = unacknowledged(world, who);
        messages.extend(more.0);
        bytes += more.1;
    }
    (messages, bytes)
}

/// The device takes in what was queued for it, and from then on keeps up.
fn drain(world: &mut World, who: usize, queued: Vec<ToDevice>) {
    let mut flow = FlowReceiver::default();
    for message in queued {
        if let Some(message) = flow.receive(message).unwrap() {
            world[who].handle(message);
        }
    }
    world.send(who, &flow.acknowledgement(0).unwrap());
    world.read(who);
}

#[test]
fn a_device_is_sent_one_window_beyond_what_it_has_acknowledged_and_then_misses_nothing() {
    let mut world = World::with(narrow());
    let bob = world.user();
    let (queued, bytes) = fall_behind(&mut world, bob);
    assert!((WINDOW..2 * WINDOW).contains(&bytes), "{bytes}");
    drain(&mut world, bob, queued);
    assert_eq!(world[bob].writes.len(), 200);
}

#[test]
fn a_device_with_no_credit_gets_its_receipt_and_hears_its_relay_but_gets_no_backlog() {
    let mut world = World::with(narrow());
    let bob = world.user();
    fall_behind(&mut world, bob);
    let write = world[bob].write(&[STORE]);
    world.post(bob, &write);
    let (told, _) = unacknowledged(&mut world, bob);
    assert!(matches!(told[..], [ToDevice::Saved(_)]), "{told:?}");
    for _ in 0..10 {
        world.pass(500);
        assert_eq!(unacknowledged(&mut world, bob).0, [ToDevice::Wait]);
    }
}

#[test]
fn a_receipt_overtakes_a_large_message() {
    let mut world = World::with(narrow());
    let bob = world.user();
    let manifest = world.prepare(ADA, STORE, None, 100_000);
    let hash = world.finish(ADA, STORE, manifest).chunk;
    world.read(bob);
    let audience = STORE;
    world.send(bob, &ToRelay::GetChunk { audience, hash });
    let write = world[bob].write(&[STORE]);
    world.post(bob, &write);
    assert!(matches!(world.answer(bob), Some(ToDevice::Saved(_))));
    assert!(matches!(
        world.answer(bob),
        Some(ToDevice::Chunk { bytes: Some(bytes), .. }) if Chunk::of(&bytes).hash == hash
    ));
}

#[test]
fn a_receipt_does_not_wait_for_a_page_that_the_engine_is_slow_to_read() {
    let (mut world, bob, _, circle) = World::with_circle(Limits {
        tail_bytes: 0,
        ..Limits::default()
    });
    world.write(bob, &[circle.into()]);
    world.engine.allow_reads(0);
    let after = Position::START;
    world.send(bob, &ToRelay::Fetch { circle, after });
    world.write(bob, &[STORE]);
    world.engine.allow_reads(usize::MAX);
    assert!(matches!(world.answer(bob), Some(ToDevice::History(_))));
}

#[test]
fn a_device_that_asks_for_more_than_the_relay_queues_is_answered_in_full() {
    let (mut world, bob, _, circle) = World::with_circle(narrow());
    world.write(bob, &[circle.into()]);
    let (asked, after) = (3 * IN_FLIGHT_ENTRIES, Position::START);
    for _ in 0..asked {
        world.send(bob, &ToRelay::Fetch { circle, after });
    }
    world.read(bob);
    assert_eq!(world[bob].inbox.len(), asked);
}

/// Bob follows with these terms, falls behind, and reads on after a checkpoint has been published.
fn behind_a_checkpoint(terms: Option<OfferTerms>) -> (World, usize) {
    let mut world = World::with(narrow());
    let bob = world.user();
    world[bob].terms = terms;
    world.reconnect(bob);
    let (queued, _) = fall_behind(&mut world, bob);
    world.full_checkpoint(ADA, STORE);
    drain(&mut world, bob, queued);
    (world, bob)
}

#[test]
fn a_device_that_falls_behind_is_told_of_a_checkpoint_once_and_may_ignore_it() {
    let (world, bob) = behind_a_checkpoint(Some(OfferTerms::default()));
    assert_eq!(world[bob].inbox, [ToDevice::Behind]);
    assert_eq!(world[bob].data.position, world.head());
}

#[test]
fn a_device_that_takes_no_checkpoints_is_told_of_none() {
    let (world, bob) = behind_a_checkpoint(None);
    assert_eq!(world[bob].inbox, []);
}

/// Twenty devices have returned to a long backlog over slow links, and most are waiting for room. Bob has stayed, and Cy is away.
fn with_a_crowd_catching_up() -> (World, usize, usize) {
    let mut world = World::with(Limits {
        catch_up_window_bytes: 2 * WINDOW,
        ..narrow()
    });
    let crowd: Vec<_> = (0..20).map(|_| world.user()).collect();
    let (bob, cy) = (world.user(), world.user());
    world.pass(1_000);
    world.read_all();
    (crowd.iter().chain([&cy])).for_each(|who| world.disconnect(*who));
    world.writes(ADA, &[STORE], 200);
    world.full_checkpoint(ADA, STORE);
    world.read(bob);
    for who in crowd {
        world[who].terms = None;
        let (connection, nonce) = world.challenged();
        let hello = codec::encode(&world[who].hello(&nonce));
        world.relay.send(connection, hello);
    }
    assert!(world.metric("sessions_waiting") > 10);
    (world, bob, cy)
}

#[test]
fn a_live_device_that_slips_behind_does_not_wait_among_those_that_return() {
    let (mut world, bob, _) = with_a_crowd_catching_up();
    let (queued, _) = fall_behind(&mut world, bob);
    drain(&mut world, bob, queued);
    assert_eq!(world[bob].data.position, world.head());
    assert!(world.metric("sessions_waiting") > 10);
}

#[test]
fn in_a_crowd_a_device_can_write_at_once_and_is_sent_to_load_when_its_turn_has_come() {
    let (mut world, _, cy) = with_a_crowd_catching_up();
    world[cy].terms = Some(OfferTerms::default());
    world.reconnect(cy);
    world.write(cy, &[STORE]);
    assert_eq!(world.metric("offers_total"), 0);
    assert_eq!(world.metric("advised_loads_total"), 0);
    for _ in 0..50 {
        world.pass(100);
        world.read(cy);
    }
    assert_eq!(world[cy].inbox, [ToDevice::Behind]);
}

/// Whether an importer's writes and a nurse's are ever refused, while so many of a hundred devices
/// take in nothing.
fn refusals_with_stalled(stalled: usize) -> (bool, bool) {
    let mut world = World::with(narrow());
    let crowd: Vec<_> = (0..100).map(|_| world.user()).collect();
    let nurse = world.user();
    world.pass(100);
    world.read_all();
    let is_refused = |world: &mut World, who: usize| {
        let write = world[who].write(&[STORE]);
        let outcome = world.submit(who, &write);
        assert!(matches!(outcome, Ok(_) | Err(Refusal::Busy { .. })));
        outcome.is_err()
    };
    let mut refused = (false, false);
    for _ in 0..50 {
        for _ in 0..20 {
            refused.0 |= is_refused(&mut world, ADA);
        }
        refused.1 |= is_refused(&mut world, nurse);
        world.pass(100);
        for who in &crowd[stalled..] {
            let connection = world.devices[*who].1;
            while world.receive(connection).is_some() {}
        }
    }
    refused
}

#[test]
fn when_most_devices_fall_behind_a_heavy_author_waits_and_a_nurse_does_not() {
    assert_eq!(refusals_with_stalled(70), (true, false));
}

#[test]
fn a_few_slow_devices_make_no_author_wait() {
    assert_eq!(refusals_with_stalled(14), (false, false));
}
