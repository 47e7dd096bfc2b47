//! A member who has an ordinary device, and also signs whatever she likes with its keys.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use circlestore::{Audience, Device, Entropy, Position, SystemEntropy, WriteId};
use circlestore_protocol::{
    Body, Composer, Entry, Identity, Intent, Keyring, Migration, MigrationTerms, PartSlot, Rosters,
    Stamp, Submission, UnsealedPart, Write, WriteKind,
    codec::{decode, encode},
    message::{Hello, Mark, Refusal, ToDevice, ToRelay},
};
use circlestore_relay::testing::ConnectionId;
use rand::rng;

use crate::{script::force, stage::Stage};

/// Randomness that gives away every key made from it.
#[derive(Default)]
struct Leaky(Mutex<Vec<[u8; 32]>>);

impl Entropy for Leaky {
    fn fill(&self, bytes: &mut [u8]) {
        SystemEntropy.fill(bytes);
        self.0.lock().unwrap().extend(<[u8; 32]>::try_from(&*bytes));
    }

    fn unix_ms(&self) -> u64 {
        SystemEntropy.unix_ms()
    }
}

pub struct Mallory {
    pub device: Device,
    identity: Identity,
    rosters: Rosters,
    keyring: Keyring,
    last: Stamp,
    read: Mark,
}

impl Mallory {
    pub fn hired(stage: &mut Stage) -> Self {
        Self::hired_by(|entropy| stage.hire_with("Mallory", entropy))
    }

    /// `hire` makes her device, with this source of randomness.
    pub fn hired_by(hire: impl FnOnce(Arc<dyn Entropy>) -> Device) -> Self {
        let leaky = Arc::new(Leaky::default());
        let device = hire(leaky.clone());
        let seeds = leaky.0.lock().unwrap().clone();
        let identity = seeds
            .into_iter()
            .map(Identity::from_seed)
            .find(|it| it.id() == device.id())
            .unwrap();
        let (rosters, (keyring, last, read)) = (Rosters::new(device.store()), Default::default());
        Self {
            device,
            identity,
            rosters,
            keyring,
            last,
            read,
        }
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn into_device_and_keys(self) -> (Device, Identity) {
        (self.device, self.identity)
    }

    /// The rosters as they are now.
    pub fn rosters(&mut self, stage: &Stage) -> &Rosters {
        let (log, read) = (stage.engine.full_records(self.device.store()), self.read);
        for full_record in log.iter().filter(|it| it.record.position() > read.position) {
            let (entry, position) = (&full_record.record.entry, full_record.record.position());
            if entry.roster().is_some() {
                let signer = self.rosters.signer(entry).unwrap();
                self.rosters
                    .apply(&entry.clone().trust(self.rosters.id(), signer), position)
                    .unwrap();
            }
            for filed in full_record
                .wraps
                .iter()
                .filter(|filed| filed.wrap.recipient == self.identity.id())
            {
                self.keyring
                    .accept(&self.identity, &self.rosters, &filed.wrap);
            }
            if entry.author == self.identity.id() {
                self.last = entry.stamp;
            }
            self.read = full_record.record.tip().mark();
        }
        &self.rosters
    }

    /// What an honest device would send for a change.
    pub fn change(&mut self, stage: &Stage, intent: &Intent) -> Submission {
        self.rosters(stage);
        self.composer()
            .change(
                self.last.followed_by(WriteId(rand::random())),
                intent,
                &mut rng(),
            )
            .unwrap()
    }

    /// A write with an id and parts of her choosing.
    pub fn write(
        &mut self,
        stage: &Stage,
        id: WriteId,
        parts: BTreeMap<Audience, Vec<u8>>,
    ) -> Submission {
        self.rosters(stage);
        let plain = |(audience, body)| UnsealedPart {
            audience,
            guard: None,
            summary: None,
            other_copies: None,
            seen: Default::default(),
            body,
        };
        let parts: Vec<_> = parts.into_iter().map(plain).collect();
        let stamp = self.last.followed_by(id);
        self.composer()
            .write(stamp, stamp.number, false, &parts)
            .unwrap()
    }

    /// A write about a checkpoint, with this body.
    pub fn notice(
        &mut self,
        stage: &Stage,
        audience: Audience,
        kind: WriteKind,
        body: Vec<u8>,
    ) -> Submission {
        self.rosters(stage);
        let part = UnsealedPart {
            audience,
            guard: None,
            summary: None,
            other_copies: None,
            seen: Default::default(),
            body,
        };
        self.composer()
            .write_as(
                self.last.followed_by(WriteId(rand::random())),
                kind,
                &[part],
            )
            .unwrap()
    }

    /// The sealed body of a write with one part.
    pub fn open(&self, entry: &Entry) -> Vec<u8> {
        let part = entry.write().unwrap().parts().next().unwrap();
        let key = self.keyring.get(part.audience, part.epoch).unwrap();
        let padded = key.open_part((entry.author, entry.stamp.id), &part.sealed);
        entry
            .write()
            .unwrap()
            .format
            .unpad(padded.unwrap())
            .unwrap()
    }

    /// Signs an entry of hers that has been altered.
    pub fn sign(&self, entry: &mut Entry) {
        *entry = Entry::sign(
            self.device.store(),
            &self.identity,
            entry.stamp,
            entry.body.clone(),
        );
    }

    /// A migration that is to be the store's first.
    pub fn sign_migration(&self, ddl: &str) -> Migration {
        self.sign_migration_on(ddl, FIRST_MIGRATION)
    }

    pub fn sign_migration_on(&self, ddl: &str, terms: MigrationTerms) -> Migration {
        Migration::sign(self.device.store(), &self.identity, ddl, terms)
    }

    /// Alters the sealed body of a write of hers.
    pub fn reseal(&self, entry: &mut Entry, alter: impl Fn(&mut Vec<u8>)) {
        let (write, Body::Write(Write { slots, format, .. })) =
            ((entry.author, entry.stamp.id), &mut entry.body)
        else {
            return;
        };
        for slot in slots {
            let PartSlot::Shown(part) = slot else {
                continue;
            };
            let key = self.keyring.get(part.audience, part.epoch).unwrap();
            let mut body = format
                .unpad(key.open_part(write, &part.sealed).unwrap())
                .unwrap();
            alter(&mut body);
            part.sealed = key.seal_part(write, &format.pad(&body));
        }
    }

    /// Has the relay judge an entry, over a connection of its own.
    pub fn submit(
        &mut self,
        stage: &mut Stage,
        mut submission: Submission,
    ) -> Result<Position, Refusal> {
        self.sign(&mut submission.entry);
        let connection = self.greet(stage, self.read);
        let relay = &mut stage.relay;
        relay.send(
            connection,
            encode(&ToRelay::Submit {
                folded: None,
                attempt: 0,
                queued: false,
                submission,
            }),
        );
        // A relay makes her wait after large refusals.
        let answer = (0..100).find_map(|_| {
            let answer =
                std::iter::from_fn(|| relay.receive(connection)).find_map(|it| match decode(&it) {
                    Ok(ToDevice::Saved(receipt)) => Some(Ok(receipt.position)),
                    Ok(ToDevice::Refused { refusal, .. }) => Some(Err(refusal)),
                    _ => None,
                });
            if answer.is_none() {
                relay.advance(Duration::from_millis(100));
            }
            answer
        });
        relay.disconnect(connection);
        answer.expect("the relay answers")
    }

    /// Makes a change as an honest device would, but at once.
    pub fn make(&mut self, stage: &mut Stage, intent: &Intent) {
        let submission = self.change(stage, intent);
        self.submit(stage, submission).unwrap();
    }

    /// Logs a snapshot of the store's roster that no relay has asked for. She must be an admin.
    pub fn sign_a_snapshot(&mut self, stage: &mut Stage) {
        let (audience, terms) = (Audience::Store, Default::default());
        let snapshot = self.change(stage, &Intent::Snapshot { audience, terms });
        force(stage, snapshot.entry);
    }

    /// All that the relay sends to someone who has her seed, claims to have read up to `cursor` and
    /// makes these requests.
    pub fn ask(&self, stage: &mut Stage, cursor: Mark, requests: &[ToRelay]) -> Vec<ToDevice> {
        let connection = self.greet(stage, cursor);
        requests
            .iter()
            .for_each(|request| stage.relay.send(connection, encode(request)));
        std::iter::from_fn(|| stage.relay.receive(connection))
            .map(|it| decode(&it).unwrap())
            .collect()
    }

    fn greet(&self, stage: &mut Stage, cursor: Mark) -> ConnectionId {
        let (relay, store) = (&mut stage.relay, self.device.store());
        let connection = relay.connect();
        let Ok(ToDevice::Challenge { nonce, .. }) = decode(&relay.receive(connection).unwrap())
        else {
            panic!("a relay speaks first");
        };
        let (keys, signature) = (
            self.identity.keys(),
            self.identity.sign(Hello::proof(store, "", &nonce)),
        );
        let hello = Hello {
            store,
            relay: String::new(),
            keys,
            signature,
            roster: cursor,
            data: cursor,
            rosters_only: false,
            terms: None,
            own_after: None,
            woke_to_send: false,
            versions: Default::default(),
            circles: None,
        };
        relay.send(connection, encode(&ToRelay::Hello(hello.into())));
        connection
    }

    /// Whether she is still in the store.
    pub fn is_in(&mut self, stage: &Stage) -> bool {
        let id = self.identity.id();
        self.rosters(stage)
            .access(id, Audience::Store, Rosters::NOW)
            .is_some()
    }

    fn composer(&self) -> Composer<'_> {
        Composer {
            identity: &self.identity,
            rosters: &self.rosters,
            keyring: &self.keyring,
        }
    }
}

/// The terms of a migration that is written for the first schema.
pub const FIRST_MIGRATION: MigrationTerms = MigrationTerms::Chained {
    destroy: false,
    follows: circlestore_protocol::Hash([0; 32]),
    salt: *b"rev1+r4, and all",
};
