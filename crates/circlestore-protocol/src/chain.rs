//! A hash chain over entries and their positions. Each audience has one for its writes and one for
//! its roster.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{
    Denial, Hash, Part, Position, StoreGuard, VerifiedEntry, Write,
    codec::{digest, prefix},
    denial::require,
    guard::RecentSummaries,
};

/// How many recent heads a chain remembers.
///
/// The relay and every reader judge a claimed head by this same window. An honest relay therefore
/// admits no claim that a reader would find wrong, and a member who signs a false one cannot pass
/// it off as tampering.
const WINDOW: usize = 128;

/// What a writer had seen of a chain.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// How many entries.
    pub length: u64,
    /// The start of the chain's hash after them.
    pub hash: [u8; 8],
}

/// The end of a hash chain, with its recent heads.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    length: u64,
    hash: Hash,
    last: Position,
    recent: VecDeque<[u8; 8]>,
    summaries: RecentSummaries,
}

impl Chain {
    /// What a writer that has seen this chain claims.
    pub fn head(&self) -> Head {
        Head {
            length: self.length,
            hash: prefix(self.hash),
        }
    }

    /// A hash of all that it holds.
    pub fn digest(&self) -> Hash {
        digest("whole chain", self)
    }

    /// Whether both are of the same entries, however many of their heads each remembers.
    pub fn ends_like(&self, other: &Self) -> bool {
        (self.length, self.hash, self.last) == (other.length, other.hash, other.last)
    }

    /// Whether it is known to hold all the entries of `other`. It can tell only by the heads that it remembers.
    pub fn continues(&self, other: &Self) -> bool {
        let age = self.length.checked_sub(other.length);
        let remembered = age.and_then(|age| self.recent.get(usize::try_from(age).ok()?));
        remembered == Some(&other.head().hash)
    }

    /// The position of the last entry.
    pub fn last(&self) -> Position {
        self.last
    }

    /// Adds a change to a roster's chain.
    pub fn extend(&mut self, entry: &VerifiedEntry, position: Position) {
        self.push(
            digest("chain", &(self.hash, position, entry.digest())),
            position,
        );
    }

    /// Adds a write to the chain of the audience that `part` is for.
    ///
    /// The entry's digest would not do alone. A dishonest author can sign two parts for one circle,
    /// and a relay can show each reader one and hide the other, as if it were another circle's.
    pub fn extend_with_part(&mut self, entry: &VerifiedEntry, part: &Part, position: Position) {
        if entry.write().is_some_and(Write::has_changes) {
            self.summaries.add(part, position);
        }
        self.push(
            digest(
                "chain of writes",
                &(self.hash, position, entry.digest(), part.hash()),
            ),
            position,
        );
    }

    /// Forgets the earlier heads, once no entry may claim to have seen one of them.
    pub(crate) fn forget_heads(&mut self) {
        self.recent = VecDeque::new();
    }

    fn push(&mut self, hash: Hash, position: Position) {
        self.hash = hash;
        self.length += 1;
        self.last = position;
        self.recent.truncate(WINDOW - 1);
        self.recent.push_front(prefix(self.hash));
    }

    /// Whether a writer can have seen `head` of this chain. A head older than the window passes
    /// unchecked.
    pub fn check_seen(&self, head: Head) -> Result<(), Denial> {
        let age = self.length.checked_sub(head.length).ok_or(Denial::Forked)?;
        let remembered = usize::try_from(age)
            .ok()
            .and_then(|age| self.recent.get(age));
        require(
            remembered.is_none_or(|hash| *hash == head.hash),
            Denial::Forked,
        )
    }

    /// Whether a part may come next in this chain of writes: what it saw is true, and its guard
    /// holds. Tags that the chain [has forgotten](Self::has_forgotten_tags) pass unchecked.
    pub fn check_part(&self, part: &Part) -> Result<(), Denial> {
        self.check_seen(part.seen)?;
        let Some(guard) = &part.guard else {
            return Ok(());
        };
        let holds = if self.last <= guard.after {
            // A relay can show a writer any position, but not a write that was never made. So a guard
            // also fails if the chain is longer than its writer claims to have seen. One who has seen
            // nothing guards with the log's start.
            part.seen.length == self.length || part.seen.length == 0
        } else {
            let tags = guard.tags.as_ref();
            tags.is_some_and(|tags| !self.summaries.threaten_part(part, guard.after, tags))
        };
        require(holds, Denial::GuardFailed)
    }

    /// The last write that had no summary. In the store's chain, no migration is later than that.
    pub fn last_without_summary(&self) -> Position {
        self.summaries.barrier()
    }

    /// Whether some write after this position had a tag that the chain no longer remembers.
    pub fn has_forgotten_tags(&self, after: Position) -> bool {
        self.summaries.has_forgotten_since(after)
    }

    /// Whether a guard against the store's deletes holds, where this is the store's chain.
    ///
    /// Only the relay checks this. One that cheats here sets a row aside by the orphan rule, which it
    /// can also do by holding a write back until a delete has come.
    pub fn check_store_guard(&self, guard: &StoreGuard) -> Result<(), Denial> {
        let fails = self.summaries.threaten(guard.after, &guard.tables)
            || self.has_forgotten_tags(guard.after);
        require(!fails, Denial::GuardFailed)
    }
}
