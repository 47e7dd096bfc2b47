//! How far each author's numbers and series have come in one audience, by which a reader knows a write that a relay repeats.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{DeviceId, Hash, Position, Rosters, WriteId, codec::digest};

/// An author is named by the position at which it [enrolled](Rosters::enrolment). Those are dense where ids are random,
/// so in a checkpoint each takes about a byte and not eight.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers(BTreeMap<(Position, Counter), u64>);

/// Something of an author's that rises from write to write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Counter(pub u64);

impl Counter {
    /// The number in its stamps.
    pub const NUMBER: Self = Self(0);

    /// The step of the series that this id is in.
    pub fn of_series(id: WriteId) -> Self {
        Self(id.series() + 1)
    }
}

impl Numbers {
    /// Takes an author's next write.
    pub fn note(&mut self, enrolment: Position, number: u64) {
        self.0.insert((enrolment, Counter::NUMBER), number);
    }

    /// Takes the id of a write that has changes.
    pub fn note_id(&mut self, enrolment: Position, id: WriteId) {
        let step = self.0.entry((enrolment, Counter::of_series(id))).or_default();
        *step = id.step().max(*step);
    }

    /// A hash of them all.
    pub fn digest(&self) -> Hash {
        digest("authors' numbers", self)
    }
}

impl FromIterator<((Position, Counter), u64)> for Numbers {
    fn from_iter<I: IntoIterator<Item = ((Position, Counter), u64)>>(numbers: I) -> Self {
        Self(numbers.into_iter().collect())
    }
}

impl Rosters {
    /// The entry that enrolled a device, and no other. [`Position::START`] for a stranger.
    pub fn enrolment(&self, device: DeviceId) -> Position {
        self.store().holder(device).map_or(Position::START, |holder| holder.span.from)
    }
}
