//! A small real store, the same on every run: Ada is its admin, Ben manages a circle, and Cleo has been removed.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use circlestore::{Code, Device, DeviceId, Entropy, Invitation, NewStore, Standing, StoreId, Syncer};
use circlestore_protocol::{
    Entry, Identity,
    codec::{decode, encode},
};
use circlestore_relay::{Limits, Stepped, engine::Memory};
use parking_lot::Mutex;
use rusqlite::Connection;

const SCHEMA: &str = "
    CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER UNIQUE);
    CREATE TABLE s (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
        t TEXT REFERENCES t ON DELETE CASCADE, PRIMARY KEY (circle, id));";

pub static HISTORY: LazyLock<History> = LazyLock::new(|| History::record().expect("an honest history holds"));

pub struct History {
    pub store: StoreId,
    /// The relay's log before Ben's last session, and after it.
    pub earlier: Memory,
    pub latest: Memory,
    /// What Ben sent in that session, after his greeting.
    pub ben_sent: Vec<Vec<u8>>,
    pub ben: Identity,
    /// Each links another device of Ada's, and is unused in both logs.
    spare_codes: [Code; 2],
    identities: BTreeMap<DeviceId, Identity>,
}

/// What each side said. An empty frame from the relay stands for a new connection.
#[derive(Default)]
pub struct Transcript {
    pub to_relay: Vec<Vec<u8>>,
    pub to_device: Vec<Vec<u8>>,
}

/// Randomness that repeats, and that gives away every key made from it.
pub struct Dice(Mutex<(fastrand::Rng, Vec<[u8; 32]>)>);

impl Dice {
    pub fn new(seed: u64) -> Arc<Self> {
        Arc::new(Self(Mutex::new((fastrand::Rng::with_seed(seed), Vec::new()))))
    }
}

impl Entropy for Dice {
    fn fill(&self, bytes: &mut [u8]) {
        let (random, seeds) = &mut *self.0.lock();
        random.fill(bytes);
        seeds.extend(<[u8; 32]>::try_from(&*bytes));
    }

    fn unix_ms(&self) -> u64 {
        0
    }
}

impl History {
    fn record() -> circlestore::Result<Self> {
        let (dice, engine) = (Dice::new(1), Memory::default());
        let relay = &mut relay_on(engine.clone());
        let new = NewStore { relays: Vec::new(), schema: SCHEMA.into(), user: "ada".into(), token: None };
        let ada = Device::create_in(Connection::open_in_memory()?, dice.clone(), &new)?;
        sync(&ada, relay)?;
        let mut enrol = |name| {
            let code = ada.invite(name, false, Invitation::WEEK)?.code;
            sync(&ada, relay)?;
            let device = Device::join_in(Connection::open_in_memory()?, dice.clone(), &code)?;
            sync(&device, relay).map(|_| device)
        };
        let (cleo, ben) = (enrol("cleo")?, enrol("ben")?);

        let team = ben.create_circle("team")?;
        ben.add_members(team, &[ada.user()?, cleo.user()?], false)?;
        ben.execute(
            &format!("INSERT INTO t VALUES ('a', 1); INSERT INTO s VALUES ('{team}', 'a', 'a')"),
            &[],
        )?;
        ben.remove_members(team, &[cleo.user()?])?;
        sync(&ben, relay)?;
        sync(&ada, relay)?;
        ada.migrate("ALTER TABLE t ADD COLUMN more TEXT")?;
        ada.revoke(&[], &[ada.link(Invitation::WEEK)?.code.seed].map(|seed| Identity::from_seed(seed).id()))?;
        let spare_codes = [ada.link(Invitation::WEEK)?.code, ada.link(Invitation::WEEK)?.code];
        sync(&ada, relay)?;
        sync(&ben, relay)?;
        let earlier = engine.backup();

        ben.execute(&format!("UPDATE t SET n = 2; INSERT INTO s VALUES ('{team}', 'b', 'a')"), &[])?;
        ben.add_members(team, &[cleo.user()?], true)?;
        ben.create_circle("another")?;
        ben.link(Invitation::WEEK)?;
        ben.execute("DELETE FROM t", &[])?;
        ben.leave_circle(team)?;
        let ben_sent = sync(&ben, relay)?.to_relay.split_off(1);

        let seeds = dice.0.lock().1.clone();
        let identities: BTreeMap<_, _> =
            seeds.into_iter().map(Identity::from_seed).map(|identity| (identity.id(), identity)).collect();
        let (store, ben) = (ada.store(), Identity::from_seed(*identities[&ben.id()].seed()));
        Ok(Self { store, earlier, latest: engine.backup(), ben_sent, ben, spare_codes, identities })
    }

    /// Another device of Ada's, about to join. It has the same keys each time.
    pub fn newcomer(&self) -> Device {
        Device::join_in(Connection::open_in_memory().unwrap(), Dice::new(2), &self.spare_codes[0]).unwrap()
    }

    /// One more, whose keys and code are in no seed.
    pub fn witness(&self) -> Device {
        Device::join_in(Connection::open_in_memory().unwrap(), Dice::new(5), &self.spare_codes[1]).unwrap()
    }

    /// Gives an entry the signature of its author, if that is one of the store's devices.
    pub fn forge(&self, entry: &mut Entry) {
        if let Some(author) = self.identities.get(&entry.author) {
            *entry = Entry::sign(self.store, author, entry.stamp, entry.body.clone());
        }
    }
}

pub fn relay_on(engine: Memory) -> Stepped {
    Stepped::new(engine, Limits { blocks_per_second: 100_000, ..Limits::default() }, 3)
}

/// Syncs until the device is current, or is waiting for nothing but a key.
pub fn sync(device: &Device, relay: &mut Stepped) -> circlestore::Result<Transcript> {
    const STEP_MS: u64 = 20;
    let (mut syncer, mut transcript, mut connection) =
        (Syncer::new(device)?, Transcript::default(), relay.connect());
    for now in (0..1000).map(|step| step * STEP_MS) {
        let frames: Vec<_> = std::iter::from_fn(|| relay.receive(connection)).map(Vec::from).collect();
        syncer.handle(now, frames.iter().map(|frame| decode(frame).unwrap()).collect())?;
        transcript.to_device.extend(frames);
        for frame in syncer.poll(now)?.iter().map(encode) {
            relay.send(connection, frame.clone());
            transcript.to_relay.push(frame);
        }
        match syncer.standing() {
            Standing::Current | Standing::BadKey(..) | Standing::Revoked => {
                relay.disconnect(connection);
                return Ok(transcript);
            }
            Standing::Reconnect => {
                relay.disconnect(connection);
                connection = relay.connect();
                transcript.to_device.push(Vec::new());
                syncer.connected()?;
            }
            _ => relay.advance(Duration::from_millis(STEP_MS)),
        }
    }
    Err(circlestore::Error::SyncTimeout)
}
