//! How long a fan-out round should take.
//!
//! Each block costs a socket write, some packets and a wake-up of its device, however small it is.
//! A fast round therefore cuts the wait only until something on the way is full. Beyond that point
//! blocks queue, and a slower round would have delivered sooner.
//!
//! The relay cannot see those queues, but the devices' acknowledgements measure them. So this is
//! congestion control by delay: while queues add much to the wait of many
//! devices, the round slows down, and while few do, it speeds up again.

use std::time::Duration;

use super::{DelaySample, schedule::GROUP_SIZE};

/// The fastest pace takes this long for each subscriber, up to [`SHORTEST_LARGE_ROUND`]. A relay
/// could go faster, but each block also costs its device a transaction.
const LEAST_TIME_PER_BLOCK: Duration = Duration::from_micros(40);
/// Nobody notices a wait this short, so a faster round would only cost more.
const SHORTEST_LARGE_ROUND: Duration = Duration::from_millis(20);
/// The slowest pace, as a multiple of the fastest. A round then takes half a second at most, so
/// that the heartbeats which it carries still come in time.
const SLOWEST: f64 = 25.0;
const AT_FIRST: f64 = 2.0;
/// The steps when queues are forming, and when they already hold more than a round.
const SLOWING: f64 = 1.1;
const SLOWING_SHARPLY: f64 = 2.0;
/// The steps for a while after it has had to slow down, when the limit is near, and after that.
const SPEEDING_WARILY: f64 = 0.98;
const SPEEDING: f64 = 0.9;
const WARY_FOR: Duration = Duration::from_secs(5);
/// The pace changes no more often than this, and on no fewer samples.
const PERIOD: Duration = Duration::from_millis(250);
const LEAST_SAMPLES: usize = 16;
/// A shorter delay is noise.
const LEAST_DELAY: Duration = Duration::from_millis(10);
/// The shares of delayed devices above which it slows down, and below which it speeds up. A
/// minority behind slow links is left to flow control, and changes nothing for the others.
const MANY: f64 = 0.35;
const FEW: f64 = 0.25;

pub(super) struct Pace {
    /// Set by hand, to compare with in a benchmark.
    fixed: Option<Duration>,
    /// A multiple of the fastest pace.
    slowdown: f64,
    wary_until: Duration,
    period: PaceSamples,
}

/// The samples since the pace was last judged.
#[derive(Default)]
struct PaceSamples {
    began: Duration,
    samples: usize,
    weight: Duration,
    delayed_weight: Duration,
    much_delayed_weight: Duration,
}

impl Pace {
    pub fn new(fixed_blocks_per_second: Option<u64>) -> Self {
        Self {
            fixed: fixed_blocks_per_second
                .map(|rate| Duration::from_nanos(1_000_000_000 / rate.max(1))),
            slowdown: AT_FIRST,
            wary_until: Duration::ZERO,
            period: PaceSamples::default(),
        }
    }

    pub fn time_per_block(&self, subscribers: usize) -> Duration {
        self.fixed
            .unwrap_or_else(|| fastest_per_block(subscribers).mul_f64(self.slowdown))
    }

    /// `round_lag` is how long a round really takes, which is longer than the pace says when the
    /// relay's threads are full.
    pub fn note(
        &mut self,
        sample: DelaySample,
        subscribers: usize,
        round_lag: Duration,
        now: Duration,
    ) {
        let fastest = fastest_per_block(subscribers) * subscribers as u32;
        if self.fixed.is_some() || fastest.is_zero() {
            return;
        }
        let round = fastest.mul_f64(self.slowdown).max(round_lag);
        let period = &mut self.period;
        period.samples += 1;
        period.weight += sample.weight;
        if sample.delay > LEAST_DELAY.max(round / 4) {
            period.delayed_weight += sample.weight;
        }
        if sample.delay > round {
            period.much_delayed_weight += sample.weight;
        }
        if now < period.began + PERIOD || period.samples < LEAST_SAMPLES {
            return;
        }
        let delayed = period.delayed_weight.div_duration_f64(period.weight);
        if delayed > MANY {
            let is_severe = period.much_delayed_weight.div_duration_f64(period.weight) > MANY;
            let step = if is_severe { SLOWING_SHARPLY } else { SLOWING };
            self.slowdown = (round.div_duration_f64(fastest) * step).min(SLOWEST);
            self.wary_until = now + WARY_FOR;
            tracing::debug!(delayed, self.slowdown, "fan-out slows down");
        } else if delayed < FEW {
            let step = if now < self.wary_until {
                SPEEDING_WARILY
            } else {
                SPEEDING
            };
            self.slowdown = (self.slowdown * step).max(1.0);
        }
        self.period = PaceSamples {
            began: now,
            ..PaceSamples::default()
        };
    }
}

fn fastest_per_block(subscribers: usize) -> Duration {
    if subscribers <= GROUP_SIZE {
        return Duration::ZERO;
    }
    LEAST_TIME_PER_BLOCK.min(SHORTEST_LARGE_ROUND / subscribers as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEVICES: usize = 2_000;

    /// Runs for a minute against a network that carries so many blocks a second and queues the
    /// rest, while a share of the devices is always slow. Returns the longest that a write waited
    /// for its round and in the queue, in the second half.
    fn settle(pace: &mut Pace, minute: u64, capacity: f64, slow_share: f64) -> Duration {
        let (mut queued, mut worst) = (0.0_f64, Duration::ZERO);
        for ms in 0..60_000 {
            let per_block = pace.time_per_block(DEVICES);
            queued = (queued + (1.0 / per_block.as_secs_f64() - capacity) / 1000.0).max(0.0);
            let (round, delay) = (
                per_block * DEVICES as u32,
                Duration::from_secs_f64(queued / capacity),
            );
            let is_slow = (ms % 14) as f64 / 14.0 < slow_share;
            let sample = DelaySample {
                delay: delay + Duration::from_secs(is_slow.into()),
                weight: Duration::from_secs(2),
            };
            pace.note(
                sample,
                DEVICES,
                round,
                Duration::from_millis(minute * 60_000 + ms),
            );
            if ms >= 30_000 {
                worst = worst.max(round + delay);
            }
        }
        worst
    }

    #[test]
    fn the_pace_finds_what_the_network_carries_and_recovers_when_it_carries_more() {
        let mut pace = Pace::new(None);
        // The best round takes 250 ms.
        let wait = settle(&mut pace, 0, 8_000.0, 0.0);
        assert!(wait <= Duration::from_millis(375), "{wait:?}");
        assert_eq!(settle(&mut pace, 1, 1e6, 0.0), SHORTEST_LARGE_ROUND);
    }

    #[test]
    fn a_seventh_of_the_devices_being_slow_does_not_slow_the_others() {
        let round = settle(&mut Pace::new(None), 0, 1e6, 1.0 / 7.0);
        assert_eq!(round, SHORTEST_LARGE_ROUND);
    }
}
