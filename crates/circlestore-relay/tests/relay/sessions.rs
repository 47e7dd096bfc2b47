//! What each device is sent, and when.

use circlestore_protocol::{codec::encode, message::*, *};
use circlestore_relay::Limits;

use crate::{device::Device, world::*};

fn small() -> Limits {
    Limits {
        page_bytes: 1000,
        tail_bytes: 8000,
        ..Limits::default()
    }
}

#[test]
fn each_reader_is_shown_its_own_parts_and_an_outsider_nothing_of_a_circle() {
    let (mut world, bob, cy, ward) = World::with_circle(Limits::default());
    let (outsider, home) = (world.user(), world.circle(bob, &[]));
    let mut all = [STORE, ward.into(), home.into()];
    all.sort();
    let (spanning, private) = (world.write(bob, &all), world.write(bob, &[ward.into()]));
    world.read_all();
    assert_eq!(world[bob].shown(spanning), all);
    assert_eq!(world[cy].shown(spanning), [STORE, ward.into()]);
    assert_eq!(world[cy].shown(private), [ward.into()]);
    for who in [ADA, outsider] {
        assert_eq!(world[who].shown(spanning), [STORE]);
        assert!(!world[who].writes.contains_key(&private));
    }
    assert_eq!(
        [ADA, cy, outsider].map(|who| world[who].rosters.circles().count()),
        [2, 1, 0]
    );
}

#[test]
fn live_devices_share_the_very_same_bytes() {
    let mut world = World::new();
    let (bob, cy) = (world.user(), world.user());
    world.read_all();
    world.write(ADA, &[STORE]);
    let [bobs, cys] = [bob, cy].map(|who| world.relay.receive(world.devices[who].1).unwrap());
    assert_eq!(bobs.as_ptr(), cys.as_ptr());
}

#[test]
fn with_many_sockets_entries_wait_to_share_a_block() {
    let mut world = World::new();
    let bob = world.user();
    world.read_all();
    world.relay = circlestore_relay::testing::Stepped::new(
        world.engine.clone(),
        Limits {
            blocks_per_second: Some(20),
            ..Limits::default()
        },
        1,
    );
    world.reconnect(ADA);
    world.reconnect(bob);
    let before = world[bob].blocks;
    (0..10).for_each(|_| _ = world.write(ADA, &[STORE]));
    world.read(bob);
    assert_eq!(
        (world[bob].writes.len(), world[bob].blocks - before),
        (1, 1),
        "the first found the relay idle"
    );
    world.pass(100);
    world.read(bob);
    assert_eq!(
        (world[bob].writes.len(), world[bob].blocks - before),
        (10, 2)
    );
}

#[test]
fn a_new_member_gets_the_roster_from_its_start_and_fetches_the_earlier_writes() {
    let (mut world, bob, _, circle) = World::with_circle(small());
    let dee = world.user();
    let earlier: Vec<_> = (0..20)
        .map(|_| world.write(bob, &[STORE, circle.into()]))
        .collect();
    world.add(bob, circle, dee);
    world.read(dee);
    assert_eq!(
        world[dee].rosters.circle(circle),
        world[bob].rosters.circle(circle)
    );

    let (mut after, mut fetched) = (Position::START, Vec::new());
    // The link's window has room for all the pages, so one request is enough.
    world.send(dee, &ToRelay::Fetch { circle, after });
    while after < world[dee].data.position {
        let Some(ToDevice::History(page)) = world.answer(dee) else {
            panic!()
        };
        assert_eq!(
            (page.after, page.is_continued),
            (after, page.through < world[dee].data.position)
        );
        assert!(
            page.entries.len() < 10
                && page
                    .entries
                    .iter()
                    .all(|it| it.entry.write().unwrap().part(STORE).is_none())
        );
        fetched.extend(page.entries.iter().map(|positioned| positioned.position));
        after = page.through;
    }
    assert_eq!((fetched, after), (earlier, world[dee].data.position));
}

#[test]
fn one_request_brings_no_more_pages_than_fill_the_links_window() {
    let (mut world, bob, _, circle) = World::with_circle(Limits {
        page_bytes: 1,
        window_bytes: 1_000,
        ..Limits::default()
    });
    (0..200).for_each(|_| _ = world.write(bob, &[circle.into()]));
    world.reconnect(bob);
    let after = Position::START;
    world.send(bob, &ToRelay::Fetch { circle, after });
    let mut continued = Vec::new();
    while let Some(ToDevice::History(page)) = world.answer(bob) {
        continued.push(page.is_continued);
    }
    assert_eq!(continued.pop(), Some(false));
    assert!((2..100).contains(&continued.len()) && !continued.contains(&false));
}

#[test]
fn an_outsider_an_admin_or_an_ex_member_fetches_nothing() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let outsider = world.user();
    world.write(bob, &[circle.into()]);
    world.remove(bob, circle, cy);
    for who in [outsider, ADA, cy] {
        let after = Position::START;
        let nothing = CircleHistory {
            circle,
            after,
            through: after,
            entries: Vec::new(),
            is_continued: false,
        };
        assert_eq!(
            world.ask(who, &ToRelay::Fetch { circle, after }),
            ToDevice::History(nothing)
        );
    }
}

#[test]
fn a_new_admin_gets_every_circles_roster_although_its_code_did_not() {
    let (mut world, bob, _, circle) = World::with_circle(Limits::default());
    let code = world.code(ADA, |keys| Intent::Invite {
        keys,
        expires: u64::MAX,
        name: "Eve".into(),
        admin: true,
    });
    assert!(code.rosters.circle(circle).is_none() && code.blocks == 0);
    let eve = world.join(&code);
    assert_eq!(
        world[eve].rosters.circle(circle),
        world[bob].rosters.circle(circle)
    );
}

#[test]
fn a_new_phone_cannot_join_without_hearing_of_a_removal_since_its_codes_session() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let mut code = world.code(cy, |keys| Intent::Link {
        keys,
        expires: u64::MAX,
    });
    world.remove(bob, circle, cy);
    let answer = world.enrol(code.store(), code.successor().1);
    assert!(matches!(
        answer,
        ToDevice::Refused {
            refusal: Refusal::Denied(Denial::Stale),
            ..
        }
    ));
    world.greet(&mut code);
    let phone = world.join(&code);
    assert_eq!(
        world[phone].rosters.circle(circle),
        world[bob].rosters.circle(circle)
    );
}

#[test]
fn a_device_that_is_revoked_while_connected_gets_all_up_to_its_revocation_and_no_more() {
    for limits in [Limits::default(), small()] {
        let (mut world, bob, cy, circle) = World::with_circle(limits);
        let last = (0..30)
            .map(|_| world.write(bob, &[circle.into()]))
            .last()
            .unwrap();
        let revocation = world.revoke(cy);
        world.open(ADA, STORE);
        world.write(ADA, &[STORE]);
        assert_eq!(world.answer(cy), bye(CloseReason::Revoked));
        let cy = &world[cy];
        assert_eq!(
            (cy.data.position, cy.writes.len(), cy.shown(last)),
            (revocation, 30, vec![circle.into()])
        );
        assert_eq!(cy.rosters.chain(STORE).unwrap().last(), revocation);
    }
}

#[test]
fn a_device_that_returns_revoked_gets_the_writes_up_to_its_own_last_and_no_more() {
    for limits in [Limits::default(), small()] {
        let (mut world, bob, cy, circle) = World::with_circle(limits);
        world.read(cy);
        let before = world[cy].clone();
        let mut earlier: Vec<_> = (0..30)
            .map(|_| world.write(bob, &[circle.into()]))
            .collect();
        earlier.push(world.write(bob, &[STORE, circle.into()]));
        let own = world.write(cy, &[circle.into()]);
        world.disconnect(cy);
        world[cy] = before;
        world.write(bob, &[circle.into()]);
        let revocation = world.revoke(cy);
        assert_eq!(world.reconnect(cy).pop(), bye(CloseReason::Revoked));
        let cy = &world[cy];
        assert_eq!(
            cy.writes.keys().copied().collect::<Vec<_>>(),
            [earlier, vec![own]].concat()
        );
        assert_eq!(
            (cy.data.position, cy.rosters.chain(STORE).unwrap().last()),
            (own, revocation)
        );
    }
}

#[test]
fn a_session_that_outlasts_its_devices_revocation_can_fetch_nothing() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let through = world.write(bob, &[circle.into()]);
    world.read(cy);
    // Such a session looks at the log only when a heartbeat is due, so it outlasts the revocation.
    world[cy].rosters_only = true;
    world.reconnect(cy);
    world.write(bob, &[circle.into()]);
    world.revoke(cy);
    let answer = world.ask(
        cy,
        &ToRelay::FetchBetween {
            circle,
            after: Position::START,
            through,
        },
    );
    assert_eq!(Some(answer), bye(CloseReason::Unavailable));
}

#[test]
fn a_device_learns_which_of_its_entries_are_in_the_log_before_it_is_welcomed() {
    let mut world = World::with(small());
    let backup = world[ADA].clone();
    let receipts: Vec<_> = (0..20)
        .map(|_| EntryReceipt {
            position: world.write(ADA, &[STORE]),
            stamp: world[ADA].stamp,
        })
        .collect();
    world[ADA] = backup;
    let mut told = world.reconnect(ADA);
    assert!(
        matches!(told.pop(), Some(ToDevice::Welcome { head, .. }) if head.position == world.head())
    );
    let (mut own, mut proven, mut listed) = (Vec::new(), Vec::new(), Vec::new());
    for message in told {
        match message {
            ToDevice::Own(page) => own.extend(page),
            ToDevice::OwnWrites(_, writes) => listed.extend(writes.iter().map(|write| write.id)),
            ToDevice::OwnProofs(proofs) => proven.extend(proofs.iter().map(|proof| proof.id)),
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(own, receipts);
    assert_eq!(listed, proven);
    assert_eq!(
        proven,
        receipts
            .iter()
            .map(|receipt| receipt.stamp.id)
            .collect::<Vec<_>>()
    );
}

#[test]
fn a_reader_that_stops_reading_slows_nobody_and_misses_nothing() {
    let (mut world, bob, cy, circle) = World::with_circle(small());
    let written: Vec<_> = (0..300)
        .map(|_| world.write(bob, &[circle.into()]))
        .collect();
    let before = world.metric("engine_reads_total");
    world.read(cy);
    assert!(
        written
            .iter()
            .all(|position| world[cy].writes.contains_key(position))
    );
    assert!(world.metric("engine_reads_total") > before);
}

#[test]
fn a_pong_is_followed_by_a_block_through_its_head_even_if_empty() {
    let (mut world, bob, _, circle) = World::with_circle(Limits::default());
    let head = world.write(bob, &[circle.into()]);
    world.read(ADA);
    assert!(world[ADA].data.position < head);
    let unix_ms = 12_345;
    world.relay.set_unix_ms(unix_ms);
    assert_eq!(
        world.ask(ADA, &ToRelay::Ping(7)),
        ToDevice::Pong {
            token: 7,
            head,
            unix_ms
        }
    );
    assert_eq!(world[ADA].data.position, head);
}

#[test]
fn heartbeats_come_as_promised_but_only_while_the_relay_is_in_touch_with_the_log() {
    let mut world = World::new();
    let Some(ToDevice::Welcome { heartbeat_ms, .. }) = world.reconnect(ADA).pop() else {
        panic!()
    };
    let blocks_in = |world: &mut World, millis| {
        let before = world[ADA].blocks;
        world.pass(millis);
        world.read(ADA);
        world[ADA].blocks - before
    };
    (0..5).for_each(|_| assert!((1..=2).contains(&blocks_in(&mut world, heartbeat_ms.into()))));
    world.engine.set_unreachable(true);
    assert_eq!(blocks_in(&mut world, 5_000), 0);
    world.engine.set_unreachable(false);
    assert!(blocks_in(&mut world, 1_000) > 0);
    world.engine.set_unreachable(true);
    assert_eq!(blocks_in(&mut world, 11_000), 0);
    assert_eq!(world.answer(ADA), bye(CloseReason::Unavailable));
}

#[test]
fn a_hello_needs_a_known_store_known_keys_and_this_very_challenge() {
    let mut world = World::new();
    let (mut elsewhere, _) = Device::founder();
    let mut stranger = Device::new(elsewhere.identity.clone(), world[ADA].store());
    world.greet(&mut elsewhere);
    world.greet(&mut stranger);
    assert_eq!(elsewhere.inbox.pop_front(), bye(CloseReason::UnknownStore));
    assert_eq!(stranger.inbox.pop_front(), bye(CloseReason::UnknownDevice));

    let ((_, overheard), (connection, _)) = (world.challenged(), world.challenged());
    world
        .relay
        .send(connection, encode(&world[ADA].hello(&overheard)));
    assert_eq!(world.receive(connection), bye(CloseReason::UnknownDevice));
}

#[test]
fn a_message_that_is_broken_or_out_of_turn_ends_only_its_own_connection() {
    let mut world = World::new();
    let (store, write) = (world[ADA].store(), world[ADA].clone().write(&[STORE]));
    let enrol = encode(&ToRelay::Enrol {
        store,
        token: None,
        submission: write,
    });
    for first in [
        vec![],
        vec![0xff; 40],
        encode(&ToRelay::Ping(1)),
        enrol.clone(),
    ] {
        let (connection, _) = world.challenged();
        world.relay.send(connection, first);
        assert_eq!(world.receive(connection), bye(CloseReason::BadMessage));
    }
    for later in [vec![0xff], encode(&world[ADA].hello(&[0; 16])), enrol] {
        let mut duplicate = world[ADA].clone();
        let connection = world.greet(&mut duplicate);
        world.relay.send(connection, later);
        assert_eq!(world.receive(connection), bye(CloseReason::BadMessage));
    }
    world.write(ADA, &[STORE]);
}

#[test]
fn a_connection_that_says_nothing_is_dropped() {
    let mut world = World::new();
    let (connection, _) = world.challenged();
    world.pass(Limits::default().handshake_ms);
    assert_eq!(world.receive(connection), bye(CloseReason::Unavailable));
}

#[test]
fn a_device_over_its_rate_is_slowed_and_loses_nothing_and_others_are_not() {
    let mut world = World::with(Limits {
        user_messages_per_second: 10,
        ..Limits::default()
    });
    let bob = world.user();
    let start = world.head().0;
    for _ in 0..100 {
        let write = world[bob].write(&[STORE]);
        world.post(bob, &write);
        world.read_all();
    }
    assert_eq!(world.head().0 - start, 40);
    world.write(ADA, &[STORE]);
    world.pass(6_000);
    assert_eq!(world.head().0 - start, 101);
}

#[test]
fn a_device_that_reads_no_answers_is_read_no_further() {
    let mut world = World::new();
    for _ in 0..1000 {
        let write = world[ADA].write(&[STORE]);
        world.post(ADA, &write);
    }
    assert!(world.head().0 < 600);
    world.read(ADA);
    assert_eq!((world.head().0, world[ADA].inbox.len()), (1001, 1000));
}

#[test]
fn one_session_too_many_ends_the_devices_oldest() {
    let mut world = World::with(Limits {
        device_sessions: 2,
        ..Limits::default()
    });
    let mut duplicate = world[ADA].clone();
    let newer = [world.greet(&mut duplicate), world.greet(&mut duplicate)];
    world.pass(250);
    assert_eq!(world.answer(ADA), bye(CloseReason::Unavailable));
    for connection in newer {
        while world.receive(connection).is_some() {}
        assert!(world.relay.is_open(connection));
    }
}

#[test]
fn sessions_that_have_ended_end_no_other() {
    let mut world = World::with(Limits {
        device_sessions: 2,
        ..Limits::default()
    });
    let mut duplicate = world[ADA].clone();
    let lasting = world.greet(&mut duplicate);
    for _ in 0..5 {
        let brief = world.greet(&mut duplicate);
        world.relay.disconnect(brief);
        world.pass(250);
    }
    while world.receive(lasting).is_some() {}
    assert!(world.relay.is_open(lasting));
}

#[test]
fn an_unused_store_is_closed_to_make_room_or_after_a_while() {
    let mut world = World::with(Limits {
        open_stores: 1,
        ..Limits::default()
    });
    let (other, found) = Device::founder();
    assert_eq!(
        Some(world.enrol(other.store(), found.clone())),
        bye(CloseReason::Unavailable)
    );
    world.disconnect(ADA);
    assert!(matches!(
        world.enrol(other.store(), found),
        ToDevice::Saved(_)
    ));
    world.pass(601_000);
    assert_eq!(world.metric("open_stores"), 0);
    world.reconnect(ADA);
    world.write(ADA, &[STORE]);
}
