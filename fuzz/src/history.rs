//! A small real store, the same on every run: Ada is its admin, Ben manages a circle, and Cleo has
//! been removed. Ada keeps the store, and there is a checkpoint after nearly every write.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use circlestore::{
    CheckpointRules, CircleId, Code, Device, DeviceId, Entropy, Invitation, NewStore, StoreId,
    SyncStatus, Syncer,
};
use circlestore_protocol::{
    AudienceKey, Body, Entry, Identity, Keyring, PartSlot, Rosters, WriteId,
    codec::{decode, encode},
};
use circlestore_relay::{
    Limits,
    testing::{Memory, Stepped},
};
use parking_lot::Mutex;
use rusqlite::Connection;

const SCHEMA: &str = "
    CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER UNIQUE);
    CREATE TABLE s (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
        t TEXT REFERENCES t ON DELETE CASCADE, PRIMARY KEY (circle, id));";

pub static HISTORY: LazyLock<History> =
    LazyLock::new(|| History::record().expect("an honest history holds"));

pub struct History {
    pub store: StoreId,
    /// The relay's log before Ben's last sessions, and after them.
    pub earlier: Memory,
    pub latest: Memory,
    /// What Ben sent in those sessions, after his greetings.
    pub ben_sent: Vec<Vec<u8>>,
    pub ben: Identity,
    /// Each links another device of Ada's, and is unused in both logs.
    spare_codes: [Code; 2],
    pub team: CircleId,
    identities: BTreeMap<DeviceId, Identity>,
    /// Those of the earlier log. A linked device opens new epochs as it joins, so later epochs have
    /// one key in each log that goes on from there. Their parts stay sealed.
    keys: Keyring,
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
        Arc::new(Self(Mutex::new((
            fastrand::Rng::with_seed(seed),
            Vec::new(),
        ))))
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
        let new = NewStore {
            relays: Vec::new(),
            schema: SCHEMA.into(),
            user: "ada".into(),
            token: None,
        };
        let ada = Device::create_in(Connection::open_in_memory()?, dice.clone(), &new)?;
        ada.limit_circle_creators(false)?;
        sync(&ada, relay)?;
        // Only a part of a code's seed is drawn, so the dice do not see it.
        let noted = |invitation: Invitation| {
            dice.0.lock().1.push(invitation.code.seed);
            invitation.code
        };
        let mut enrol = |name| {
            let code = noted(ada.invite(name, false, Invitation::WEEK)?);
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
        ada.revoke(
            &[],
            &[noted(ada.link(Invitation::WEEK)?).seed].map(|seed| Identity::from_seed(seed).id()),
        )?;
        let spare_codes = [
            noted(ada.link(Invitation::WEEK)?),
            noted(ada.link(Invitation::WEEK)?),
        ];
        sync(&ada, relay)?;
        // The revocation has closed the circle's epoch, and whatever goes on from here must find
        // one open.
        ben.execute("UPDATE s SET t = NULL", &[])?;
        sync(&ben, relay)?;
        let earlier = engine.backup();

        ben.execute(
            &format!("UPDATE t SET n = 2; INSERT INTO s VALUES ('{team}', 'b', 'a')"),
            &[],
        )?;
        let mut ben_sent = sync(&ben, relay)?.to_relay.split_off(1);
        // The delete cascades into the circle, so its undo has a write for each audience.
        let delete = ben.execute("DELETE FROM t", &[])?.write;
        ben_sent.extend(sync(&ben, relay)?.to_relay.split_off(1));
        ben.undo_delete(delete.expect("there was a row"), None)?;
        ben_sent.extend(sync(&ben, relay)?.to_relay.split_off(1));
        ben.add_members(team, &[cleo.user()?], true)?;
        ben.create_circle("another")?;
        noted(ben.link(Invitation::WEEK)?);
        ben.execute("DELETE FROM t", &[])?;
        ben.leave_circle(team)?;
        ben_sent.extend(sync(&ben, relay)?.to_relay.split_off(1));
        sync(&ada, relay)?;

        let seeds = dice.0.lock().1.clone();
        let identities: BTreeMap<_, _> = seeds
            .into_iter()
            .map(Identity::from_seed)
            .map(|identity| (identity.id(), identity))
            .collect();
        let (store, ben) = (
            ada.store(),
            Identity::from_seed(*identities[&ben.id()].seed()),
        );
        let (_, keys) = rosters_and_keys(&earlier, store, &identities);
        Ok(Self {
            store,
            earlier,
            latest: engine.backup(),
            ben_sent,
            ben,
            spare_codes,
            team,
            identities,
            keys,
        })
    }

    /// Another device of Ada's, about to join. It has the same keys each time.
    pub fn newcomer(&self) -> Device {
        Device::join_in(
            Connection::open_in_memory().unwrap(),
            Dice::new(2),
            &self.spare_codes[0],
        )
        .unwrap()
    }

    /// One more, whose keys and code are in no seed.
    pub fn witness(&self) -> Device {
        Device::join_in(
            Connection::open_in_memory().unwrap(),
            Dice::new(5),
            &self.spare_codes[1],
        )
        .unwrap()
    }

    /// Puts each part's body in the clear, where a mutation can reach it.
    pub fn unseal(&self, entry: &mut Entry) {
        self.edit_parts(entry, |key, write, sealed| {
            key.open_part(write, sealed).unwrap().into()
        });
    }

    /// Seals an entry's parts, and gives it the signature of its author, if that is one of the
    /// store's devices. What was only unsealed comes back as it was.
    pub fn forge(&self, entry: &mut Entry) {
        self.edit_parts(entry, AudienceKey::seal_part);
        if let Some(author) = self.identities.get(&entry.author) {
            *entry = Entry::sign(self.store, author, entry.stamp, entry.body.clone());
        }
    }

    fn edit_parts(
        &self,
        entry: &mut Entry,
        edit: impl Fn(&AudienceKey, (DeviceId, WriteId), &[u8]) -> Bytes,
    ) {
        let Body::Write(write) = &mut entry.body else {
            return;
        };
        for slot in &mut write.slots {
            if let PartSlot::Shown(part) = slot
                && let Some(key) = self.keys.get(part.audience, part.epoch)
            {
                part.sealed = edit(key, (entry.author, entry.stamp.id), &part.sealed);
            }
        }
    }
}

fn rosters_and_keys(
    engine: &Memory,
    store: StoreId,
    identities: &BTreeMap<DeviceId, Identity>,
) -> (Rosters, Keyring) {
    let (mut rosters, mut keys) = (Rosters::new(store), Keyring::default());
    for full_record in engine
        .full_records(store)
        .iter()
        .filter(|full_record| full_record.record.entry.roster().is_some())
    {
        rosters
            .apply(
                &rosters.verify(full_record.record.entry.clone()).unwrap(),
                full_record.record.position(),
            )
            .unwrap();
        for wrap in full_record.wraps.iter().map(|filed| &filed.wrap) {
            if let Some(recipient) = identities.get(&wrap.recipient) {
                keys.accept(recipient, &rosters, wrap);
            }
        }
    }
    (rosters, keys)
}

/// It offers a checkpoint whenever it has one.
pub fn relay_on(engine: Memory) -> Stepped {
    let limits = Limits {
        write_cost_bytes: 1 << 20,
        least_saving_bytes: 0,
        ..Limits::default()
    };
    Stepped::new(engine, limits, 3)
}

/// Syncs until the device is current, or is waiting for nothing but another member's help.
pub fn sync(device: &Device, relay: &mut Stepped) -> circlestore::Result<Transcript> {
    const STEP_MS: u64 = 20;
    let (mut syncer, mut transcript, mut connection) =
        (Syncer::new(device)?, Transcript::default(), relay.connect());
    let eager = CheckpointRules {
        keeper: true,
        first_weight: 1,
        delta_weight: 1,
        spread_ms: 1,
        ..Default::default()
    };
    syncer.set_checkpoint_rules(eager);
    syncer.confirm();
    for now in (0..1000).map(|step| step * STEP_MS) {
        let frames: Vec<_> = std::iter::from_fn(|| relay.receive(connection))
            .map(Vec::from)
            .collect();
        syncer.handle(
            now,
            frames.iter().map(|frame| decode(frame).unwrap()).collect(),
        )?;
        transcript.to_device.extend(frames);
        for frame in syncer.poll(now)?.iter().map(encode) {
            relay.send(connection, frame.clone());
            transcript.to_relay.push(frame);
        }
        match syncer.standing() {
            SyncStatus::Current
            | SyncStatus::BadKey(..)
            | SyncStatus::BadCheckpoint(_)
            | SyncStatus::Revoked => {
                relay.disconnect(connection);
                return Ok(transcript);
            }
            SyncStatus::Reconnect => {
                relay.disconnect(connection);
                connection = relay.connect();
                transcript.to_device.push(Vec::new());
                syncer.connected("")?;
            }
            _ => relay.advance(Duration::from_millis(STEP_MS)),
        }
    }
    Err(circlestore::Error::SyncTimeout)
}
