//! The processor time and memory of the relays, the engines and the generators on one machine.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    path::PathBuf,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{on_clock, tally::Results};
use crate::{
    fleet::{shards::Clock, stages::SAMPLE_GAP},
    history::Micros,
    usage,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Relays,
    Etcd,
    Postgres,
    Generators,
}

/// What the processes of one kind used in one second.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Used {
    pub cores: f64,
    pub resident_mb: f64,
}

/// For each kind, each second of the load.
pub type Usage = BTreeMap<Kind, BTreeMap<u64, Used>>;

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Engines")]
pub struct Engines {
    /// The etcd nodes on this machine, to measure them with their descendants
    #[arg(long, value_name = "PID,...", value_delimiter = ',')]
    etcd_pid: Vec<u32>,
    /// The same for the PostgreSQL nodes
    #[arg(long, value_name = "PID,...", value_delimiter = ',')]
    postgres_pid: Vec<u32>,
}

impl Engines {
    pub fn watched(&self) -> Vec<(Kind, u32)> {
        let etcd = self.etcd_pid.iter().map(|it| (Kind::Etcd, *it));
        let postgres = self.postgres_pid.iter().map(|it| (Kind::Postgres, *it));
        etcd.chain(postgres).collect()
    }
}

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The file to write, for `merge`
    out: PathBuf,
    /// When the load begins, in seconds since 1970
    #[arg(long, value_name = "TIME")]
    start_at: f64,
    /// How long it lasts
    #[arg(long, value_name = "N")]
    seconds: u32,
    /// The relays on this machine
    #[arg(long, value_name = "PID,...", value_delimiter = ',')]
    relay_pid: Vec<u32>,
    #[command(flatten)]
    engines: Engines,
}

/// For a machine that has servers, and no shard.
pub fn run(arguments: &Arguments) -> Result<()> {
    let clock = Clock::new();
    let began = on_clock(arguments.start_at, clock)?;
    let mut watched = arguments.engines.watched();
    watched.extend(arguments.relay_pid.iter().map(|it| (Kind::Relays, *it)));
    let ended = began + SAMPLE_GAP * Micros::from(arguments.seconds);
    let usage = measure(|| watched.clone(), clock, began..ended);
    Results { shard: None, usage }.write(&arguments.out)
}

/// Waits out the load. A process counts in the seconds at both ends of which it was alive.
pub fn measure(watched: impl Fn() -> Vec<(Kind, u32)>, clock: Clock, load: Range<Micros>) -> Usage {
    let (mut usage, mut before) = (Usage::new(), HashMap::new());
    for (second, due) in (0..).zip((load.start..=load.end).step_by(SAMPLE_GAP as usize)) {
        clock.sleep_until(due);
        for (kind, pid) in watched() {
            let (Some((cpu_seconds, resident_mb)), at) = (read(kind, pid), clock.now()) else {
                continue;
            };
            if let Some((earlier, then)) = before.insert(pid, (cpu_seconds, at)) {
                let used = usage
                    .entry(kind)
                    .or_default()
                    .entry(second - 1)
                    .or_default();
                used.cores += (cpu_seconds - earlier).max(0.0) * 1e6 / (at - then).max(1) as f64;
                used.resident_mb += resident_mb;
            }
        }
    }
    clock.sleep_until(load.end);
    usage
}

/// A process's processor time so far, and its memory. An engine's children come and go.
fn read(kind: Kind, pid: u32) -> Option<(f64, f64)> {
    let own = (usage::cpu_seconds(pid).ok()?, usage::resident_mb(pid).ok()?);
    if matches!(kind, Kind::Relays | Kind::Generators) {
        return Some(own);
    }
    let family = usage::family(pid);
    let total = |read: fn(u32) -> Result<f64>| family.iter().filter_map(|it| read(*it).ok()).sum();
    Some((
        total(usage::cpu_seconds_with_ended_children),
        total(usage::resident_mb),
    ))
}
