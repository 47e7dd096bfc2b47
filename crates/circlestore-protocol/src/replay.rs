//! Replay protection: the sequence numbers by which relays and readers notice an entry that is
//! repeated or out of order.
//!
//! A device counts two things. An **entry's sequence number** ([`Stamp::number`]) is its place
//! among the device's entries in the log. It is given when the entry is signed, and a relay can
//! have an entry signed again under a higher one. A **write's sequence number**
//! ([`Write::write_sequence`](crate::Write::write_sequence)) is given when the write is made, and
//! never changes. So a reader that requires both to rise takes no write twice.
//!
//! Two copies of one device give the same sequence numbers to different writes. The copy that is
//! shown a [`SequenceProof`] of the other's write becomes a new device: see
//! [`StoreChange::Copy`](crate::StoreChange::Copy).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Denial, DeviceId, Entry, Hash, Position, PublicKeys, Signature, Stamp, StoreId, WriteId,
    WriteKind,
    codec::{digest, prefix},
    denial::require,
    message::Refusal,
};

/// The highest sequence number that a reader can store.
pub(crate) const HIGHEST: u64 = i64::MAX.cast_unsigned();

/// How far one device has come in one sequence of entries: the whole log, an audience's writes, or
/// a roster.
///
/// ```
/// # use circlestore_protocol::{Denial, SequenceNumbers};
/// let first = SequenceNumbers { entry: 4, write: 2, write_count: 1, ..Default::default() };
/// let reached = SequenceNumbers::default().advance(first)?;
/// // The same write, signed again as a later entry.
/// assert_eq!(reached.advance(SequenceNumbers { entry: 5, ..first }), Err(Denial::OutOfOrder));
/// # Ok::<(), Denial>(())
/// ```
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceNumbers {
    /// The sequence number of the latest entry.
    pub entry: u64,
    /// The sequence number of the latest write with changes.
    pub write: u64,
    /// How many writes with changes there have been.
    pub write_count: u64,
    /// Which of them [no other copy may log](crate::Write::excludes_other_copies).
    pub writes_hash: WritesHash,
}

/// A short hash of a list of writes. That of no writes is 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WritesHash(pub [u8; 8]);

impl WritesHash {
    /// The hash of this list, followed by another.
    pub fn followed_by(self, next: Self) -> Self {
        if next == Self::default() {
            self
        } else {
            Self(prefix(digest("author's writes", &(self, next))))
        }
    }
}

impl SequenceNumbers {
    /// The numbers of a sequence that holds only this entry.
    pub fn of(entry: &Entry) -> Self {
        let write = entry
            .write()
            .filter(|write| write.has_sequence())
            .map(|write| write.write_sequence);
        let is_hashed = entry.write().is_some_and(|it| it.excludes_other_copies());
        Self {
            writes_hash: WritesHash(if is_hashed { entry.stamp.id.0 } else { [0; 8] }),
            entry: entry.stamp.number,
            write: write.unwrap_or(0),
            write_count: write.is_some().into(),
        }
    }

    /// A reader's check, which gives the numbers after `next`. A reader is not shown every entry,
    /// so it allows gaps.
    pub fn advance(self, next: Self) -> Result<Self, Denial> {
        Self::check_entry_order(self.entry, next)?;
        Self::check_write_order(self.write, next)?;
        Ok(self.with(next))
    }

    /// Passes if `next` is a later entry than the one with the sequence number `last`.
    pub fn check_entry_order(last: u64, next: Self) -> Result<(), Denial> {
        require(last < next.entry, Denial::OutOfOrder)
    }

    /// Passes if `next` changes no row, or is a later write than the one with the sequence number
    /// `last`.
    pub fn check_write_order(last: u64, next: Self) -> Result<(), Denial> {
        require(
            next.write_count == 0 || last < next.write,
            Denial::OutOfOrder,
        )
    }

    /// The sequencer's check. It sees every entry, so it allows no gap after the device's last
    /// entry.
    pub fn admit(
        last: Stamp,
        last_write: Option<SequenceProof>,
        entry: &Entry,
    ) -> Result<(), Refusal> {
        require(
            entry.stamp == last.followed_by(entry.stamp.id),
            Denial::OutOfOrder,
        )?;
        let next = Self::of(entry);
        Self::check_write_order(0, next).or(Err(Denial::Invalid))?;
        match last_write {
            Some(proof) if Self::check_write_order(proof.write_sequence, next).is_err() => {
                Err(Refusal::SequenceTaken(proof))
            }
            Some(_) | None => Ok(()),
        }
    }

    /// An author's check of a state that it has loaded: whether that can hold all its `saved`
    /// writes. Another copy of the device may have made more.
    pub fn accounts_for(self, saved: u64) -> bool {
        self.write_count >= saved
    }

    /// The devices whose writes an entry of this kind brings back to each of its audiences.
    pub fn authors_given_back(kind: &WriteKind) -> Vec<(DeviceId, GivenBack)> {
        match kind {
            WriteKind::Returned(it) => vec![(it.author, GivenBack::of(it))],
            WriteKind::Restated(covered) => {
                let given =
                    |it: &crate::CoveredWrites| GivenBack::Through(it.write_sequence, it.count);
                covered.iter().map(|it| (it.author, given(it))).collect()
            }
            _ => Vec::new(),
        }
    }

    /// An author's numbers once writes of its own have come back. Fails for one that is there already.
    pub fn take_back(self, given: GivenBack) -> Result<Self, Denial> {
        let (write, write_count) = match given {
            GivenBack::One(write, _) if write <= self.write => return Err(Denial::Redundant),
            GivenBack::One(write, _) => (write, self.write_count.saturating_add(1)),
            GivenBack::Through(write, count) => {
                (self.write.max(write), self.write_count.max(count))
            }
        };
        let hash = match given {
            GivenBack::One(_, hash) => hash,
            GivenBack::Through(write, _) => WritesHash(write.to_le_bytes()),
        };
        Ok(Self {
            write,
            write_count,
            writes_hash: self.writes_hash.followed_by(hash),
            ..self
        })
    }

    fn with(self, next: Self) -> Self {
        Self {
            entry: next.entry,
            write: self.write.max(next.write),
            write_count: self.write_count.saturating_add(next.write_count),
            writes_hash: self.writes_hash.followed_by(next.writes_hash),
        }
    }
}

/// The writes of one device that an entry brings back after a restart.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum GivenBack {
    /// The one with this sequence number, and what it adds to the hash of its author's writes.
    One(u64, WritesHash),
    /// All up to this sequence number, which are so many.
    Through(u64, u64),
}

impl GivenBack {
    /// What a write with this header brings back.
    pub fn of(write: &crate::ReturnedWrite) -> Self {
        let hash = if write.withdrawn {
            [0; 8]
        } else {
            write.proof.id.0
        };
        Self::One(write.proof.write_sequence, WritesHash(hash))
    }
}

/// The [`SequenceNumbers`] of every author in one audience, as its checkpoints carry them.
///
/// An author is named by the position at which it
/// [enrolled](crate::roster::Rosters::enrolment). Those are dense
/// where ids are random, so in a checkpoint each takes about a byte and not eight.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorSequences(BTreeMap<Position, SequenceNumbers>);

impl AuthorSequences {
    /// Takes an author's next entry, which has been admitted.
    pub fn note(&mut self, enrolment: Position, next: SequenceNumbers) {
        let reached = self.0.entry(enrolment).or_default();
        *reached = reached.with(next);
    }

    /// Those of one author.
    pub fn of(&self, enrolment: Position) -> SequenceNumbers {
        self.0.get(&enrolment).copied().unwrap_or_default()
    }

    /// Takes writes of an author that have come back, in an entry that has been admitted.
    pub fn take_back(&mut self, enrolment: Position, given: GivenBack) {
        let reached = self.0.entry(enrolment).or_default();
        *reached = reached.take_back(given).unwrap_or(*reached);
    }

    /// Each author's.
    pub fn iter(&self) -> impl Iterator<Item = (Position, SequenceNumbers)> {
        self.0.iter().map(|(author, numbers)| (*author, *numbers))
    }

    /// A hash of them all.
    pub fn digest(&self) -> Hash {
        digest("authors' numbers", self)
    }
}

impl FromIterator<(Position, SequenceNumbers)> for AuthorSequences {
    fn from_iter<I: IntoIterator<Item = (Position, SequenceNumbers)>>(authors: I) -> Self {
        Self(authors.into_iter().collect())
    }
}

/// Shows that a device signed a write with this id and sequence number, and nothing else about the
/// write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceProof {
    /// The write's id.
    pub id: WriteId,
    /// The write's sequence number.
    pub write_sequence: u64,
    /// A hash of all else that was signed.
    pub(crate) rest: Hash,
    pub(crate) signature: Signature,
}

impl SequenceProof {
    /// Whether the holder of these keys made it.
    pub fn is_signed_by(&self, store: StoreId, keys: &PublicKeys) -> bool {
        keys.signed(self.signed_digest(store, keys.id()), self.signature)
    }

    pub(crate) fn signed_digest(&self, store: StoreId, author: DeviceId) -> Hash {
        digest(
            "write",
            &(store, author, self.id, self.write_sequence, self.rest),
        )
    }
}
