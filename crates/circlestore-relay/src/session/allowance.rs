//! How much of a relay one device may use.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use parking_lot::Mutex;

use crate::Limits;

/// How much of its rate an idle device saves up.
const BURST: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(crate) struct Allowance {
    /// When the device will have paid, at its rates, for all that it has sent.
    paid_until: Mutex<Duration>,
    sessions: AtomicU64,
}

impl Allowance {
    /// Charges for a message, and returns when it may be served.
    pub(super) fn charge(&self, bytes: usize, limits: &Limits, now: Duration) -> Duration {
        let share = |amount: usize, rate: u64| Duration::from_secs_f64(amount as f64 / rate.max(1) as f64);
        let cost =
            share(1, limits.device_messages_per_second).max(share(bytes, limits.device_bytes_per_second));
        let mut paid_until = self.paid_until.lock();
        *paid_until = now.max(*paid_until) + cost;
        paid_until.saturating_sub(BURST)
    }

    /// Numbers a new session.
    pub(super) fn connect(&self) -> u64 {
        self.sessions.fetch_add(1, Ordering::Relaxed)
    }

    /// Whether too many sessions have started since this one. The newest wins, as the oldest is often a dead socket.
    pub(super) fn has_replaced(&self, session: u64, limits: &Limits) -> bool {
        self.sessions.load(Ordering::Relaxed) - session > limits.device_sessions.max(1)
    }
}
