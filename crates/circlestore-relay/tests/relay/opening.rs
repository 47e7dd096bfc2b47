//! Opening a store while its history is slow to read, or cannot be read.

use circlestore_protocol::{
    Intent,
    codec::encode,
    message::{ToDevice, ToRelay},
};

use crate::{device::Device, returning::say_hello, world::*};

#[test]
fn a_newcomer_is_asked_to_wait_while_her_store_is_opened() {
    let mut world = World::new();
    let code = world.code(ADA, |keys| Intent::Invite {
        keys,
        expires: u64::MAX,
        name: "Bo".into(),
        admin: false,
    });
    world.disconnect(ADA);
    world.restart();
    world.engine.allow_reads(0);
    let ((device, submission), (connection, _)) = (code.successor(), world.challenged());
    let (store, token) = (device.store(), None);
    world.relay.send(
        connection,
        encode(&ToRelay::Enrol {
            store,
            token,
            submission,
        }),
    );
    world.pass(1200);
    assert_eq!(world.receive(connection), Some(ToDevice::Wait));
    world.engine.allow_reads(usize::MAX);
    let mut rest = std::iter::from_fn(|| world.receive(connection));
    assert!(rest.any(|message| matches!(message, ToDevice::Saved(_))));
}

#[test]
fn a_store_that_was_closed_for_being_idle_takes_writes_without_its_history() {
    let mut world = World::new();
    world.write(ADA, &[STORE]);
    world.read(ADA);
    world.disconnect(ADA);
    (0..3).for_each(|_| world.pass(300_000));
    assert_eq!(world.metric("open_stores"), 0);

    world.engine.allow_reads(0);
    world.reconnect(ADA);
    world.pass(1200);
    assert_eq!(world.metric("open_stores"), 1);
    world.reconnect(ADA);
    world.write(ADA, &[STORE]);
}

#[test]
fn a_device_is_kept_while_other_stores_open_and_not_when_none_does() {
    let mut world = World::new();
    let (second, found) = Device::founder();
    world.enrol(second.store(), found);
    let second = world.adopt(second);
    world.disconnect(ADA);
    world.disconnect(second);
    world.restart();
    // Ada's store is closed for being idle, and so opens again without a read.
    world.reconnect(ADA);
    world.disconnect(ADA);
    (0..3).for_each(|_| world.pass(300_000));

    world.engine.allow_reads(0);
    let waiting = say_hello(&mut world, second);
    world.pass(1600);
    assert_eq!(world.receive(waiting), None, "nothing moves");
    world.pass(100);
    world.reconnect(ADA);
    (0..16).for_each(|_| world.pass(100));
    assert_eq!(world.receive(waiting), Some(ToDevice::Wait));
    world.pass(1500);
    assert_eq!(world.receive(waiting), None, "nothing moves any more");

    world.engine.allow_reads(usize::MAX);
    let mut rest = std::iter::from_fn(|| world.receive(waiting));
    assert!(rest.any(|message| matches!(message, ToDevice::Welcome { .. })));
}
