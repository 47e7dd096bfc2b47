//! Answering calls of `sync` that overlap.
//!
//! A call needs the answer to a question that was put to the relay after it. If each asked at once, a steady stream of
//! calls would keep some question open for ever, and the device would never be current. So one question is open at a
//! time, and the calls that come meanwhile share the next.

use crate::sync::{status::SyncStatus, syncer::Syncer};

/// Which of a driver's numbered calls of `sync` may return.
#[derive(Debug, Default)]
pub struct SyncRounds {
    latest_call: u64,
    /// The last call that the latest question covers.
    asked_through: u64,
    awaits_answer: bool,
}

impl SyncRounds {
    /// Notes a call. Their numbers rise.
    pub fn note_call(&mut self, number: u64) {
        self.latest_call = number;
    }

    /// Whether the driver should poll at once.
    pub fn is_due(&self) -> bool {
        self.latest_call != self.asked_through && !self.awaits_answer
    }

    /// Comes before each [`Syncer::poll`].
    pub fn ask_if_due(&mut self, syncer: &mut Syncer) {
        if self.is_due() {
            syncer.confirm();
            self.asked_through = self.latest_call;
            self.awaits_answer = true;
        }
    }

    /// Comes after each poll. If the device is current, returns the last call for which that holds.
    pub fn observe(&mut self, syncer: &Syncer) -> Option<u64> {
        let standing = syncer.standing();
        self.awaits_answer &= standing == SyncStatus::Working && !syncer.is_level();
        (standing == SyncStatus::Current).then_some(self.asked_through)
    }
}
