//! What a device has seen for itself of one audience's checkpoints: its own state at each pin, and
//! the manifests that agreed with that. It is on disk, so a device can vouch long after it has read
//! a manifest.

use std::collections::BTreeMap;

use circlestore_protocol::{DeviceId, Hash, Position, UserId, Vouch};
use serde::{Deserialize, Serialize};

/// How many pins are kept after their first manifest. The record is rewritten with every write to a
/// circle.
const USED_PINS: usize = 4;
/// How many manifests wait for a vouch.
const WAITING: usize = 16;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Witnessed {
    pins: BTreeMap<DeviceId, Pin>,
    /// Oldest first.
    waiting: Vec<Agreed>,
}

/// A publisher's latest pin.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Pin {
    position: Position,
    /// This device's own [claim](crate::sync::checkpoints::Contents::claim) there.
    claim: Hash,
    is_used: bool,
}

/// A manifest that claims the state which this device had at its pin, and that has no vouch yet.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Agreed {
    pub vouch: Vouch,
    pub publisher: UserId,
    pub pin: Position,
    pub is_full_checkpoint: bool,
}

impl Witnessed {
    pub fn note_pin(&mut self, publisher: DeviceId, position: Position, claim: Hash) {
        self.pins.insert(
            publisher,
            Pin {
                position,
                claim,
                is_used: false,
            },
        );
        let mut used: Vec<_> = self
            .pins
            .values()
            .filter(|pin| pin.is_used)
            .map(|pin| pin.position)
            .collect();
        used.sort();
        let forgotten = &used[..used.len().saturating_sub(USED_PINS)];
        self.pins
            .retain(|_, pin| !forgotten.contains(&pin.position));
    }

    /// This device's own claim at the pin that a manifest names, if it was there.
    ///
    /// The pin is kept. An honest relay admits one manifest for a pin, but a second must be
    /// compared like the first.
    pub fn use_pin(&mut self, publisher: DeviceId, position: Position) -> Option<Hash> {
        let pin = self
            .pins
            .get_mut(&publisher)
            .filter(|pin| pin.position == position)?;
        pin.is_used = true;
        Some(pin.claim)
    }

    /// Only the last manifest of a load needs a vouch, and trimming needs one for each user's
    /// latest full checkpoint. So a manifest replaces its publisher's earlier one of the same kind,
    /// and never pushes out another user's.
    pub fn agree(&mut self, agreed: Agreed) {
        self.waiting.retain(|it| {
            (it.publisher, it.is_full_checkpoint) != (agreed.publisher, agreed.is_full_checkpoint)
        });
        self.waiting.push(agreed);
        self.waiting
            .drain(..self.waiting.len().saturating_sub(WAITING));
    }

    /// Takes in a vouch from the log. One that no loader would accept leaves its manifest waiting.
    pub fn note_vouch(&mut self, vouch: &Vouch, voucher: UserId) {
        self.waiting
            .retain(|it| it.vouch != *vouch || it.publisher == voucher);
    }

    /// The manifests that this device could vouch for, newest first.
    pub fn waiting(&self) -> impl Iterator<Item = Agreed> {
        self.waiting.iter().rev().copied()
    }

    /// For a device whose rows may have been false before a position.
    pub fn forget_before(&mut self, position: Position) {
        self.pins.retain(|_, pin| pin.position >= position);
        self.waiting.retain(|it| it.pin >= position);
    }

    /// A device that has passed over a part of the log cannot tell which vouches are in it.
    pub fn forget_waiting(&mut self) {
        self.waiting.clear();
    }
}
