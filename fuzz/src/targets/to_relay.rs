//! Messages from a stranger or a dishonest member: the relay never panics, and whatever it admits,
//! an honest device can still join, replay the log and write.

use std::time::Duration;

use circlestore_protocol::{
    Audience, Entry, Position,
    codec::{decode, encode},
    message::{Hello, Mark, ToDevice, ToRelay, Trail},
};
use circlestore_relay::testing::{ConnectionId, Memory, Stepped};

use crate::{
    frames,
    history::{HISTORY, relay_on, sync},
};

/// If the first frame is empty, the others come from Ben, once he has been welcomed.
pub fn run(input: &[u8]) {
    play(input, &HISTORY.earlier.backup());
}

fn play(input: &[u8], engine: &Memory) {
    let (mut relay, mut frames) = (relay_on(engine.clone()), frames::split(input).peekable());
    let connection = relay.connect();
    if frames.next_if(|frame| frame.is_empty()).is_some() {
        greet(&mut relay, connection);
    }
    for frame in frames {
        let mut message = frames::decoded(frame);
        message
            .iter_mut()
            .filter_map(bens_entry)
            .for_each(|entry| HISTORY.forge(entry));
        relay.send(
            connection,
            message.map_or(frame.to_vec(), |message| encode(&message)),
        );
        while let Some(reply) = relay.receive(connection) {
            decode::<ToDevice>(&reply).unwrap();
        }
    }
    relay.advance(Duration::from_secs(1));

    if engine.full_records(HISTORY.store).len() > HISTORY.earlier.full_records(HISTORY.store).len()
    {
        let honest = HISTORY.witness();
        sync(&honest, &mut relay).unwrap();
        if honest
            .status()
            .unwrap()
            .audiences
            .values()
            .all(|audience| audience.error.is_none())
        {
            honest
                .execute("INSERT INTO t (id) VALUES ('honest')", &[])
                .unwrap();
            sync(&honest, &mut relay).unwrap();
            assert_eq!(honest.status().unwrap().pending, 0);
        }
    }
}

fn bens_entry(message: &mut ToRelay) -> Option<&mut Entry> {
    let (ToRelay::Submit { submission, .. } | ToRelay::Enrol { submission, .. }) = message else {
        return None;
    };
    Some(&mut submission.entry).filter(|entry| entry.author == HISTORY.ben.id())
}

pub(super) fn greet(relay: &mut Stepped, connection: ConnectionId) {
    let Some(Ok(ToDevice::Challenge { nonce, .. })) =
        relay.receive(connection).map(|frame| decode(&frame))
    else {
        panic!("a relay speaks first");
    };
    let (store, keys, start) = (HISTORY.store, HISTORY.ben.keys(), Mark::default());
    let signature = HISTORY.ben.sign(Hello::proof(store, "", &nonce));
    let hello = Hello {
        store,
        relay: String::new(),
        keys,
        signature,
        roster: start,
        data: start,
        rosters_only: false,
        terms: None,
        own_after: None,
        woke_to_send: false,
        versions: Default::default(),
        circles: None,
    };
    relay.send(connection, encode(&ToRelay::Hello(hello.into())));
}

/// Each start of Ben's last sessions, his reads, and each message of a new device, alone and as
/// Ben's.
pub fn seeds() -> Vec<Vec<u8>> {
    let as_ben = |messages: &[Vec<u8>]| frames::join(&[&[Vec::new()], messages].concat());
    let joining = sync(&HISTORY.newcomer(), &mut relay_on(HISTORY.earlier.backup()))
        .unwrap()
        .to_relay;
    let unsealed = |frame: &Vec<u8>| {
        let mut message = decode(frame).unwrap();
        bens_entry(&mut message)
            .into_iter()
            .for_each(|entry| HISTORY.unseal(entry));
        encode(&message)
    };
    let sent: Vec<_> = HISTORY.ben_sent.iter().map(unsealed).collect();
    let (circle, after, through) = (HISTORY.team, Position(1), Position(12));
    let reads = [
        ToRelay::FetchBetween {
            circle,
            after,
            through,
        },
        ToRelay::Audit {
            trail: Trail::Writes(Audience::Store),
            after,
            through,
        },
        ToRelay::Audit {
            trail: Trail::Roster(circle.into()),
            after,
            through,
        },
        ToRelay::File(circlestore_protocol::file::FileRequest::Check(Vec::new())),
        ToRelay::AskReservation,
    ];
    let sessions = (1..=sent.len()).map(|length| as_ben(&sent[..length]));
    sessions
        .chain([as_ben(&reads.each_ref().map(encode))])
        .chain(joining.chunks(1).map(as_ben))
        .chain(joining.clone())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_logs_a_write_with_a_guard_and_one_with_a_summary() {
        let engine = HISTORY.earlier.backup();
        play(&seeds()[HISTORY.ben_sent.len() - 1], &engine);
        let log = engine.full_records(HISTORY.store);
        let earlier = HISTORY.earlier.full_records(HISTORY.store).len();
        let writes = log[earlier..]
            .iter()
            .filter_map(|it| it.record.entry.write());
        let audiences = [Audience::Store, HISTORY.team.into()];
        let parts = Vec::from_iter(
            writes
                .flat_map(|it| audiences.map(|at| it.part(at)))
                .flatten(),
        );
        assert!(parts.iter().any(|it| it.guard.is_some()));
        assert!(parts.iter().any(|it| it.summary.is_some()));
    }
}
