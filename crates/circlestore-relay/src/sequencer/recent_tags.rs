//! The tags of the latest writes to all circles, for guards that reach further back than their
//! circle's chain remembers.
//!
//! Only a busy circle needs this, and only for as long as a connected device can be behind. So it is
//! in memory alone. A new sequencer starts without it, and fails such guards until it has seen enough.

use std::collections::HashMap;

use circlestore_protocol::{CircleId, Position, Tag, Write};

/// How many tags a generation holds. Two seconds of 20,000 writes a second fit in one.
const GENERATION: usize = 57_000;

pub(super) struct RecentTags {
    newer: Generation,
    older: Generation,
}

struct Generation {
    /// It has the tags of the writes after this.
    after: Position,
    last_uses: HashMap<(CircleId, Tag), Position>,
}

impl Generation {
    fn after(after: Position) -> Self {
        let last_uses = HashMap::new();
        Self { after, last_uses }
    }
}

impl RecentTags {
    /// For a log that ends at `tip`.
    pub fn new(tip: Position) -> Self {
        Self {
            newer: Generation::after(tip),
            older: Generation::after(tip),
        }
    }

    pub fn add(&mut self, write: &Write, position: Position) {
        for part in write.parts() {
            if let Some((circle, summary)) = part.audience.circle().zip(part.summary.as_ref()) {
                let uses = summary.tags.iter().map(|tag| ((circle, *tag), position));
                self.newer.last_uses.extend(uses);
            }
        }
        if self.newer.last_uses.len() >= GENERATION {
            self.older = std::mem::replace(&mut self.newer, Generation::after(position));
        }
    }

    /// Whether it is certain that no write to the circle after `after` had one of these tags.
    pub fn has_none_since(&self, circle: CircleId, after: Position, tags: &[Tag]) -> bool {
        let is_unused = |generation: &Generation| {
            let mut uses =
                (tags.iter()).filter_map(|tag| generation.last_uses.get(&(circle, *tag)));
            uses.all(|position| *position <= after)
        };
        self.older.after <= after && is_unused(&self.older) && is_unused(&self.newer)
    }
}
