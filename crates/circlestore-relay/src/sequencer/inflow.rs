//! Lets the writes that devices queued while offline into the log no faster than the relays can pass them on.
//!
//! Every store write goes to every socket, in order. Ten thousand outboxes that are saved in two seconds take a minute
//! to deliver, and each live write would wait behind them at every reader. So they wait instead, on their own devices.

use std::time::Duration;

/// Work of this length is let in at once, so that one outbox, or those of a failed relay's devices, waits for nothing.
const SLACK: Duration = Duration::from_secs(1);
/// A device sends its whole outbox again each time, so there should be room for a good part of it.
const SHORTEST_WAIT: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(super) struct Inflow {
    paid_until: Duration,
    last_retry: Duration,
}

impl Inflow {
    /// How long a device must wait before it offers a write of this cost again. Those who are turned away come back
    /// as far apart as they can be let in.
    pub fn wait(&mut self, cost: Duration, now: Duration) -> Option<Duration> {
        (!cost.is_zero() && self.paid_until > now + SLACK).then(|| {
            self.last_retry = (self.last_retry + cost).clamp(now + SHORTEST_WAIT, now + LONGEST_WAIT);
            self.last_retry - now
        })
    }

    pub fn admitted(&mut self, cost: Duration, now: Duration) {
        self.paid_until = self.paid_until.max(now) + cost;
    }
}
