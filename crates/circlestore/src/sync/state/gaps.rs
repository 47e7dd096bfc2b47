//! The writes of circles that a load must fold after its checkpoints, and how many of them have been downloaded.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{CircleId, Position};
use serde::{Deserialize, Serialize};

/// A circle in view that has had more writes than this leaves the view, and comes back from a
/// checkpoint of its own.
const LONGEST_GAP: u64 = 50_000;
/// After so many of a circle's writes, their pace says whether there will be far too many.
const TELLING_WRITES: u64 = 5_000;
/// Folding this many bytes of a write costs about as much as changing one row.
const BYTES_A_ROW: u64 = 128;

/// What has been downloaded of a tail.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::sync) struct TailSize {
    pub writes: u64,
    pub bytes: u64,
}

impl TailSize {
    /// About how many rows it changes.
    pub fn rows(self) -> u64 {
        self.writes + self.bytes / BYTES_A_ROW
    }

    pub fn add(&mut self, other: Self) {
        self.writes += other.writes;
        self.bytes += other.bytes;
    }
}

/// The tails that a load of the store needs, for the circles in view.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::sync) struct Gaps {
    pub unfilled: BTreeMap<CircleId, Gap>,
    /// The circles that are to come back from checkpoints of their own, once the store has moved.
    pub too_long: BTreeSet<CircleId>,
    pub size: TailSize,
}

impl Gaps {
    pub fn is_filled(&self, circle: CircleId) -> bool {
        !self.unfilled.contains_key(&circle)
    }

    pub fn is_too_long(&self, circle: CircleId) -> bool {
        self.too_long.contains(&circle)
    }

    /// Where a circle's gap starts, unless some of it has been fetched or skipped.
    pub fn start_if_untouched(&self, circle: CircleId) -> Option<Position> {
        let gap = self.unfilled.get(&circle)?;
        (gap.after == gap.start).then_some(gap.start)
    }

    /// Leaves the circle's writes up to `position` to its shortcut. False if that is not within its gap.
    pub fn skip_to(&mut self, circle: CircleId, position: Position) -> bool {
        let gap = self.unfilled.get_mut(&circle);
        let gap = gap.filter(|it| it.after < position && position < it.through);
        gap.map(|it| it.after = position).is_some()
    }

    pub fn are_filled(&self) -> bool {
        self.unfilled.is_empty()
    }

    pub fn size(&self) -> TailSize {
        self.size
    }
}

#[derive(Serialize, Deserialize)]
pub(in crate::sync) struct Gap {
    pub start: Position,
    pub after: Position,
    pub through: Position,
    pub writes: u64,
}

impl Gap {
    pub fn is_too_long(&self) -> bool {
        let [done, whole] = [self.after, self.through].map(|it| u128::from(it.0 - self.start.0));
        let will_be = u128::from(self.writes) * whole / done.max(1);
        self.writes > LONGEST_GAP
            || (self.writes > TELLING_WRITES && will_be > u128::from(2 * LONGEST_GAP))
    }
}
