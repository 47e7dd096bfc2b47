//! A dishonest member's handover of lost writes, after a restart: an honest device reads it, changes
//! no row because of it, and can still write.

use std::sync::LazyLock;

use bytes::Bytes;
use circlestore::{Device, Value};
use circlestore_protocol::{
    Audience, AudienceKey, Composer, Entry, Epoch, Keyring, Rosters, SealPurpose, Sealed, Stamp,
    UnsealedPart, WriteId, WriteKind,
    codec::{decode, encode},
    message::ToRelay,
};
use circlestore_relay::{
    Limits,
    testing::{Memory, Stepped},
};
use circlestore_rows::Loss;
use rand::{SeedableRng, rngs::StdRng};

use super::to_relay::greet;
use crate::{
    frames,
    history::{HISTORY, sync},
};

/// The earlier log, after a restart that has ended. It lacks Ben's last writes.
static RESTARTED: LazyLock<Restarted> = LazyLock::new(Restarted::record);

struct Restarted {
    engine: Memory,
    rosters: Rosters,
    keyring: Keyring,
    /// That of Ben's next entry.
    stamp: Stamp,
    /// The circle's key, under which his lost writes are.
    key: AudienceKey,
    rows: Vec<Vec<Value>>,
}

type HandedWrites = Vec<(Entry, Option<Loss>)>;

/// The frames are the label, the list of writes and then the wraps, all in the clear. A single frame is
/// the whole body, as it is logged.
pub fn run(input: &[u8]) {
    read(input);
}

fn read(input: &[u8]) -> Device {
    let log = &*RESTARTED;
    let composer = Composer {
        identity: &HISTORY.ben,
        rosters: &log.rosters,
        keyring: &log.keyring,
    };
    let part = UnsealedPart::new(Audience::Store, body(input));
    let submit = ToRelay::Submit {
        attempt: 0,
        queued: false,
        submission: composer
            .write_as(log.stamp, WriteKind::Handover, &[part])
            .unwrap(),
    };
    let relay = &mut replaying(log.engine.backup());
    let connection = relay.connect();
    greet(relay, connection);
    relay.send(connection, encode(&submit));
    while relay.receive(connection).is_some() {}

    let honest = HISTORY.newcomer();
    sync(&honest, relay).unwrap();
    assert_eq!(rows_of(&honest), log.rows);
    honest
        .execute("INSERT INTO t (id) VALUES ('honest')", &[])
        .unwrap();
    sync(&honest, relay).unwrap();
    assert_eq!(honest.status().unwrap().pending, 0);
    honest.query(VOIDED, &[]).unwrap();
    honest
}

const VOIDED: &str = "SELECT * FROM circlestore_voided_rows";

fn body(input: &[u8]) -> Vec<u8> {
    let frames: Vec<_> = frames::split(input).collect();
    let [label, writes, wraps @ ..] = &frames[..] else {
        return input.to_vec();
    };
    let forged = frames::decoded(writes).map(|mut writes: HandedWrites| {
        (writes.iter_mut()).for_each(|(entry, _)| HISTORY.forge(entry));
        encode(&writes)
    });
    let wraps: Vec<_> = wraps.iter().map(|it| Bytes::copy_from_slice(it)).collect();
    encode(&(
        seal(label),
        seal(forged.as_deref().unwrap_or(writes)),
        wraps,
    ))
}

fn seal(plain: &[u8]) -> Sealed {
    (RESTARTED.key).seal(SealPurpose::Handover, plain, &mut StdRng::seed_from_u64(0))
}

/// A relay that offers no checkpoint, so that a newcomer reads every entry.
fn replaying(engine: Memory) -> Stepped {
    Stepped::new(engine, Limits::default(), 3)
}

fn rows_of(device: &Device) -> Vec<Vec<Value>> {
    let all = "SELECT id, n FROM t UNION ALL SELECT id, t FROM s ORDER BY 1, 2";
    device.query(all, &[]).unwrap().rows
}

/// Ben's writes to the circle that only the latest log has.
fn lost_writes() -> Vec<Entry> {
    let sent = HISTORY
        .ben_sent
        .iter()
        .filter_map(|frame| match decode(frame) {
            Ok(ToRelay::Submit { submission, .. }) => Some(submission.entry),
            _ => None,
        });
    let is_lost = |entry: &Entry| {
        (entry.write())
            .is_some_and(|it| it.has_sequence() && it.part(HISTORY.team.into()).is_some())
    };
    sent.filter(is_lost).collect()
}

impl Restarted {
    fn record() -> Self {
        let (engine, admin) = (HISTORY.earlier.backup(), HISTORY.witness());
        let relay = &mut replaying(engine.clone());
        sync(&admin, relay).unwrap();
        for step in [Device::restart_store, Device::end_restart] {
            step(&admin).unwrap();
            sync(&admin, relay).unwrap();
        }
        // Ben needs an open epoch for his entry.
        admin.execute("UPDATE t SET more = 'open'", &[]).unwrap();
        sync(&admin, relay).unwrap();

        let (rosters, keyring) = HISTORY.rosters_and_keys(&engine);
        let log = engine.full_records(HISTORY.store);
        let mut entries = log.iter().map(|it| &it.record.entry);
        let last = entries.rfind(|it| it.author == HISTORY.ben.id()).unwrap();
        let (circle, lost) = (HISTORY.team.into(), &lost_writes()[0]);
        let epoch = lost.write().unwrap().part(circle).unwrap().epoch;
        Self {
            stamp: last.stamp.followed_by(WriteId([7; 8])),
            key: keyring.get(circle, epoch).unwrap().clone(),
            rows: rows_of(&admin),
            engine: engine.backup(),
            rosters,
            keyring,
        }
    }
}

/// Each of Ben's lost writes, then all of them with a wrap, and that one as it is logged.
pub fn seeds() -> Vec<Vec<u8>> {
    let label = encode(&Audience::from(HISTORY.team));
    let mut writes: HandedWrites = lost_writes().into_iter().map(|it| (it, None)).collect();
    (writes.iter_mut()).for_each(|(entry, _)| HISTORY.unseal(entry));
    let random = &mut StdRng::seed_from_u64(0);
    let wrap = (RESTARTED.key).wrap(
        Audience::Store,
        Epoch(u32::MAX),
        &HISTORY.ben.keys(),
        random,
    );
    let all = frames::join(&[label.clone(), encode(&writes), wrap.bytes.into()]);
    (writes
        .chunks(1)
        .map(|one| frames::join(&[label.clone(), encode(&one)])))
    .chain([body(&all), all])
    .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_seeds_with_all_lost_writes_get_one_listed() {
        for seed in seeds().into_iter().rev().take(2) {
            assert!(!read(&seed).query(VOIDED, &[]).unwrap().rows.is_empty());
        }
    }
}
