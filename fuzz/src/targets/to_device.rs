//! Messages from a relay that holds every member's signing key: a device refuses them by name or applies them, and
//! never panics or damages its database.

use circlestore::Syncer;
use circlestore_protocol::message::{Block, History, ToDevice};

use crate::{
    frames,
    history::{HISTORY, relay_on, sync},
};

/// Each frame is a message to a device that is joining, and an empty one starts a new connection.
pub fn run(input: &[u8]) {
    let device = HISTORY.newcomer();
    let mut syncer = Syncer::new(&device).unwrap();
    for (frame, now) in frames::split(input).zip(0..) {
        let step = |message| syncer.handle(now, vec![forged(message)]).and_then(|()| syncer.poll(now));
        let failure = frames::decoded(frame).map(step).and_then(Result::err);
        if let Some(error) = &failure {
            assert!(!["DatabaseDamaged", "StorageFailed", "InvalidSql"].contains(&error.name()), "{error}");
        }
        if frame.is_empty() || failure.is_some() {
            syncer.connected().unwrap();
        }
    }
    device.status().unwrap();
    Syncer::new(&device).unwrap();
}

fn forged(mut message: ToDevice) -> ToDevice {
    if let ToDevice::Rosters { entries, .. }
    | ToDevice::Private(entries)
    | ToDevice::Block(Block { entries, .. })
    | ToDevice::History(History { entries, .. }) = &mut message
    {
        entries.iter_mut().for_each(|placed| HISTORY.forge(&mut placed.entry));
    }
    message
}

/// A whole join, and its last connection alone, in which the device is already known.
pub fn seeds() -> Vec<Vec<u8>> {
    let joins = [&HISTORY.earlier, &HISTORY.latest].map(|log| {
        let heard = sync(&HISTORY.newcomer(), &mut relay_on(log.backup())).unwrap().to_device;
        [frames::join(&heard), frames::join(heard.rsplit(Vec::is_empty).next().unwrap())]
    });
    joins.concat()
}
