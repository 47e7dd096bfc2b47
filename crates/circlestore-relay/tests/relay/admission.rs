//! Which entries a sequencer lets into the log, and how it refuses the others.

use circlestore_protocol::{Role, codec::encode, message::*, *};
use circlestore_relay::{Creation, Limits, testing::Stepped};

use crate::{device::Device, world::*};

fn write_of(entry: &mut Entry) -> &mut Write {
    let Body::Write(write) = &mut entry.body else {
        panic!("not a write")
    };
    write
}

fn refusal(answer: ToDevice) -> Result<Position, Refusal> {
    let ToDevice::Refused { refusal, .. } = answer else {
        panic!("{answer:?}")
    };
    Err(refusal)
}

#[test]
fn a_retry_gets_the_receipt_of_the_variant_in_the_log_even_after_losing_the_right() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    world.read(cy);
    let write = world[cy].write(&[circle.into()]);
    let position = world.submit(cy, &write).unwrap();
    world.write(cy, &[STORE]);
    let head = world.remove(bob, circle, cy);

    let next = world[cy].stamp;
    let renumbered = world[cy].forge(write.clone(), |entry| {
        entry.stamp = next.followed_by(entry.stamp.id)
    });
    world.post(cy, &renumbered);
    assert_eq!(
        world.answer(cy),
        Some(ToDevice::Saved(EntryReceipt {
            stamp: write.entry.stamp,
            position
        }))
    );
    assert_eq!(world.head(), head);
}

#[test]
fn a_restored_device_that_reuses_a_number_is_refused_and_so_is_all_behind_it() {
    let mut world = World::new();
    let mut backup = world[ADA].clone();
    let head = world.write(ADA, &[STORE]);
    let (first, second) = (backup.write(&[STORE]), backup.write(&[STORE]));
    assert_eq!(second.entry.stamp.number, world[ADA].stamp.number + 1);
    assert_eq!(world.submit(ADA, &first), denied(Denial::OutOfOrder));
    assert_eq!(world.submit(ADA, &second), denied(Denial::OutOfOrder));
    assert_eq!(world.head(), head);
}

#[test]
fn a_write_whose_sequence_number_is_taken_is_refused_with_its_devices_signature_on_the_other() {
    let mut world = World::new();
    let taken = world[ADA].write(&[STORE]);
    let head = world.submit(ADA, &taken).unwrap();
    let write = world[ADA].write(&[STORE]);
    let with_write_sequence = |world: &World, write_sequence| {
        world[ADA].forge(write.clone(), |entry| {
            write_of(entry).write_sequence = write_sequence
        })
    };
    let write_sequence = taken.entry.write().unwrap().write_sequence;
    let refusal = world.submit(ADA, &with_write_sequence(&world, write_sequence));
    let Err(Refusal::SequenceTaken(proof)) = refusal else {
        panic!("{refusal:?}")
    };
    assert_eq!(
        (proof.id, proof.write_sequence),
        (taken.entry.stamp.id, write_sequence)
    );
    // No reader could store the second.
    for impossible in [0, 1 << 63] {
        assert_eq!(
            world.submit(ADA, &with_write_sequence(&world, impossible)),
            denied(Denial::Invalid)
        );
    }
    assert_eq!(world.head(), head);
}

#[test]
fn an_entry_that_skips_a_number_is_refused() {
    let mut world = World::new();
    let write = world[ADA].write(&[STORE]);
    let skipping = world[ADA].forge(write, |entry| entry.stamp.number += 1);
    assert_eq!(world.submit(ADA, &skipping), denied(Denial::OutOfOrder));
}

#[test]
fn a_write_sealed_before_a_removal_is_fenced_and_leaves_no_trace() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    world.read_all();
    let cys = world[cy].write(&[circle.into()]);
    let mut unaware = world[bob].clone();
    let head = world.remove(bob, circle, cy);
    unaware.stamp = world[bob].stamp;
    assert_eq!(
        world.submit(bob, &unaware.write(&[circle.into()])),
        denied(Denial::Stale)
    );
    assert_eq!(world.submit(cy, &cys), denied(Rejection::AccessLost));
    assert_eq!(world.head(), head);
    world.open(bob, circle);
    world.write(bob, &[circle.into()]);
}

#[test]
fn a_bad_signature_or_another_devices_entry_is_refused_and_the_session_goes_on() {
    let mut world = World::new();
    let bob = world.user();
    let mut altered = world[ADA].write(&[STORE]);
    write_of(&mut altered.entry).kind = circlestore_protocol::WriteKind::Withdrawn;
    assert_eq!(world.submit(ADA, &altered), denied(Denial::BadSignature));
    let bobs = world[bob].write(&[STORE]);
    assert_eq!(world.submit(ADA, &bobs), denied(Denial::BadSignature));
    world.write(ADA, &[STORE]);
}

#[test]
fn a_write_that_hides_a_part_brings_wraps_or_is_too_large_is_invalid() {
    let (mut world, bob, _, circle) = World::with_circle(Limits::default());
    let mut hiding = world[bob].write(&[STORE, circle.into()]);
    hiding.entry = hiding.entry.showing(|audience| audience == STORE);
    assert_eq!(world.submit(bob, &hiding), denied(Denial::Invalid));

    let wrap = Wrap {
        audience: STORE,
        epoch: Epoch(0),
        recipient: world[ADA].id(),
        bytes: Default::default(),
    };
    let wrapping = Submission {
        wraps: vec![wrap],
        ..world[bob].write(&[STORE])
    };
    assert_eq!(world.submit(bob, &wrapping), denied(Denial::Invalid));

    let large = world[bob]
        .try_write(&[STORE], None, limits::ENTRY_BYTES)
        .unwrap();
    assert_eq!(world.submit(bob, &large), denied(Denial::Invalid));
    // A refusal of that size has used up her rate for a while.
    world.pass(3000);
    let largest = world[bob]
        .try_write(&[STORE], None, limits::WRITE_BYTES)
        .unwrap();
    assert!(world.submit(bob, &largest).is_ok());
}

#[test]
fn a_write_that_claims_another_history_is_refused() {
    let mut world = World::new();
    world.write(ADA, &[STORE]);
    let write = world[ADA].write(&[STORE]);
    let forked = world[ADA].forge(write, |entry| {
        let PartSlot::Shown(part) = &mut write_of(entry).slots[0] else {
            unreachable!()
        };
        part.seen = Head {
            length: 1,
            hash: [9; 8],
        };
    });
    assert_eq!(world.submit(ADA, &forked), denied(Denial::Forked));
}

#[test]
fn an_add_that_races_a_new_phone_is_stale() {
    let mut world = World::new();
    let bob = world.user();
    let circle = world.circle(ADA, &[]);
    let (users, decided_at) = (vec![world[bob].user()], world.head());
    let add = world[ADA].change(Intent::Add {
        circle,
        users,
        role: Role::Member,
        decided_at,
        invited: Vec::new(),
    });
    world.code(bob, |keys| Intent::Link {
        keys,
        expires: u64::MAX,
    });
    assert_eq!(world.submit(ADA, &add), denied(Denial::Stale));
    world.add(ADA, circle, bob);
}

#[test]
fn a_code_works_once_and_its_wraps_are_then_deleted() {
    let mut world = World::new();
    let mut code = world.code(ADA, |keys| Intent::Link {
        keys,
        expires: u64::MAX,
    });
    let (store, id) = (code.store(), code.id());
    let holds_wraps = |world: &World| {
        world
            .engine
            .full_records(store)
            .iter()
            .any(|it| it.wraps_for(id).count() > 0)
    };
    let ((_, join), (_, rival)) = (code.successor(), code.successor());
    assert!(holds_wraps(&world));

    let saved = world.enrol(store, join.clone());
    assert!(matches!(saved, ToDevice::Saved(_)) && !holds_wraps(&world));
    assert_eq!(world.enrol(store, join), saved);
    assert_eq!(
        refusal(world.enrol(store, rival)),
        denied(Rejection::InviteEnded)
    );
    world.greet(&mut code);
    assert_eq!(code.inbox.pop_front(), bye(CloseReason::InviteEnded));
}

#[test]
fn a_code_expires_by_the_relays_clock() {
    let mut world = World::new();
    let mut code = world.code(ADA, |keys| Intent::Link {
        keys,
        expires: 5_000,
    });
    world.relay.set_unix_ms(5_000);
    assert_eq!(
        refusal(world.enrol(code.store(), code.successor().1)),
        denied(Rejection::InviteEnded)
    );
    world.greet(&mut code);
    assert_eq!(code.inbox.pop_front(), bye(CloseReason::InviteEnded));
}

#[test]
fn the_operator_decides_who_creates_stores() {
    let secret = || Creation::Token("secret".into());
    let cases = [
        (secret(), Some("secret"), true),
        (secret(), Some("guess"), false),
        (secret(), None, false),
        (Creation::Nobody, Some(""), false),
    ];
    for (creation, token, may) in cases {
        let mut world = World::new();
        world.relay = Stepped::with_creation(world.engine.clone(), Limits::default(), 1, creation);
        let (founder, submission) = Device::founder();
        let (connection, _) = world.challenged();
        let enrol = ToRelay::Enrol {
            store: founder.store(),
            token: token.map(Into::into),
            submission,
        };
        world.relay.send(connection, encode(&enrol));
        match world.receive(connection).unwrap() {
            ToDevice::Saved(_) => assert!(may),
            other => assert_eq!((refusal(other), may), (Err(Refusal::MayNotCreate), false)),
        }
    }
}

#[test]
fn nobody_founds_a_store_under_an_id_that_is_not_their_own() {
    let mut world = World::new();
    let (mut squatter, found) = Device::founder();
    squatter.rosters = Rosters::new(StoreId([7; 16]));
    assert_eq!(
        refusal(world.enrol(squatter.store(), squatter.forge(found, |_| {}))),
        denied(Denial::Invalid)
    );
    assert_eq!(world.metric("open_stores"), 1);
}
