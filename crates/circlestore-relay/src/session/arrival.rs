//! Whether a session's writes are ones that its device queued while it was away.

use std::time::Duration;

use parking_lot::Mutex;

/// A device sends its outbox when it is welcomed, and the rest of it when it has caught up. This allows for a slow link.
const SENT_WITHIN: Duration = Duration::from_secs(2);
/// After this a session's writes count as live whatever has happened, so that no load starves them.
const LONGEST: Duration = Duration::from_secs(300);

pub(super) struct Arrival {
    began: Duration,
    ends: Mutex<Duration>,
}

impl Arrival {
    pub fn new(now: Duration) -> Self {
        Self { began: now, ends: Mutex::new(now + SENT_WITHIN) }
    }

    pub fn is_under_way(&self, now: Duration) -> bool {
        now < *self.ends.lock()
    }

    /// The device is held up until then, by catching up or by being told to wait.
    pub fn prolong(&self, until: Duration) {
        let mut ends = self.ends.lock();
        *ends = (*ends).max(until + SENT_WITHIN).min(self.began + LONGEST);
    }
}
