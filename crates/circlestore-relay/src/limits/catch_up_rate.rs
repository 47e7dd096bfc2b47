//! How fast a relay sends, in all, to the devices that are catching up.
//!
//! Each connection's window keeps its own queue short. But thousands of windows together can still fill
//! something that they share, such as the relay's link. That loses packets of every connection, and a
//! live device then waits for TCP to time out, again and again.
//!
//! So all backlogs share one rate, which follows the delay of the devices that have caught up. While
//! many more of those are delayed than usual it falls, and while backlogs wait for it and few are
//! delayed it rises.

use std::time::Duration;

use parking_lot::Mutex;

use super::catch_up_queue::{BacklogRank, CatchUpQueue};
use crate::Host;

/// Bytes a second: where it starts and returns to, and the least. A device alone seldom wants more
/// than the first, and soon gets more if it does.
const AT_FIRST: f64 = 64e6;
const LEAST: f64 = 16e6;
/// It changes no more often than this. With few samples it waits longer for them.
const PERIOD: Duration = Duration::from_millis(250);
const LONGEST_PERIOD: Duration = Duration::from_millis(750);
const LEAST_SAMPLES: usize = 16;
/// A device counts as delayed if its data stood in queues for this long.
const DELAYED: Duration = Duration::from_millis(40);
/// The shares of devices, beyond those that are usually delayed, above which it falls and below which
/// it rises.
const MANY: f64 = 0.3;
const FEW: f64 = 0.15;
const FALLING: f64 = 0.7;
/// The steps for a while after it has had to fall, when the limit is near, and otherwise.
const RISING_WARILY: f64 = 1.06;
const RISING: f64 = 1.3;
const WARY_FOR: Duration = Duration::from_secs(3);
/// Timers are coarse, so this much unused time can be made up.
const TIME_MADE_UP: Duration = Duration::from_millis(8);

pub(crate) struct CatchUpRate {
    control: Mutex<RateControl>,
    /// Whoever has its turn is the next to send.
    queue: CatchUpQueue,
}

impl CatchUpRate {
    pub fn new(fixed_bytes_per_second: Option<u64>) -> Self {
        Self {
            control: RateControl::new(fixed_bytes_per_second).into(),
            queue: CatchUpQueue::default(),
        }
    }

    /// Ends when so many bytes of a backlog may be sent.
    pub async fn admit(&self, bytes: usize, rank: BacklogRank, host: &dyn Host) {
        let _turn = self.queue.turn(rank).await;
        let free_at = self.control.lock().free_at(host.now());
        if let Some(free_at) = free_at {
            host.sleep_until(free_at).await;
        }
        self.control.lock().charge(bytes, host.now());
    }

    /// Takes the delay of a device that has caught up, and the time that it stands for.
    pub fn note_delay(&self, delay: Duration, weight: Duration, now: Duration) {
        self.control.lock().note_delay(delay, weight, now);
    }

    pub fn bytes_per_second(&self) -> f64 {
        self.control.lock().rate
    }
}

struct RateControl {
    rate: f64,
    /// Set by hand, to compare with in a benchmark.
    is_fixed: bool,
    /// When the bytes so far will have been paid for.
    paid_at: Duration,
    wary_until: Duration,
    has_just_fallen: bool,
    /// The share of devices that are delayed while there are few backlogs, as on poor mobile links.
    usually_delayed: f64,
    period: RateSamples,
}

#[derive(Default)]
struct RateSamples {
    began: Duration,
    bytes: usize,
    samples: usize,
    weight: Duration,
    delayed_weight: Duration,
}

impl RateControl {
    fn new(fixed: Option<u64>) -> Self {
        Self {
            rate: fixed.map_or(AT_FIRST, |rate| rate.max(1) as f64),
            is_fixed: fixed.is_some(),
            paid_at: Duration::ZERO,
            wary_until: Duration::ZERO,
            has_just_fallen: false,
            usually_delayed: 0.0,
            period: RateSamples::default(),
        }
    }

    /// When the next piece may go, unless that is now.
    fn free_at(&self, now: Duration) -> Option<Duration> {
        (self.paid_at > now).then_some(self.paid_at)
    }

    fn charge(&mut self, bytes: usize, now: Duration) {
        self.review(now);
        self.period.bytes += bytes;
        let cost = Duration::from_secs_f64(bytes as f64 / self.rate);
        self.paid_at = self.paid_at.max(now.saturating_sub(TIME_MADE_UP)) + cost;
    }

    fn note_delay(&mut self, delay: Duration, weight: Duration, now: Duration) {
        self.period.samples += 1;
        self.period.weight += weight;
        if delay > DELAYED {
            self.period.delayed_weight += weight;
        }
        self.review(now);
    }

    fn review(&mut self, now: Duration) {
        let (period, length) = (&self.period, now.saturating_sub(self.period.began));
        let has_samples = period.samples >= LEAST_SAMPLES && !period.weight.is_zero();
        if self.is_fixed || length < if has_samples { PERIOD } else { LONGEST_PERIOD } {
            return;
        }
        let sent = period.bytes as f64 / length.as_secs_f64();
        let delayed = has_samples.then(|| period.delayed_weight.div_duration_f64(period.weight));
        if let Some(delayed) = delayed.filter(|_| sent < LEAST / 2.0) {
            self.usually_delayed += (delayed - self.usually_delayed) / 32.0;
        }
        let excess = delayed.map_or(0.0, |delayed| delayed - self.usually_delayed);
        if std::mem::take(&mut self.has_just_fallen) {
            // The queues that made it fall are still draining.
        } else if excess > MANY && sent >= LEAST / 2.0 {
            self.has_just_fallen = true;
            self.rate = (self.rate.min(sent) * FALLING).max(LEAST);
            self.wary_until = now + WARY_FOR;
            tracing::debug!(excess, self.rate, "backlogs slow down");
        } else if excess < FEW && (sent > self.rate * 0.8 || self.rate < AT_FIRST) {
            self.rate *= match delayed {
                // There is hardly anyone to delay.
                None => 2.0,
                Some(_) if now < self.wary_until => RISING_WARILY,
                Some(_) => RISING,
            };
        } else if sent < self.rate / 4.0 {
            // A rate that is not used is not known to be safe.
            self.rate = (self.rate / 2.0).max(self.rate.min(AT_FIRST));
        }
        self.period = RateSamples {
            began: now,
            ..RateSamples::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(5);

    /// Sends backlogs over a link for 20 s, after a quiet half minute. Each step brings one sample, and
    /// one in `slow_one_in` is from a device with a poor link of its own. Returns the share of the link
    /// that was used, and the longest time that data stood in its queue, both over the last 15 s.
    fn fill(link_bytes_per_second: f64, slow_one_in: u32) -> (f64, Duration) {
        let mut control = RateControl::new(None);
        let (mut queued, mut carried, mut longest) = (0.0, 0.0, Duration::ZERO);
        for step in 0..10_000 {
            let now = STEP * step;
            while step >= 6_000 && control.free_at(now).is_none() {
                control.charge(64_000, now);
                queued += 64_000.0;
            }
            let sent = f64::min(queued, link_bytes_per_second * STEP.as_secs_f64());
            queued -= sent;
            let delay = Duration::from_secs_f64(queued / link_bytes_per_second);
            let own_delay = if step % slow_one_in == 0 {
                50 * STEP
            } else {
                Duration::ZERO
            };
            control.note_delay(delay + own_delay, Duration::from_secs(2), now);
            if step >= 7_000 {
                (carried, longest) = (carried + sent, longest.max(delay));
            }
        }
        (carried / (15.0 * link_bytes_per_second), longest)
    }

    #[test]
    fn backlogs_use_most_of_a_shared_link_and_keep_its_queue_short() {
        for link in [40e6, 200e6, 1e9] {
            for slow_one_in in [1000, 7, 2] {
                let (used, longest) = fill(link, slow_one_in);
                assert!(used > 0.7, "{link}, {slow_one_in}: {used}");
                assert!(longest < 50 * STEP, "{link}, {slow_one_in}: {longest:?}");
            }
        }
    }
}
