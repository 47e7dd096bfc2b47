//! How much of a relay one device may use.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{Limits, Unserved};

/// How much of its rate an idle device saves up.
const BURST: Duration = Duration::from_secs(4);
/// How long a device that is over its allowance for uploads stays so without another count.
const RECOUNT_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Allowance {
    /// When the device will have paid, at its rates, for all that it has sent.
    paid_until: Mutex<Duration>,
    sessions: watch::Sender<u64>,
    uploads: tokio::sync::Mutex<Uploads>,
}

#[derive(Debug, Default)]
struct Uploads {
    /// What was unnamed at the last count, and all that has been uploaded here since.
    bytes: Option<u64>,
    next_count: Duration,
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

    /// Charges for an upload if it fits in `room`. `count` finds how much no manifest names, and is seldom awaited.
    pub(super) async fn charge_upload(
        &self,
        bytes: u64,
        room: u64,
        now: Duration,
        count: impl Future<Output = Result<u64, Unserved>>,
    ) -> Result<bool, Unserved> {
        let mut uploads = self.uploads.lock().await;
        let with_it =
            |uploads: &Uploads| uploads.bytes.map(|taken| taken + bytes).filter(|total| *total <= room);
        if with_it(&uploads).is_none() && now >= uploads.next_count {
            uploads.bytes = Some(count.await?);
            if with_it(&uploads).is_none() {
                uploads.next_count = now + RECOUNT_AFTER;
            }
        }
        Ok(with_it(&uploads).map(|total| uploads.bytes = Some(total)).is_some())
    }

    /// Counts a new session, and returns the count at which it must end. The newest wins, as the oldest is often a dead socket.
    pub(super) fn connect(&self, limits: &Limits) -> u64 {
        let mut last = 0;
        self.sessions.send_modify(|count| {
            *count += 1;
            last = count.saturating_add(limits.device_sessions.max(1));
        });
        last
    }

    pub(super) fn has_counted(&self, sessions: u64) -> bool {
        *self.sessions.borrow() >= sessions
    }

    pub(super) async fn count_to(&self, sessions: u64) {
        let _ = self.sessions.subscribe().wait_for(|count| *count >= sessions).await;
    }
}
