//! Opening a store while its history is slow to read, or cannot be read.

use circlestore_protocol::{
    Intent,
    codec::encode,
    message::{ToDevice, ToRelay},
};

use crate::world::*;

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
