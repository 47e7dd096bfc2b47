//! The checks that light devices make once for all of them: signatures in a process, and roster
//! changes in a thread.

use std::{
    cell::RefCell,
    collections::{BTreeSet, HashSet},
    sync::{Arc, mpsc},
};

use anyhow::{Context, Result, ensure};
use circlestore_protocol::{
    Audience, Entry, Hash, Keyring, Position, Rosters, Stamp, StoreId, VerifiedEntry,
    codec::digest, message::PositionedEntry,
};
use parking_lot::Mutex;

use super::signatures::Unverified;
use crate::{
    fleet::{
        sealing,
        site::{Directory, Secret, Site, Start},
        world::World,
    },
    history::{self, Name},
};

/// Each thread has a clone.
#[derive(Clone)]
pub struct Shared {
    pub world: Arc<World>,
    pub directory: Arc<Directory>,
    pub store: StoreId,
    pub secret: Secret,
    /// Every change that any of the devices has been sent. One copy for all threads would make each
    /// wait while another wraps a key.
    pub rosters: RefCell<Rosters>,
    pub stamps: Vec<Stamp>,
    pub away_at: Start,
    pub head: Start,
    keys: Vec<Vec<[u8; 32]>>,
    /// Each stands for an entry with its signature, at its position, that has been sent to be
    /// verified.
    verified: Arc<Mutex<HashSet<Hash>>>,
    unverified: mpsc::Sender<Unverified>,
    pub sightings: Arc<Mutex<BTreeSet<(history::Position, Name)>>>,
}

impl Shared {
    pub fn new(
        world: Arc<World>,
        directory: Arc<Directory>,
        site: Site,
        unverified: mpsc::Sender<Unverified>,
    ) -> Self {
        let Site {
            secret,
            rosters,
            keys,
            stamps,
            away_at,
            head,
            ..
        } = site;
        let (store, rosters, (verified, sightings)) =
            (rosters.id(), rosters.into(), Default::default());
        Self {
            world,
            directory,
            store,
            secret,
            rosters,
            stamps,
            away_at,
            head,
            keys,
            verified,
            unverified,
            sightings,
        }
    }

    /// The last position that any device of this process has been sent.
    pub fn latest(&self) -> Position {
        Position(
            self.sightings
                .lock()
                .last()
                .map_or(0, |(position, _)| *position),
        )
    }

    /// The audience's keys when the run began.
    pub fn keys_of(&self, audience: Audience) -> &[[u8; 32]] {
        &self.keys[self.directory.scope(audience).0.wrapping_add(1) as usize]
    }

    /// Decides a roster change, unless another device has been sent it already.
    pub fn take_change(&self, PositionedEntry { position, entry }: PositionedEntry) -> Result<()> {
        let audience = entry
            .roster()
            .context("a write came as a roster change")?
            .audience;
        let is_known = self
            .rosters
            .borrow()
            .chain(audience)
            .is_some_and(|it| it.last() >= position);
        if position <= self.away_at.mark.position && is_known {
            return Ok(());
        }
        let entry = self.verify(position, entry)?;
        if !is_known {
            self.rosters
                .borrow_mut()
                .apply(&entry, position)
                .with_context(|| format!("the change at {position}"))?;
        }
        Ok(())
    }

    /// Checks a write as a real device does, short of folding it. Returns the audiences of the
    /// parts that it shows.
    pub fn open(
        &self,
        PositionedEntry { position, entry }: PositionedEntry,
        keyring: &Keyring,
    ) -> Result<Vec<Audience>> {
        let entry = self.verify(position, entry)?;
        let write = entry.write().context("a roster change came as a write")?;
        let open = |part: &circlestore_protocol::Part| {
            self.rosters.borrow().check_part(&entry, part, position)?;
            let key = keyring
                .get(part.audience, part.epoch)
                .context("the device has no key for it")?;
            let body = entry.open(part, key).context("it does not open")?;
            ensure!(
                !write.has_changes() || sealing::changes(&body).is_some(),
                "it does not parse"
            );
            Ok(part.audience)
        };
        write
            .parts()
            .map(open)
            .collect::<Result<_>>()
            .with_context(|| format!("the write at {position}"))
    }

    fn verify(&self, position: Position, entry: Entry) -> Result<VerifiedEntry> {
        let signer = self.rosters.borrow().signer(&entry)?;
        let trusted = entry.trust(self.store, signer);
        let mark = digest(
            "lab verified",
            &(position, trusted.digest(), trusted.signature),
        );
        // Threads meet a new entry at the same moment. The first claims it, and the run fails if it
        // is forged.
        if !self.verified.lock().insert(mark) {
            return Ok(trusted);
        }
        let entry = trusted;
        let checking = self
            .unverified
            .send((position, Entry::clone(&entry), signer));
        checking.ok().context("an earlier entry was forged")?;
        if position > self.away_at.mark.position {
            self.sightings.lock().insert((
                position.0,
                self.directory.name(entry.author, entry.stamp.id),
            ));
        }
        Ok(entry)
    }
}
