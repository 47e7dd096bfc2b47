//! A store with one relay, driven step by step. Ada founded it.

use std::{sync::Arc, time::Duration};

use circlestore::{
    CheckpointRules, CircleId, Device, Entropy, Error, Invitation, NewStore, Result, SyncStatus,
    Syncer, SystemEntropy, Value,
};
use circlestore_protocol::{
    codec::{decode, encode},
    limits::MESSAGE_BYTES,
    message::{ToDevice, ToRelay},
};
use circlestore_relay::{
    Limits,
    testing::{ConnectionId, Memory, Stepped},
};
use rusqlite::Connection;

pub const SCHEMA: &str = "
    CREATE TABLE notice (id TEXT PRIMARY KEY, body TEXT UNIQUE);
    CREATE TABLE price (/* write: admins */ id TEXT PRIMARY KEY, cents INTEGER);
    CREATE TABLE note (
        audience TEXT NOT NULL DEFAULT 'store' REFERENCES circlestore_audiences,
        id TEXT NOT NULL DEFAULT (uuid7()),
        body TEXT,
        PRIMARY KEY (audience, id));";
const STEP_MS: u64 = 20;
/// An honest sync takes a few dozen steps.
const STEPS: u64 = 3000;

thread_local! {
    static RELAYS: std::cell::Cell<u64> = const { std::cell::Cell::new(1) };
}

pub struct Stage {
    pub engine: Memory,
    pub relay: Stepped,
    pub ada: Device,
    pub rules: CheckpointRules,
    /// Has each of the relay's messages before its device does.
    pub lie: Box<dyn FnMut(&mut ToDevice)>,
}

impl Stage {
    pub fn new() -> Self {
        Self::with_schema(SCHEMA)
    }

    pub fn with_schema(schema: &str) -> Self {
        Self::founded_by(founder(schema))
    }

    /// The store starts with the tables and rows that `sql` leaves in a plain database.
    pub fn imported(sql: &str) -> Self {
        let (existing, entropy) = (in_memory(), Arc::new(SystemEntropy));
        existing.execute_batch(sql).unwrap();
        Self::founded_by(Device::import_in(in_memory(), entropy, &new_store(""), existing).unwrap())
    }

    pub fn founded_by(ada: Device) -> Self {
        ada.limit_circle_creators(false).unwrap();
        ada.require_consent(None).unwrap();
        Self::with_default_settings(ada)
    }

    /// As [`Self::founded_by`], which also lets everyone create circles, and each admin act alone.
    pub fn with_default_settings(ada: Device) -> Self {
        let engine = Memory::default();
        let rules = CheckpointRules {
            first_weight: u64::MAX,
            ..CheckpointRules::default()
        };
        let relay = relay_on(&engine);
        let mut stage = Self {
            relay,
            engine,
            ada,
            rules,
            lie: Box::new(|_| {}),
        };
        stage.sync(&[&stage.ada.clone()]);
        stage
    }

    pub fn restart_relay(&mut self) {
        self.relay = relay_on(&self.engine);
    }

    pub fn hire(&mut self, name: &str) -> Device {
        self.hire_with(name, Arc::new(SystemEntropy))
    }

    pub fn hire_with(&mut self, name: &str, entropy: Arc<dyn Entropy>) -> Device {
        let ada = self.ada.clone();
        let code = ada.invite(name, false, Invitation::WEEK).unwrap().code;
        self.sync(&[&ada]);
        let device = Device::join_in(in_memory(), entropy, &code).unwrap();
        self.sync(&[&device, &ada]);
        device
    }

    /// Another device of the same user, yet to connect.
    pub fn link(&mut self, device: &Device) -> Device {
        let code = device.link(Invitation::WEEK).unwrap().code;
        self.sync(&[device]);
        Device::join_in(in_memory(), Arc::new(SystemEntropy), &code).unwrap()
    }

    /// The members have not yet heard of it.
    pub fn circle(&mut self, manager: &Device, members: &[&Device]) -> CircleId {
        let circle = manager.create_circle("Team").unwrap();
        let users: Vec<_> = members
            .iter()
            .map(|member| member.user().unwrap())
            .collect();
        manager.add_members(circle, &users, false).unwrap();
        self.sync(&[manager]);
        circle
    }

    /// Brings each device up to date, in turn.
    #[track_caller]
    pub fn sync(&mut self, devices: &[&Device]) {
        for device in devices {
            assert_eq!(
                self.sync_with(device, |_, _| {}).unwrap(),
                SyncStatus::Current
            );
        }
    }

    /// Syncs for as long as there is work. `meddle` has a turn before the device reads, and one
    /// before the relay has its messages.
    pub fn sync_with(
        &mut self,
        device: &Device,
        meddle: impl FnMut(&mut Self, &mut Vec<ToRelay>),
    ) -> Result<SyncStatus> {
        self.drive(device, meddle, None)
    }

    /// As [`Self::sync_with`], but stays connected for so many steps, with or without work.
    pub fn follow(
        &mut self,
        device: &Device,
        steps: u64,
        meddle: impl FnMut(&mut Self, &mut Vec<ToRelay>),
    ) {
        let ended = self.drive(device, meddle, Some(steps));
        let error = ended.unwrap_err();
        assert_eq!(error.name(), "SyncTimeout", "{error}");
    }

    /// As [`Self::sync_with`], but the device's process is killed after so many steps.
    pub fn crash_after(
        &mut self,
        device: &Device,
        steps: u64,
        meddle: impl FnMut(&mut Self, &mut Vec<ToRelay>),
    ) {
        if let Err(error) = self.drive(device, meddle, Some(steps)) {
            let waits = [
                "SyncTimeout",
                "RelayRestored",
                "RelayRolledBack",
                "SchemaUnconfirmed",
            ];
            assert!(waits.contains(&error.name()), "{error}");
        }
    }

    fn drive(
        &mut self,
        device: &Device,
        mut meddle: impl FnMut(&mut Self, &mut Vec<ToRelay>),
        stays_for: Option<u64>,
    ) -> Result<SyncStatus> {
        let (mut syncer, mut connection) = (Syncer::new(device)?, self.relay.connect());
        syncer.set_checkpoint_rules(self.rules);
        syncer.confirm();
        for now in (0..stays_for.unwrap_or(STEPS)).map(|step| step * STEP_MS) {
            meddle(self, &mut Vec::new());
            self.deliver(connection, &mut syncer, now)?;
            let mut messages = syncer.poll(now)?;
            meddle(self, &mut messages);
            messages
                .iter()
                .for_each(|message| self.relay.send(connection, encode(message)));
            match syncer.standing() {
                SyncStatus::Greeting | SyncStatus::Working => {
                    self.relay.advance(Duration::from_millis(STEP_MS))
                }
                SyncStatus::Current if stays_for.is_some() => {
                    self.relay.advance(Duration::from_millis(STEP_MS))
                }
                SyncStatus::Reconnect => {
                    self.relay.disconnect(connection);
                    connection = self.relay.connect();
                    syncer.connected("")?;
                }
                standing => {
                    self.relay.disconnect(connection);
                    return Ok(standing);
                }
            }
        }
        match syncer.obstacle() {
            Some(error @ (Error::SchemaUnconfirmed | Error::RelayRestored)) => Err(error),
            _ => Err(Error::SyncTimeout),
        }
    }

    fn deliver(&mut self, connection: ConnectionId, syncer: &mut Syncer, now: u64) -> Result<()> {
        let frames: Vec<_> = std::iter::from_fn(|| self.relay.receive(connection)).collect();
        if frames.iter().any(|frame| frame.len() > MESSAGE_BYTES) {
            return Err(Error::RelayUnreachable("a message is too large".into()));
        }
        let mut messages: Vec<_> = frames.iter().map(|frame| decode(frame).unwrap()).collect();
        messages.iter_mut().for_each(&mut self.lie);
        syncer.handle(now, messages)
    }
}

/// A checkpoint after every write.
pub fn eager() -> CheckpointRules {
    CheckpointRules {
        first_weight: 1,
        delta_weight: 1,
        spread_ms: 1,
        ..CheckpointRules::default()
    }
}

/// The first device of a store that is yet to be founded.
pub fn founder(schema: &str) -> Device {
    Device::create_in(in_memory(), Arc::new(SystemEntropy), &new_store(schema)).unwrap()
}

pub fn new_store(schema: &str) -> NewStore {
    NewStore {
        relays: Vec::new(),
        schema: schema.into(),
        user: "Ada".into(),
        token: None,
    }
}

fn relay_on(engine: &Memory) -> Stepped {
    let limits = Limits {
        write_cost_bytes: 1 << 20,
        least_saving_bytes: 0,
        ..Limits::default()
    };
    // Each relay draws another term.
    let seed = RELAYS.replace(RELAYS.get() + 1);
    Stepped::new(engine.clone(), limits, seed)
}

fn in_memory() -> Connection {
    Connection::open_in_memory().unwrap()
}

#[track_caller]
pub fn run(device: &Device, sql: &str) {
    device.execute(sql, &[]).unwrap();
}

#[track_caller]
pub fn column(device: &Device, sql: &str) -> Vec<Value> {
    device.query(sql, &[]).unwrap().rows.concat()
}
