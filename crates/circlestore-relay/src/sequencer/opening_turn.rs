//! One device at a time opens the store's closed epoch, since wrapping a key for every device takes seconds.
//!
//! The turn is advice. An opening is admitted from any member, with or without it.

use std::time::Duration;

use circlestore_protocol::DeviceId;

const LEAST: Duration = Duration::from_secs(1);
/// About three times what a server takes to wrap a key, for a phone's sake.
const PER_DEVICE: Duration = Duration::from_micros(300);
/// How long an opening takes to reach the devices that were waiting for it.
const SETTLE: Duration = Duration::from_millis(500);
/// No device waits longer than this to ask again.
const POLL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct OpeningTurn {
    holder: Option<DeviceId>,
    until: Duration,
}

impl OpeningTurn {
    /// How long a device must wait before it may have the turn.
    pub fn wait(&self, device: DeviceId, is_member: bool, now: Duration) -> Duration {
        let free_at = match self.holder == Some(device) {
            _ if !is_member => return POLL,
            true if now < self.until => now,
            // A holder that let its turn lapse waits until all the others have asked again.
            true => self.until + 2 * POLL,
            false => self.until,
        };
        free_at.saturating_sub(now).min(POLL)
    }

    /// Starts a turn, unless the device is in one: asking again does not prolong it.
    pub fn grant(&mut self, device: DeviceId, devices: usize, now: Duration) {
        if self.holder != Some(device) || self.until <= now {
            *self = Self { holder: Some(device), until: now + LEAST + PER_DEVICE * devices as u32 };
        }
    }

    pub fn opened(&mut self, now: Duration) {
        *self = Self { holder: None, until: now + SETTLE };
    }
}
