//! The checks that the light devices of a process make once for all of them.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use circlestore_protocol::{
    Audience, DeviceId, Entry, Hash, Keyring, Position, Rosters, Stamp, StoreId, VerifiedEntry,
    codec::digest,
    message::{Block, Mark, Placed, Receipt},
};
use parking_lot::{Mutex, RwLock};

use crate::{
    fleet::{
        sealing,
        site::{Directory, Secret, Site},
        world::World,
    },
    history::{self, Micros, Name},
};

/// Arrivals of one block this close together are recorded as one, at the later time.
const GRAIN: Micros = 100;

pub struct Shared {
    pub world: Arc<World>,
    pub directory: Arc<Directory>,
    pub store: StoreId,
    pub secret: Secret,
    /// Every change that any of the devices has been sent.
    pub rosters: RwLock<Rosters>,
    pub stamps: Vec<Stamp>,
    pub away_at: Mark,
    pub head: Mark,
    keys: Vec<[u8; 32]>,
    /// Each stands for an entry with its signature, verified, at its position.
    verified: Mutex<HashSet<Hash>>,
    pub sightings: Mutex<BTreeSet<(history::Position, Name)>>,
}

impl Shared {
    pub fn new(world: Arc<World>, directory: Arc<Directory>, site: Site) -> Self {
        let Site { secret, rosters, keys, stamps, away_at, head, .. } = site;
        let (store, rosters, (verified, sightings)) = (rosters.id(), rosters.into(), Default::default());
        Self { world, directory, store, secret, rosters, stamps, away_at, head, keys, verified, sightings }
    }

    pub fn first_key(&self, audience: Audience) -> &[u8] {
        &self.keys[self.directory.scope(audience).0.wrapping_add(1) as usize]
    }

    /// Decides a roster change, unless another device has been sent it already.
    pub fn take_change(&self, Placed { position, entry }: Placed) -> Result<()> {
        let audience = entry.roster().context("a write came as a roster change")?.audience;
        let is_known = |rosters: &Rosters| rosters.chain(audience).is_some_and(|it| it.last() >= position);
        if position <= self.away_at.position && is_known(&self.rosters.read()) {
            return Ok(());
        }
        let entry = self.verify(position, entry)?;
        if !is_known(&self.rosters.read()) {
            let mut rosters = self.rosters.write();
            if !is_known(&rosters) {
                rosters.apply(&entry, position).with_context(|| format!("the change at {position}"))?;
            }
        }
        Ok(())
    }

    /// Checks a write as a real device does, short of folding it. Returns the audiences of the parts that it shows.
    pub fn open(&self, Placed { position, entry }: Placed, keyring: &Keyring) -> Result<Vec<Audience>> {
        let entry = self.verify(position, entry)?;
        let write = entry.write().context("a roster change came as a write")?;
        let open = |part: &circlestore_protocol::Part| {
            self.rosters.read().check_part(&entry, part, position)?;
            let key = keyring.get(part.audience, part.epoch).context("the device has no key for it")?;
            let body = entry.open(part, key).context("it does not open")?;
            ensure!(!write.has_changes() || sealing::changes(&body).is_some(), "it does not parse");
            Ok(part.audience)
        };
        write.parts().map(open).collect::<Result<_>>().with_context(|| format!("the write at {position}"))
    }

    fn verify(&self, position: Position, entry: Entry) -> Result<VerifiedEntry> {
        let signer = self.rosters.read().signer(&entry)?;
        let trusted = entry.trust(self.store, signer);
        let mark = digest("lab verified", &(position, trusted.digest(), trusted.signature));
        if self.verified.lock().contains(&mark) {
            return Ok(trusted);
        }
        let entry =
            trusted.into_entry().verify(self.store, signer).with_context(|| format!("at {position}"))?;
        self.verified.lock().insert(mark);
        if position > self.away_at.position {
            self.sightings.lock().insert((position.0, self.directory.name(entry.author, entry.stamp.id)));
        }
        Ok(entry)
    }
}

/// A block that has passed its checks.
pub struct Checked {
    pub after: Position,
    pub through: Mark,
    pub receipts: Vec<(DeviceId, Receipt)>,
    arrivals: Vec<(Micros, u32)>,
}

/// The blocks that one thread's devices have been sent, by the hash of the message.
#[derive(Default)]
pub struct Blocks(pub HashMap<blake3::Hash, Checked>);

impl Checked {
    pub fn new(block: Block, shared: &Shared, keyring: &Keyring) -> Result<Self> {
        let receipt = |Placed { position, entry }: &Placed| {
            (entry.author, Receipt { stamp: entry.stamp, position: *position })
        };
        let receipts = block.entries.iter().map(receipt).collect();
        for placed in block.entries {
            ensure!(shared.open(placed, keyring)? == [Audience::Store], "a block shows a circle's part");
        }
        Ok(Self { after: block.after, through: block.through, receipts, arrivals: Vec::new() })
    }

    pub fn arrived(&mut self, at: Micros) {
        let at = at.next_multiple_of(GRAIN);
        match self.arrivals.last_mut() {
            _ if self.receipts.is_empty() => {}
            Some((latest, count)) if *latest == at => *count += 1,
            _ => self.arrivals.push((at, 1)),
        }
    }
}

impl Blocks {
    pub fn into_history(self) -> Vec<history::Block> {
        let record = |Checked { after, through, receipts, arrivals }| {
            let positions = receipts.iter().map(|(_, receipt)| receipt.position.0).collect();
            history::Block { after: after.0, through: through.position.0, positions, arrivals }
        };
        self.0.into_values().map(record).collect()
    }
}
