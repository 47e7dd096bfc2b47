//! Which routes to an audience have failed, and so what a device asks a relay for next.

use circlestore_protocol::{Chain, Epoch, OfferTerms, Position, limits};

const MOST_RESTS_BETWEEN_TRIES: u32 = 8;

/// What has gone wrong with an audience's checkpoints, in this run of the syncer.
#[derive(Default)]
pub(in crate::sync) struct RetryState {
    refused: Vec<Position>,
    /// As in [`OfferTerms`].
    only_trim_point: bool,
    /// One of `refused` may be true: this device lacked a key or a chunk of it.
    has_refused_in_doubt: bool,
    /// A publisher's checkpoint has failed, or none is late enough for this device's reference history,
    /// and it has yet to ask for a new full checkpoint.
    needs_full_checkpoint: bool,
    /// A refused manifest needs this key, which is waited for if no other route does without it.
    needs_key: Option<Epoch>,
    /// The relay has no other route, and has trimmed what a replay would need.
    is_stuck: bool,
    /// That is only because a source has yet to publish, after a resume.
    awaits_a_source: bool,
    /// How often it has been stuck.
    rests: u32,
}

impl RetryState {
    /// After each rest the device asks for a new route. A chunk may have been missing for a moment
    /// only, so it also tries the refused ones again, but ever more seldom: each try is a download.
    pub fn rest(&mut self) {
        (self.is_stuck, self.rests) = (true, self.rests.wrapping_add(1));
        let has_key_now = self.needs_key.take().is_some();
        if has_key_now
            || self.rests.is_power_of_two()
            || self.rests.is_multiple_of(MOST_RESTS_BETWEEN_TRIES)
        {
            self.refused.clear();
            self.only_trim_point = false;
            self.has_refused_in_doubt = false;
        }
    }

    /// As [`OfferTerms::last_resort`]. A member chooses who lacks a key, so that must not lead one
    /// reader to other rows than the rest.
    pub fn takes_last_resort(&self) -> bool {
        !self.refused.is_empty() && !self.has_refused_in_doubt && !self.only_trim_point
    }

    pub fn refuse(&mut self, manifests: &[Position], are_false: bool) {
        self.has_refused_in_doubt |= !are_false;
        self.refused.extend(manifests);
        // One that fell off the list would be offered again, and a member can publish bad ones
        // without end. But she cannot spoil both full checkpoints of a trim point, nor the log
        // after it.
        if self.refused.len() > limits::REFUSED && !self.only_trim_point {
            self.only_trim_point = true;
            self.refused.clear();
        }
        self.refused
            .drain(..self.refused.len().saturating_sub(limits::REFUSED));
    }

    pub fn terms(&self, chain: &Chain, reference_history_after: Position) -> OfferTerms {
        OfferTerms {
            length: chain.head().length,
            reference_history_after,
            refused: self.refused.clone(),
            only_trim_point: self.only_trim_point,
            last_resort: self.takes_last_resort(),
        }
    }

    pub fn needs_full_checkpoint(&self) -> bool {
        self.needs_full_checkpoint
    }

    pub fn ask_for_a_full_checkpoint(&mut self) {
        self.needs_full_checkpoint = true;
    }

    pub fn note_full_checkpoint_asked(&mut self) {
        self.needs_full_checkpoint = false;
    }

    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    pub fn awaits_a_source(&self) -> bool {
        self.awaits_a_source
    }

    /// Follows an offer with no route. `lacks_resumed_writes` says that only a resume keeps the log from being replayed.
    pub fn note_empty_offer(&mut self, lacks_resumed_writes: bool) {
        self.awaits_a_source =
            lacks_resumed_writes && self.refused.is_empty() && !self.only_trim_point;
    }

    /// The relay has a route after all.
    pub fn note_route(&mut self) {
        self.is_stuck = false;
        self.awaits_a_source = false;
    }

    /// Passes over a manifest that needs this key. Returns false if too many have been refused for that.
    pub fn try_without_key(&mut self, epoch: Epoch) -> bool {
        let may_try = self.refused.len() < limits::REFUSED;
        if may_try {
            self.needs_key = Some(epoch);
        }
        may_try
    }

    /// The key that a refused manifest needs.
    pub fn needed_key(&self) -> Option<Epoch> {
        self.needs_key
    }
}
