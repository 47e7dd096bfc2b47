//! What a workload of many stores says.

use anyhow::{Result, ensure};
use serde::Deserialize;

/// One to write and one to read.
const LEAST_DEVICES: usize = 2;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub stores: usize,
    /// In all the stores together.
    pub devices: usize,
    /// A store's share of the writes, and of the spare devices, is its rank to the power of minus this.
    pub skew: f64,
    pub write_bytes: usize,
    pub phase_seconds: u64,
    pub writes_a_second: u32,
    pub burst: Burst,
    /// The longest wait for all devices to connect, to rest, or to be current.
    pub settle_seconds: u64,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    /// Which store bursts. The largest is 1.
    pub rank: usize,
    pub writes_a_second: u32,
}

impl Settings {
    pub fn check(&self) -> Result<()> {
        ensure!(
            self.devices >= LEAST_DEVICES * self.stores,
            "each store needs {LEAST_DEVICES} devices"
        );
        ensure!(
            (1..=self.stores).contains(&self.burst.rank),
            "`burst.rank` must be from 1 to the number of stores"
        );
        ensure!((0.0..=8.0).contains(&self.skew), "`skew` must be 0 to 8");
        Ok(())
    }

    /// Each store's share of the writes, largest first.
    pub fn shares(&self) -> Vec<f64> {
        let weights = (1..=self.stores).map(|rank| (rank as f64).powf(-self.skew));
        let total: f64 = weights.clone().sum();
        weights.map(|weight| weight / total).collect()
    }

    /// Each store's number of devices.
    pub fn sizes(&self) -> Vec<usize> {
        let spare = (self.devices - LEAST_DEVICES * self.stores) as f64;
        let (mut so_far, mut given) = (0.0, 0);
        let size = |share: f64| {
            so_far += share;
            let before = std::mem::replace(&mut given, (so_far * spare).round() as usize);
            LEAST_DEVICES + given - before
        };
        self.shares().into_iter().map(size).collect()
    }
}
