//! Keeps a consent out of the log if its proposal ended while it was on its way.
//!
//! A consent is only the proposed change, made by a second admin, and she may have the right to make it alone.
//! So the entry is refused as stale. Her device then reads on, and finds that there is nothing to consent to.

use std::collections::VecDeque;

use circlestore_protocol::{
    Audience, Chain, Hash, Motion, Position, Proposal, RosterChange, Rosters, codec::digest,
};

const REMEMBERED: usize = 1024;

pub(super) struct EndedProposals {
    /// Any proposal may have ended up to here.
    unknown_through: Position,
    /// Where each later one ended, and the digest of its motion, oldest first.
    ended: VecDeque<(Position, Hash)>,
}

fn digest_of(motion: &Motion) -> Hash {
    digest("ended proposal", motion)
}

impl EndedProposals {
    /// For a sequencer that takes over a log with these rosters.
    pub fn new(rosters: &Rosters) -> Self {
        let has_proposals = rosters.store().consent().threshold().is_some();
        let chain = rosters.chain(Audience::Store).filter(|_| has_proposals);
        Self {
            unknown_through: chain.map_or(Position::START, Chain::last),
            ended: VecDeque::new(),
        }
    }

    /// Notes which of the proposals that were open `before` the change at `position` it has ended.
    pub fn follow(&mut self, before: &[Proposal], rosters: &Rosters, position: Position) {
        let open = rosters.store().consent().proposals();
        for proposal in before {
            if !open.iter().any(|it| it.position == proposal.position) {
                self.ended
                    .push_back((position, digest_of(&proposal.motion)));
            }
        }
        let excess = self.ended.len().saturating_sub(REMEMBERED);
        if let Some((position, _)) = self.ended.drain(..excess).next_back() {
            self.unknown_through = position;
        }
    }

    /// Whether a change may be the consent to a proposal whose end its author had not seen.
    pub fn has_outdated(&self, roster: &RosterChange) -> bool {
        let Some(motion) = roster.change.motion().filter(|_| roster.returned.is_none()) else {
            return false;
        };
        let (seen, motion) = (roster.store_seen, digest_of(&motion));
        seen < self.unknown_through
            || (self.ended.iter()).any(|&(at, it)| at > seen && it == motion)
    }
}
