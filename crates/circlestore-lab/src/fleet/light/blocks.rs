//! The blocks that one thread's devices have been sent. Most are the same bytes for many devices,
//! and the rest are the same entries cut differently, so each block and each entry is checked once.
//! So is each write to circles, although every reader is sent it in a message of its own.

use std::{
    collections::{HashMap, hash_map},
    rc::Rc,
    sync::LazyLock,
};

use anyhow::{Context, Result, ensure};
use circlestore_protocol::{
    Audience, AudienceKey, DeviceId, Epoch, Keyring, Position, Stamp,
    codec::encode,
    message::{Block, EntryReceipt, Mark, PositionedEntry, ToDevice},
};
use postcard::take_from_bytes;

use super::Shared;
use crate::history::{self, Arrival, Micros};

/// Arrivals of one block this close together are recorded as one, at the later time.
const GRAIN: Micros = 100;

/// The first byte of a message that is a block.
static BLOCK_TAG: LazyLock<u8> = LazyLock::new(|| {
    let (after, through, entries) = Default::default();
    encode(&ToDevice::Block(Block {
        after,
        through,
        entries,
    }))[0]
});

pub fn is_block(message: &[u8]) -> bool {
    message.first() == Some(&*BLOCK_TAG)
}

/// The first byte of a message with writes to circles.
static PRIVATE_TAG: LazyLock<u8> = LazyLock::new(|| encode(&ToDevice::Private(Vec::new()))[0]);

/// The rest of a message, if it has writes to circles.
pub fn private_entries(message: &[u8]) -> Option<&[u8]> {
    message.strip_prefix(&[*PRIVATE_TAG])
}

/// A write to circles that some device of this thread has opened.
pub struct Opened {
    pub encoded: Box<[u8]>,
    pub author: DeviceId,
    pub receipt: EntryReceipt,
    /// The key that opened each part. Another device could open it exactly if it has the same.
    pub keys: Vec<(Audience, Epoch, AudienceKey)>,
}

#[derive(Default)]
pub struct Blocks {
    /// Readers of different circles are shown different parts of a write, so it can have several forms.
    opened: HashMap<Position, Vec<Rc<Opened>>>,
    by_hash: HashMap<blake3::Hash, Checked>,
    entries: HashMap<Position, Known>,
}

/// An entry as blocks hold it.
struct Known {
    encoded: Box<[u8]>,
    author: DeviceId,
    stamp: Stamp,
}

impl Known {
    /// Checks the entry with which these bytes begin.
    fn check(bytes: &[u8], shared: &Shared, keyring: &Keyring) -> Result<Self> {
        let (positioned, rest) = take_from_bytes::<PositionedEntry>(bytes)?;
        let known = Self {
            encoded: bytes[..bytes.len() - rest.len()].into(),
            author: positioned.entry.author,
            stamp: positioned.entry.stamp,
        };
        let audiences = shared.open(positioned, keyring)?;
        ensure!(
            audiences == [Audience::Store],
            "a block shows a circle's part"
        );
        Ok(known)
    }
}

struct Checked {
    through: Mark,
    record: history::Block,
}

impl Blocks {
    /// Checks a message with this hash, if it is a block. An entry that the thread has seen before is
    /// only compared, byte for byte.
    pub fn add(
        &mut self,
        hash: blake3::Hash,
        message: &[u8],
        shared: &Shared,
        keyring: &Keyring,
    ) -> Result<()> {
        let Some(block) = message.strip_prefix(&[*BLOCK_TAG]) else {
            return Ok(());
        };
        let ((length, through, count), mut rest) = take_from_bytes::<(u64, Mark, u64)>(block)?;
        let mut positions = Vec::new();
        for _ in 0..count {
            let (position, _) = take_from_bytes(rest)?;
            let known = match self.entries.entry(position) {
                hash_map::Entry::Occupied(known) => known.into_mut(),
                hash_map::Entry::Vacant(unknown) => {
                    unknown.insert(Known::check(rest, shared, keyring)?)
                }
            };
            let after = rest.strip_prefix(&*known.encoded);
            rest = after.with_context(|| format!("two entries came at {position}"))?;
            positions.push(position.0);
        }
        ensure!(rest.is_empty(), "a block goes on after its entries");
        let after = through.position.0.wrapping_sub(length);
        let record = history::Block {
            after,
            through: through.position.0,
            positions,
            arrivals: Vec::new(),
        };
        self.by_hash.insert(hash, Checked { through, record });
        Ok(())
    }

    /// Opens the write with which these bytes begin, unless the thread has opened the same bytes.
    pub fn open(&mut self, bytes: &[u8], shared: &Shared, keyring: &Keyring) -> Result<Rc<Opened>> {
        let (position, _) = take_from_bytes(bytes)?;
        let forms = self.opened.entry(position).or_default();
        if let Some(opened) = forms.iter().find(|it| bytes.starts_with(&it.encoded)) {
            return Ok(opened.clone());
        }
        let (positioned, rest) = take_from_bytes::<PositionedEntry>(bytes)?;
        let (entry, stamp) = (&positioned.entry, positioned.entry.stamp);
        let parts = entry.write().into_iter().flat_map(|write| write.parts());
        let keys = parts.filter_map(|part| {
            let key = keyring.get(part.audience, part.epoch)?;
            Some((part.audience, part.epoch, key.clone()))
        });
        let opened = Rc::new(Opened {
            encoded: bytes[..bytes.len() - rest.len()].into(),
            author: entry.author,
            receipt: EntryReceipt { stamp, position },
            keys: keys.collect(),
        });
        shared.open(positioned, keyring)?;
        forms.push(opened.clone());
        Ok(opened)
    }

    pub fn has(&self, hash: blake3::Hash) -> bool {
        self.by_hash.contains_key(&hash)
    }

    /// Where a block that has been checked starts and ends, and how many writes it has.
    /// Its arrival is noted, if a time is given.
    pub fn arrive(
        &mut self,
        hash: blake3::Hash,
        at: Option<Micros>,
        link: Option<u8>,
    ) -> Option<(Position, Mark, u64)> {
        let Checked { through, record } = self.by_hash.get_mut(&hash)?;
        if let Some(at) = at
            .filter(|_| !record.positions.is_empty())
            .map(|at| at.next_multiple_of(GRAIN))
        {
            match record.arrivals.last_mut() {
                Some(latest) if (latest.at, latest.link) == (at, link) => latest.devices += 1,
                _ => record.arrivals.push(Arrival {
                    at,
                    link,
                    devices: 1,
                }),
            }
        }
        Some((
            Position(record.after),
            *through,
            record.positions.len() as u64,
        ))
    }

    /// One device's entries in a block that has been checked.
    pub fn receipts(&self, hash: blake3::Hash, author: DeviceId) -> Vec<EntryReceipt> {
        let positions = self.by_hash[&hash]
            .record
            .positions
            .iter()
            .copied()
            .map(Position);
        let own = positions
            .map(|it| (it, &self.entries[&it]))
            .filter(|(_, entry)| entry.author == author);
        own.map(|(position, entry)| EntryReceipt {
            stamp: entry.stamp,
            position,
        })
        .collect()
    }

    pub fn into_history(self) -> Vec<history::Block> {
        self.by_hash
            .into_values()
            .map(|checked| checked.record)
            .collect()
    }
}
