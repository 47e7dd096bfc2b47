//! The time of day as the relay has it.
//!
//! A phone's clock can be wrong by years. So a device goes by the time that the relay last stated, and the steady time
//! that has passed since. That is only an estimate: the steady clock stops while a phone sleeps, and the relay's date can
//! be corrected. A code is therefore made or cancelled only while the statement is **fresh**.

#[derive(Debug, Clone, Copy, Default)]
pub(in crate::sync) struct RelayClock {
    unix_ms: u64,
    heard_at_ms: u64,
    is_fresh: bool,
}

impl RelayClock {
    /// The relay said `unix_ms` when the syncer's steady clock showed `now_ms`.
    pub fn new(unix_ms: u64, now_ms: u64) -> Self {
        Self {
            unix_ms,
            heard_at_ms: now_ms,
            is_fresh: true,
        }
    }

    /// It is behind by the time that the statement took to arrive, so no code is cancelled early.
    pub fn unix_ms(self, now_ms: u64) -> u64 {
        self.unix_ms
            .saturating_add(now_ms.saturating_sub(self.heard_at_ms))
    }

    /// Whether the device has had no turn to send since the statement. No clock has a part in this.
    pub fn is_fresh(self) -> bool {
        self.is_fresh
    }

    pub fn note_turn_to_send(&mut self) {
        self.is_fresh = false;
    }
}
