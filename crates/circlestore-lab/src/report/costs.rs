//! What the relays, and the fleet itself, used.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Figure, Percentiles, Target, waits::Waits};
use crate::{
    history::{Device, History, Micros},
    latency::Latency,
};

/// What a run knows of itself, beside its history.
#[derive(Debug, Default)]
pub struct Conditions {
    pub workload: String,
    pub targets: BTreeMap<String, Target>,
    pub shards: Vec<ShardUsage>,
    pub relays: Vec<String>,
    pub events: Vec<(f64, String)>,
    pub build_seconds: f64,
    pub install_seconds: Vec<f64>,
    /// The most by which any shard's clock can have differed from shard 0's.
    pub clock_error: Micros,
    /// The relays before the fleet connected, and in each second of the load.
    pub idle: Option<Sample>,
    pub samples: Vec<Sample>,
}

/// What one shard used during the load.
#[derive(Debug, Serialize, Deserialize)]
pub struct ShardUsage {
    /// How many it may run on.
    pub cores: usize,
    pub cpu_seconds: f64,
    /// The bytes that its light devices received in each second.
    pub received: Vec<u64>,
    /// How long work that was ready waited for its thread of light devices.
    pub thread_delays: Latency,
}

/// What the light devices sent and received during the load, as TCP's payload, so with TLS. A full
/// device is sent the same messages, and its bytes are not counted.
#[derive(Debug, Serialize)]
pub struct Bytes {
    sent_mb: Figure,
    received_mb: Figure,
    /// The mean of the devices that were on screen all the time, and of those that never were.
    on_screen_kb_per_second: Option<Figure>,
    in_pocket_kb_per_second: Option<Figure>,
}

impl Bytes {
    pub fn new(history: &History) -> Self {
        let total = |direction: usize| {
            Figure(
                history
                    .devices
                    .iter()
                    .map(|it| it.bytes[direction] as f64)
                    .sum::<f64>()
                    / 1e6,
            )
        };
        Self {
            sent_mb: total(0),
            received_mb: total(1),
            on_screen_kb_per_second: kb_per_second(history, |it| {
                it.share_of_time_open(history) == 1.0
            }),
            in_pocket_kb_per_second: kb_per_second(history, |it| {
                it.share_of_time_in(history, |spell| spell.in_pocket) == 1.0
            }),
        }
    }
}

/// What each of the chosen light devices received, on average.
pub fn kb_per_second(history: &History, is_chosen: impl Fn(&Device) -> bool) -> Option<Figure> {
    let chosen = history
        .devices
        .iter()
        .filter(|it| it.database.is_none() && is_chosen(it));
    let (count, bytes) = chosen.fold((0, 0), |(count, bytes), it| {
        (count + 1, bytes + it.bytes[1])
    });
    let micros = count * (history.ended - history.began);
    (micros > 0).then(|| Figure(bytes as f64 * 1e3 / micros as f64))
}

#[derive(Debug, Clone, Copy)]
pub struct Sample {
    pub at: Micros,
    pub cpu_seconds: f64,
    pub resident_mb: f64,
}

#[derive(Debug, Default, Serialize)]
pub struct RelayCosts {
    urls: Vec<String>,
    cores: Option<Figure>,
    devices_per_core: Option<Figure>,
    peak_mb: Option<Figure>,
    /// The growth from before the fleet connected to the peak, so the log's tail is in it.
    kb_per_connection: Option<Figure>,
}

/// If writes start late, the fleet and not the relay may be the limit.
#[derive(Debug, Serialize)]
pub struct Fleet {
    shards: usize,
    seconds: Figure,
    build_seconds: Figure,
    median_install_seconds: Figure,
    /// That of the admin's device, which replays the log: she may vouch for the keeper's checkpoint, and nobody has yet.
    longest_install_seconds: Figure,
    cores: Figure,
    /// The largest share of its cores that any one shard used.
    busiest_shard: Figure,
    clock_error_ms: Figure,
    late_start_ms: Percentiles,
    thread_delay_ms: Percentiles,
}

impl RelayCosts {
    pub fn new(history: &History, conditions: &Conditions) -> Self {
        let (urls, samples) = (conditions.relays.clone(), &conditions.samples);
        let Some(idle) = conditions.idle.filter(|_| samples.len() > 1) else {
            return Self {
                urls,
                ..Self::default()
            };
        };
        let cores = samples.windows(2).map(cores_between).sum::<f64>() / (samples.len() - 1) as f64;
        let peak_mb = samples
            .iter()
            .map(|sample| sample.resident_mb)
            .fold(0.0, f64::max);
        let connected = history
            .devices
            .iter()
            .map(|it| 1.0 - it.share_of_time_in(history, |spell| !spell.in_pocket))
            .sum::<f64>();
        let kb_per_connection = (peak_mb - idle.resident_mb) * 1000.0 / connected;
        let [cores, devices_per_core, peak_mb, kb_per_connection] =
            [cores, connected / cores, peak_mb, kb_per_connection]
                .map(|figure| Some(Figure(figure)));
        Self {
            urls,
            cores,
            devices_per_core,
            peak_mb,
            kb_per_connection,
        }
    }
}

impl Fleet {
    pub fn new(history: &History, conditions: &Conditions, waits: &Waits) -> Self {
        let seconds = (history.ended - history.began) as f64 / 1e6;
        let busy = conditions
            .shards
            .iter()
            .map(|it| it.cpu_seconds / seconds / it.cores as f64);
        let mut thread_delays = Latency::default();
        for shard in &conditions.shards {
            thread_delays.absorb(&shard.thread_delays);
        }
        let mut installs = conditions.install_seconds.clone();
        installs.sort_by(f64::total_cmp);
        Self {
            shards: conditions.shards.len(),
            seconds: Figure(seconds),
            build_seconds: Figure(conditions.build_seconds),
            median_install_seconds: Figure(installs.get(installs.len() / 2).map_or(0.0, |it| *it)),
            longest_install_seconds: Figure(installs.last().map_or(0.0, |it| *it)),
            cores: Figure(
                conditions
                    .shards
                    .iter()
                    .map(|it| it.cpu_seconds / seconds)
                    .sum(),
            ),
            busiest_shard: Figure(busy.fold(0.0, f64::max)),
            clock_error_ms: Figure(conditions.clock_error as f64 / 1e3),
            late_start_ms: (&waits.late_start).into(),
            thread_delay_ms: (&thread_delays).into(),
        }
    }
}

/// A relay that was started again counts its time from nothing.
pub fn cores_between(pair: &[Sample]) -> f64 {
    (pair[1].cpu_seconds - pair[0].cpu_seconds).max(0.0) * 1e6 / (pair[1].at - pair[0].at) as f64
}
