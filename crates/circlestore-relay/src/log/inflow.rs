//! Lets the writes that devices queued while offline into the log no faster than they can be passed on.
//!
//! Every store write goes to every socket, in order. Ten thousand outboxes that are saved in two seconds take a minute
//! to deliver, and each live write would wait behind them at every reader. So they wait instead, on their own devices.

use std::time::Duration;

use parking_lot::Mutex;

use super::Log;

/// [`crate::Limits::unsent_bytes`] may be let in over this time. It is longer than a write takes to show in the log.
const FILL_TIME: Duration = Duration::from_millis(100);
/// How far ahead of that pace a few writes may get.
const SLACK: Duration = Duration::from_millis(10);
/// Those who are turned away come back this far apart, so that a few wait little and thousands ask seldom.
const BETWEEN_RETRIES: Duration = Duration::from_millis(1);
const SHORTEST_WAIT: Duration = Duration::from_millis(20);
const LONGEST_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Inflow(Mutex<Times>);

#[derive(Default)]
struct Times {
    paid_until: Duration,
    last_retry: Duration,
}

impl Log {
    /// Makes room for a queued write to the store, or says how long its device should wait.
    pub fn let_in(&self, bytes: usize) -> Result<(), Duration> {
        let (now, most) = (self.site.host.now(), self.site.limits.unsent_bytes.max(1));
        let (sessions, unsent) = self.waves.load(self.pulse());
        let mut times = self.inflow.0.lock();
        if unsent > most || times.paid_until > now + SLACK {
            times.last_retry =
                (times.last_retry + BETWEEN_RETRIES).clamp(now + SHORTEST_WAIT, now + LONGEST_WAIT);
            return Err(times.last_retry - now);
        }
        times.paid_until =
            now.max(times.paid_until) + FILL_TIME.mul_f64((bytes as u64 * sessions) as f64 / most as f64);
        Ok(())
    }
}
