//! Checkpoints, as far as a relay can see them.
//!
//! A publisher uploads sealed chunks while the log goes on, then logs a **pin**, at which every
//! reader notes its own digest. It closes the checkpoint at that position and logs a **manifest**,
//! which states the digest. Another user's device that noted the same digest logs a **vouch**, and
//! only then is the checkpoint loaded. All three are writes of the audience: chained, fenced and
//! trimmed like any other. [`crate::Rosters::needs_vouch`] names the exceptions.

use serde::{Deserialize, Serialize};

use crate::{
    Audience, Denial, Hash, Position,
    denial::require,
    limits,
    message::{Mark, PositionedEntry},
};

/// A sealed chunk, by the hash of its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// See [`Chunk::of`].
    pub hash: Hash,
    /// Its length.
    pub bytes: u32,
}

impl Chunk {
    /// Names these sealed bytes.
    pub fn of(sealed: &[u8]) -> Self {
        Self {
            hash: Hash(*blake3::hash(sealed).as_bytes()),
            bytes: sealed.len().try_into().unwrap_or(u32::MAX),
        }
    }
}

/// The clear half of a manifest. The digest and the chunks' key are in the sealed part.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// `None` for a full checkpoint. A delta checkpoint applies to the audience's state at any
    /// position from here to `through`.
    pub from: Option<Position>,
    /// The position of its author's latest pin in the audience.
    pub through: Position,
    /// The length of the audience's chain of writes there, the pin included.
    pub length: u64,
    /// Delta checkpoints of one level follow each other, and each level spans more writes than the
    /// one below. 0 for a full checkpoint.
    pub level: u8,
    /// The store's reference history that it carries starts after this position.
    pub reference_history_after: Position,
    /// Its chunks, in one run or two.
    pub runs: Vec<Vec<Chunk>>,
}

impl Manifest {
    /// Every chunk.
    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.runs.iter().flatten()
    }

    /// What it takes to download.
    pub fn bytes(&self) -> u64 {
        self.chunks().map(|chunk| u64::from(chunk.bytes)).sum()
    }

    /// Whether it takes a reader at `position`, or one with nothing at [`Position::START`], any
    /// further.
    pub fn continues(&self, position: Position) -> bool {
        self.from
            .is_none_or(|from| from <= position && position > Position::START)
            && position < self.through
    }

    pub(crate) fn check_shape(&self) -> Result<(), Denial> {
        let holds = self.from.is_none_or(|from| from < self.through)
            && self.reference_history_after <= self.from.unwrap_or(self.through)
            && self.level < limits::LEVELS
            && (1..=2).contains(&self.runs.len())
            && self.chunks().count() <= limits::CHUNKS
            && self
                .chunks()
                .all(|chunk| chunk.bytes as usize <= limits::CHUNK_BYTES);
        require(holds, Denial::Invalid)
    }
}

/// A second user's word that a manifest states the audience's true digest and chain.
///
/// It says nothing of the chunks, which its author has not opened. A loader checks those against
/// the digest. It is not sealed, so a relay can match it to its manifest and a loader needs no
/// further key for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouch {
    /// The manifest's position.
    pub manifest: Position,
    /// The manifest's [signed digest](crate::VerifiedEntry::digest), so that the vouch fits no
    /// other entry.
    pub entry: Hash,
}

/// What a reader has, and what it will take.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferTerms {
    /// The length of its chain of the audience's writes, from which a relay tells what a replay
    /// would cost.
    pub length: u64,
    /// For a circle: where the reader's reference history starts. It cannot take a circle on from
    /// any earlier position.
    pub reference_history_after: Position,
    /// The positions of manifests that it has found bad. At most [`limits::REFUSED`].
    pub refused: Vec<Position>,
    /// It has found more bad ones than it can list, and takes only those that the log has been
    /// trimmed for.
    pub only_trim_point: bool,
    /// Every one that it has refused was false, and so is of no use to any other reader either. If
    /// no other route is left, it takes a checkpoint that nobody has vouched for.
    pub last_resort: bool,
}

impl OfferTerms {
    /// In [`Self::refused`], where no manifest can have it, this position stands for each checkpoint with writes from
    /// after the audience's latest resume. The reader takes one of those only if it has no other way.
    pub const PAST_THE_RESUME: Position = Position::START;
}

/// How far a reader has a circle, which it must take on to where a load of the store leads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CircleGap {
    /// The circle.
    pub circle: crate::CircleId,
    /// The reader has its rows as of here.
    pub after: Position,
    /// As [`OfferTerms::length`].
    pub length: u64,
}

/// The cheapest way that a relay knows for a reader to catch up in one audience.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The audience.
    pub audience: Audience,
    /// Manifests, each of which [continues](Manifest::continues) from the one before. Only the
    /// first can be a full checkpoint. None at all means replay, or if `trimmed` is past the
    /// reader, that there is no way for now.
    pub load_plan: Vec<PositionedEntry>,
    /// The vouch for the load plan's last manifest, unless that needs none. The earlier ones need
    /// none, since a loader compares the rows that they add up to with the last one's digest.
    pub vouch: Option<PositionedEntry>,
    /// If set, the load plan is empty only because the session has not yet been sent the log up to
    /// here. The reader should ask again once it has.
    pub ask_again_at: Option<Position>,
    /// Where the load plan leads.
    pub through: Mark,
    /// The [digest](crate::Chain::digest) of the audience's chain there. A loader takes the chain
    /// from the publisher, and a false one would make every later write look like tampering.
    pub chain: Hash,
    /// The [digest](crate::AuthorSequences::digest) of the authors' numbers there, which a loader
    /// also takes from the publisher. One that was too high would make that author's next write
    /// look repeated.
    pub numbers: Hash,
    /// The sealed bytes of the audience's writes after the load plan, to reckon progress by.
    pub tail_bytes: u64,
    /// A reader that is before this position cannot replay. The relay may no longer have the
    /// audience's writes up to here, or the store started with rows that no write holds.
    pub trimmed: Position,
    /// No circle's reader will need the store's reference history up to here. Only the answer to a
    /// `Survey` of the store says.
    pub horizon: Position,
}
