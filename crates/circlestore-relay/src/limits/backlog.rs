//! Lets the writes that devices queued while offline into the log no faster than the relays can
//! pass them on.
//!
//! Every store write goes to every socket, in order. Ten thousand outboxes that are saved in two
//! seconds take a minute to deliver, and each live write would wait behind them at every reader. So
//! they wait instead, on their own devices.

use std::{collections::VecDeque, time::Duration};

use circlestore_protocol::DeviceId;
use serde::{Deserialize, Serialize};

/// Work of this length is let in at once, so that a short outbox waits for nothing. Live writes
/// wait behind it.
const SLACK: Duration = Duration::from_millis(250);
/// A device that has just been let in has twice the slack for so many writes. Outboxes then get in one after another.
/// Otherwise each would get in a write at a time, and all would be through only when the last is.
const WRITES_IN_A_TURN: usize = 16;
/// A device has just been let in if it made one of so many of the latest queued writes.
const REMEMBERED: usize = 512;
/// A device sends its whole outbox again after a short wait, so there should be room for a good part of it.
const SHORTEST_WAIT: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// Beyond this lag of any relay's devices, the pace falls with its square. It is above the length of an unhurried round.
const BEARABLE_LAG: Duration = Duration::from_millis(300);
const SLOWEST: f64 = 16.0;
/// How long a relay's report of its lag is believed.
const REPORT_LASTS: Duration = Duration::from_millis(500);

/// What a relay tells the sequencer with each entry.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayLoad {
    /// For a store write that its device queued while offline, how long the relay takes to pass it
    /// on.
    pub cost: Duration,
    /// How far behind the log the relay's devices now are.
    pub lag: Duration,
}

impl RelayLoad {
    /// For a relay with no time to spare. Its devices' lag would say so only once they had been kept waiting.
    pub(crate) fn at_the_slowest_pace(self) -> Self {
        Self {
            cost: self.cost.mul_f64(SLOWEST / slowing(self.lag)),
            ..self
        }
    }
}

fn slowing(lag: Duration) -> f64 {
    (lag.div_duration_f64(BEARABLE_LAG).powi(2)).clamp(1.0, SLOWEST)
}

#[derive(Debug, Default)]
pub(crate) struct BacklogLimit {
    paid_until: Duration,
    last_retry: Duration,
    /// Every relay must pass on what any lets in, so the one that lags most sets the pace.
    worst_lag: Duration,
    reported_at: Duration,
    latest_authors: VecDeque<DeviceId>,
}

impl BacklogLimit {
    /// How long a device must wait before it offers this write again. Those who are turned away
    /// come back as far apart as they can be let in.
    pub fn wait(&mut self, author: DeviceId, load: RelayLoad, now: Duration) -> Option<Duration> {
        if load.lag >= self.worst_lag || now > self.reported_at + REPORT_LASTS {
            (self.worst_lag, self.reported_at) = (load.lag, now);
        }
        (!load.cost.is_zero() && self.paid_until > now + self.slack_for(author)).then(|| {
            let next = self.last_retry + self.price(load);
            self.last_retry = next.clamp(now + SHORTEST_WAIT, now + LONGEST_WAIT);
            self.last_retry - now
        })
    }

    pub fn admitted(&mut self, author: DeviceId, load: RelayLoad, now: Duration) {
        self.paid_until = self.paid_until.max(now) + self.price(load);
        if !load.cost.is_zero() {
            self.latest_authors.truncate(REMEMBERED - 1);
            self.latest_authors.push_front(author);
        }
    }

    fn slack_for(&self, author: DeviceId) -> Duration {
        match (self.latest_authors.iter())
            .filter(|it| **it == author)
            .count()
        {
            1..WRITES_IN_A_TURN => 2 * SLACK,
            _ => SLACK,
        }
    }

    fn price(&self, load: RelayLoad) -> Duration {
        load.cost.mul_f64(slowing(self.worst_lag))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many queued writes of a millisecond each one relay gets in over ten seconds, while
    /// another reports its lag.
    fn admitted_beside(lag_ms: impl Fn(u64) -> u64) -> usize {
        let (mut backlog_limit, queued) = (
            BacklogLimit::default(),
            RelayLoad {
                cost: Duration::from_millis(1),
                lag: Duration::ZERO,
            },
        );
        let author = DeviceId::default();
        let offer = |ms: &u64| {
            let (now, live) = (
                Duration::from_millis(*ms),
                RelayLoad {
                    lag: Duration::from_millis(lag_ms(*ms)),
                    ..RelayLoad::default()
                },
            );
            assert_eq!(backlog_limit.wait(author, live, now), None);
            backlog_limit
                .wait(author, queued, now)
                .is_none()
                .then(|| backlog_limit.admitted(author, queued, now))
                .is_some()
        };
        (0..10_000).filter(offer).count()
    }

    #[test]
    fn a_device_that_has_been_let_in_finishes_a_short_outbox_before_the_next_begins() {
        let (mut limit, now) = (BacklogLimit::default(), Duration::ZERO);
        let load = RelayLoad {
            cost: Duration::from_millis(1),
            lag: Duration::ZERO,
        };
        let mut offer = |device: u64, writes: usize| {
            let author = DeviceId(device.to_be_bytes());
            let is_admitted = |_: &usize| {
                let is_due = limit.wait(author, load, now).is_none();
                is_due.then(|| limit.admitted(author, load, now)).is_some()
            };
            (0..writes).take_while(is_admitted).count()
        };
        assert_eq!([offer(1, 250), offer(2, 100)], [250, WRITES_IN_A_TURN]);
        assert_eq!(offer(3, 5), 0);
    }

    #[test]
    fn the_relay_that_lags_most_sets_the_pace_for_as_long_as_it_lags_and_never_stops_it() {
        assert_eq!(admitted_beside(|_| 300), 10_000);
        assert!((2_500..2_600).contains(&admitted_beside(|_| 600)));
        assert!((625..650).contains(&admitted_beside(|_| 60_000)));
        assert!(admitted_beside(|ms| if ms < 1000 { 60_000 } else { 0 }) > 8_000);
    }
}
