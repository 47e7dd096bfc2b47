//! The number of each author's latest write in one audience, by which a reader knows a write that a relay repeats.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{DeviceId, Hash, Position, Rosters, codec::digest};

/// An author is named by the position at which it [enrolled](Rosters::enrolment). Those are dense where ids are random,
/// so in a checkpoint each takes about a byte and not eight.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers(BTreeMap<Position, u64>);

impl Numbers {
    /// Takes an author's next write.
    pub fn note(&mut self, enrolment: Position, number: u64) {
        self.0.insert(enrolment, number);
    }

    /// A hash of them all.
    pub fn digest(&self) -> Hash {
        digest("authors' numbers", self)
    }
}

impl FromIterator<(Position, u64)> for Numbers {
    fn from_iter<I: IntoIterator<Item = (Position, u64)>>(numbers: I) -> Self {
        Self(numbers.into_iter().collect())
    }
}

impl Rosters {
    /// The entry that enrolled a device, and no other. [`Position::START`] for a stranger.
    pub fn enrolment(&self, device: DeviceId) -> Position {
        self.store().holder(device).map_or(Position::START, |holder| holder.span.from)
    }
}
