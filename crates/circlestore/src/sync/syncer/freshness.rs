//! When the device last knew that it had every write which a relay had saved.
//!
//! Only a message from a relay can show that, and only while the relay is sending the device all writes. The time errs on
//! the early side. A message may have waited in the socket for as long as the process was suspended, so it counts from
//! when the device last looked.

use crate::{
    Device, Event,
    storage::{Durability, SYNCED_AT, Sql, busy},
};

/// The app is told no more often than this, and the folder than that.
const TELL_EVERY_MS: u64 = 1_000;
const SAVE_EVERY_MS: u64 = 60_000;

/// All times are of the device's clock, in Unix milliseconds.
#[derive(Default)]
pub(in crate::sync) struct Freshness {
    looked_at: Option<u64>,
    told_at: Option<u64>,
}

impl Freshness {
    /// Comes before the device waits for messages.
    pub fn note_waiting(&mut self, device: &Device) {
        self.looked_at = Some(device.0.entropy.unix_ms());
    }

    /// Follows messages after which the device has applied all that the relay has told it of.
    pub fn note_level(&mut self, device: &Device) {
        let Some(at) = self.looked_at else { return };
        *device.0.synced_at.lock() = Some(at);
        // A clock can be set back.
        let is_due = |last: Option<u64>, gap| last.is_none_or(|it| it.abs_diff(at) >= gap);
        if !is_due(self.told_at, TELL_EVERY_MS) {
            return;
        }
        self.told_at = Some(at);
        let mut database = device.lock();
        let saved = database.read(|it| it.get(SYNCED_AT));
        if saved.is_ok_and(|it| is_due(it, SAVE_EVERY_MS)) {
            // If the disk is full or another process is writing, the earlier time is still true.
            let save = || database.write(Durability::Recomputable, |it| it.put(SYNCED_AT, &at));
            drop(busy::without_waiting(save));
        }
        drop(database);
        device.0.listeners.tell(Event::Synced { unix_ms: at });
    }
}
