//! Percentiles of waits, some of which never end.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "Counts", into = "Counts")]
pub struct Latency {
    micros: Histogram<u64>,
    missing: u64,
}

/// How often each wait occurred, as processes and files pass it on.
#[derive(Serialize, Deserialize)]
struct Counts {
    micros: Vec<(u64, u64)>,
    missing: u64,
}

impl From<Latency> for Counts {
    fn from(Latency { micros, missing }: Latency) -> Self {
        let counts = micros.iter_recorded();
        let micros = counts.map(|it| (it.value_iterated_to(), it.count_at_value()));
        Self {
            micros: micros.collect(),
            missing,
        }
    }
}

impl From<Counts> for Latency {
    fn from(counts: Counts) -> Self {
        let mut latency = Self::default();
        for (micros, count) in counts.micros {
            latency.record_micros(micros, count);
        }
        latency.record_missing(counts.missing);
        latency
    }
}

impl Default for Latency {
    fn default() -> Self {
        Self {
            micros: Histogram::new(3).expect("three digits are allowed"),
            missing: 0,
        }
    }
}

impl Latency {
    /// One that keeps two digits instead of three, in a tenth of the memory.
    pub fn coarse() -> Self {
        Self {
            micros: Histogram::new(2).expect("two digits are allowed"),
            missing: 0,
        }
    }

    pub fn record(&mut self, wait: Duration) {
        self.record_micros(wait.as_micros() as u64, 1);
    }

    pub fn record_micros(&mut self, micros: u64, count: u64) {
        self.micros
            .record_n(micros, count)
            .expect("the histogram grows as it needs");
    }

    /// `None` is a wait that never ended.
    pub fn record_wait(&mut self, micros: Option<u64>, count: u64) {
        match micros {
            Some(micros) => self.record_micros(micros, count),
            None => self.record_missing(count),
        }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.micros
            .add(&other.micros)
            .expect("the histogram grows as it needs");
        self.missing += other.missing;
    }

    pub fn record_missing(&mut self, count: u64) {
        self.missing += count;
    }

    pub fn missing(&self) -> u64 {
        self.missing
    }

    pub fn count(&self) -> u64 {
        self.micros.len() + self.missing
    }

    /// The wait that this share of all did not exceed: infinite if one of them never ended, and 0
    /// if there are none.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        let (rank, ended) = (
            (share * self.count() as f64).ceil(),
            self.micros.len() as f64,
        );
        if rank > ended {
            return f64::INFINITY;
        }
        self.micros
            .value_at_quantile((rank - 0.5).max(0.0) / ended.max(1.0)) as f64
            / 1000.0
    }
}
