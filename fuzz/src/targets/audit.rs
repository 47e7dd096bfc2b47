//! Pages of an audit, from a relay that holds every member's keys: a device reads them or refuses
//! them by name.

use std::{sync::LazyLock, time::Duration};

use circlestore::{Audience, Audit, Device, LogQuery, Position, Subject};
use circlestore_protocol::{
    codec::{decode, encode},
    message::ToDevice,
};

use super::to_device::{forged, unsealed};
use crate::{
    frames,
    history::{HISTORY, relay_on, sync},
};

const QUERIES: u8 = 6;

/// An audit changes nothing, so one device serves them all. The log has its join, and the
/// checkpoints that it made.
static AUDITOR: LazyLock<(Device, circlestore_relay::testing::Memory)> = LazyLock::new(|| {
    let (device, engine) = (HISTORY.newcomer(), HISTORY.latest.backup());
    sync(&device, &mut relay_on(engine.clone())).unwrap();
    (device, engine)
});

fn audit(choice: u8) -> Audit {
    let audience = if choice.is_multiple_of(2) {
        Audience::Store
    } else {
        HISTORY.team.into()
    };
    let table = if audience == Audience::Store {
        "t"
    } else {
        "s"
    }
    .into();
    let subject = match choice % QUERIES / 2 {
        0 => Subject::Roster,
        1 => Subject::Writes,
        _ => Subject::Rows {
            table,
            key: vec!["a".into()],
        },
    };
    Audit::new(
        &AUDITOR.0,
        "",
        &LogQuery {
            audience,
            subject,
            after: Position::START,
            limit: 4,
        },
    )
    .unwrap()
}

/// The first frame chooses what is asked for. Each of the others is a message.
pub fn run(input: &[u8]) {
    let mut frames = frames::split(input);
    let mut audit = audit(
        frames
            .next()
            .and_then(|first| first.first().copied())
            .unwrap_or_default(),
    );
    let read = frames
        .filter_map(frames::decoded)
        .try_for_each(|it| audit.handle(forged(it)).map(drop));
    if let Err(error) = read.and_then(|()| audit.finish()) {
        assert!(
            ["Relay", "NotAMember", "Unsupported", "UpdateNeeded"]
                .iter()
                .any(|it| error.name().starts_with(it)),
            "{error}"
        );
    }
}

/// The true answer to each query.
pub fn seeds() -> Vec<Vec<u8>> {
    let answer = |choice| {
        let (mut audit, mut relay) = (audit(choice), relay_on(AUDITOR.1.backup()));
        let (connection, mut heard) = (relay.connect(), vec![vec![choice]]);
        while !audit.is_done() {
            relay.advance(Duration::from_millis(1));
            let Some(frame) = relay.receive(connection) else {
                continue;
            };
            let message = decode(&frame).unwrap();
            heard.extend(matches!(message, ToDevice::Audit(_)).then(|| unsealed(&frame)));
            audit
                .handle(message)
                .unwrap()
                .iter()
                .for_each(|next| relay.send(connection, encode(next)));
        }
        frames::join(&heard)
    };
    (0..QUERIES).map(answer).collect()
}
