//! A bound on what one device does for the checkpoints of its circles.
//!
//! A supervisor is in thousands of circles, and may find a checkpoint or a vouch due in each. Their
//! other members can do that work too, so a device takes on a few circles, and pauses before the
//! next few. The store's checkpoints are a keeper's job, and are never held up.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, CircleId};

/// The most circles that a device works for between two pauses, and so in a single sync.
const CIRCLES_A_ROUND: usize = 16;

#[derive(Default)]
pub(in crate::sync) struct Rounds {
    circles: BTreeSet<CircleId>,
    paused_until: Option<u64>,
}

impl Rounds {
    /// Whether the audience is part of this round, or can still become so.
    pub fn has_room_for(&self, audience: Audience) -> bool {
        audience.circle().is_none_or(|circle| {
            self.paused_until.is_none()
                && (self.circles.len() < CIRCLES_A_ROUND || self.circles.contains(&circle))
        })
    }

    pub fn add(&mut self, audience: Audience) {
        self.circles.extend(audience.circle());
    }

    /// Says that nothing is left to do for this round's circles. Returns when the next round
    /// begins, if this one is full.
    pub fn finish(&mut self, now_ms: u64, pause_ms: u64) -> Option<u64> {
        (self.circles.len() >= CIRCLES_A_ROUND)
            .then(|| *self.paused_until.get_or_insert(now_ms + pause_ms.max(1)))
    }

    pub fn end_pause_if_due(&mut self, now_ms: u64) {
        if self.paused_until.is_some_and(|until| until <= now_ms) {
            *self = Self::default();
        }
    }
}
