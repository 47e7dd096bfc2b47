//! Bringing a store back after its log has lost its end.
//!
//! Devices [report](reports) what they have. From that the sequencer works out [which history the
//! store continues](continuation) and [each circle's source](sources), and gives each device its
//! [standing]. Meanwhile the [gate] refuses whatever must wait.
//!
//! A report with news is also [kept](keeping) in the engine, for the next sequencer.

mod continuation;
mod gate;
mod horizons;
mod keeping;
mod losses;
mod reports;
mod restarting;
mod sources;
mod standing;

use std::{collections::BTreeMap, time::Duration};

use circlestore_protocol::{Audience, Position, SourceState};

pub(super) use self::continuation::Continuation;
use self::{keeping::Keeping, reports::Reports};
use crate::state::{Halts, LogState, TrimPoints};

/// What one store's sequencer knows beyond the log.
#[derive(Default)]
pub(super) struct RecoveryDesk {
    halts: Halts,
    trim_points: TrimPoints,
    reports: Reports,
    keeping: Keeping,
    /// What the awaited sources have sent ahead of their pins.
    source_states: BTreeMap<Audience, SourceState>,
    /// The store's resume for which the circles are waiting.
    round: Option<Round>,
}

/// The wait of the circles after one resume of the store.
#[derive(Debug, Clone, Copy)]
struct Round {
    resume: Position,
    since: Duration,
    /// A copy that had all writes up to here in the lost history is taken to have all that can be had.
    far_enough: Position,
}

impl RecoveryDesk {
    pub fn halts(&self) -> &Halts {
        &self.halts
    }

    /// Takes in the trim points and the halts that the engine keeps.
    pub fn learn(&mut self, trim_points: &TrimPoints) {
        if self.trim_points.version != trim_points.version {
            self.trim_points = trim_points.clone();
        }
        self.halts.merge(&trim_points.halts);
    }

    /// The state that an audience's source has sent, if it is that of the awaited resume.
    pub fn source_state(&self, state: &LogState, audience: Audience) -> Option<&SourceState> {
        let resume = state.awaited_checkpoint(audience)?.resume;
        (self.source_states.get(&audience))
            .filter(|it| (it.chain.last(), it.chain.head()) == (resume.cut, resume.head))
    }

    /// Starts the circles' wait, once the resume that ends a stop has been admitted.
    pub fn begin_round(&mut self, resume: Position, far_enough: Position, now: Duration) {
        self.round = Some(Round {
            resume,
            since: now,
            far_enough,
        });
    }

    /// A sequencer that has taken over waits afresh, for a member who had read as far as anyone.
    fn keep_round_current(&mut self, state: &LogState, now: Duration) {
        let resume = state.history().resumed_at();
        if self.round.is_none_or(|round| round.resume != resume) {
            let furthest = Position(resume.0.saturating_sub(continuation::SKIP));
            self.begin_round(resume, furthest, now);
        }
    }
}
