//! What is kept of a store's history once it has been checked. Tallies add up over stores, processes
//! and machines, and waits add up as histograms, so a percentile is that of the whole run.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::meter::Usage;
use crate::{
    check::{self, Access, Findings, Log},
    data::Class,
    history::{History, Micros},
    latency::Latency,
    report::{Conditions, Devices, Series, Standing, Totals, Visible, Waits},
};

/// The waits that are reported. All are between apps that were current.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wait {
    #[serde(rename = "saved_ms")]
    Saved,
    #[serde(rename = "visible_ms")]
    Visible,
    /// The store's writes have so many more readers that they would hide the circles'.
    #[serde(rename = "visible_in_circles_ms")]
    InCircles,
    #[serde(rename = "visible_on_full_ms")]
    OnFull,
    /// In the smaller half of the stores.
    #[serde(rename = "visible_in_small_stores_ms")]
    InSmallStores,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    pub stores: Vec<CheckedStore>,
    /// Why each store that has no verdict could not be checked.
    pub unchecked: BTreeMap<usize, String>,
    pub findings: Findings,
    pub waits: BTreeMap<Wait, Series>,
    /// Of devices, outcomes and what happened, each under its heading.
    pub counts: BTreeMap<String, BTreeMap<String, u64>>,
    pub late_start: Latency,
    pub thread_delays: Latency,
    pub clock_error: Micros,
}

#[derive(Serialize, Deserialize)]
pub struct CheckedStore {
    pub rank: usize,
    pub devices: usize,
    pub writes: u64,
    pub violations: u64,
    /// The longest that any write waited to be saved or to reach any reader, unless one never did.
    pub longest_wait: Option<Micros>,
}

/// What a machine leaves for `merge`.
#[derive(Serialize, Deserialize)]
pub struct Results {
    /// Absent from a machine that only has servers.
    pub shard: Option<ShardResults>,
    pub usage: Usage,
}

#[derive(Serialize, Deserialize)]
pub struct ShardResults {
    pub shard: usize,
    pub shards: usize,
    pub workload: String,
    pub finishing: Finishing,
    pub tally: Tally,
}

/// When a shard came to the end of each stage, counted from its own start.
#[derive(Serialize, Deserialize)]
pub struct Finishing {
    pub founded: Micros,
    pub connected: Micros,
    pub ended: Micros,
    /// When each of its processes had checked its last store.
    pub finished: Vec<Micros>,
}

impl Tally {
    /// Checks the history of the store with this rank among so many.
    pub fn of_store((rank, stores): (usize, usize), history: &History, run: &Conditions) -> Self {
        let (log, access) = (Log::new(history), Access::new(history));
        let (waits, visible) = (Waits::new(history), Visible::new(history, &log, &access));
        let current = |is_wanted: &dyn Fn(Class, bool) -> bool| {
            visible.series(|it| it.standing == Standing::Current && is_wanted(it.class, it.on_full))
        };
        let series = BTreeMap::from([
            (Wait::Saved, waits.saved),
            (Wait::Visible, current(&|_, _| true)),
            (Wait::InCircles, current(&|it, _| it == Class::Circle)),
            (Wait::OnFull, current(&|_, on_full| on_full)),
            (Wait::InSmallStores, current(&|_, _| 2 * rank > stores)),
        ]);
        let longest = series.values().map(|it| it.all.quantile_ms(1.0));
        let longest = longest.fold(0.0, f64::max);
        let mut findings = Findings::default();
        findings.absorb(check::check(history), &format!("store {rank}: "));
        let mut thread_delays = Latency::default();
        // The first process adds its own once, for all its stores.
        for further in run.shards.iter().skip(1) {
            thread_delays.absorb(&further.thread_delays);
        }
        Self {
            stores: vec![CheckedStore {
                rank,
                devices: history.devices.len(),
                writes: waits.writes,
                violations: findings.count(),
                longest_wait: longest.is_finite().then_some((longest * 1e3) as Micros),
            }],
            unchecked: BTreeMap::new(),
            findings,
            waits: series,
            counts: counts(history, &access),
            late_start: waits.late_start,
            thread_delays,
            clock_error: run.clock_error,
        }
    }

    pub fn of_unchecked_store(rank: usize, error: &anyhow::Error) -> Self {
        Self {
            unchecked: [(rank, format!("{error:#}"))].into(),
            ..Self::default()
        }
    }

    pub fn absorb(&mut self, other: Self) {
        self.stores.extend(other.stores);
        self.unchecked.extend(other.unchecked);
        self.findings.absorb(other.findings, "");
        for (wait, series) in other.waits {
            let own = self.waits.entry(wait).or_default();
            for (second, latency) in &series.by_second {
                own.absorb(*second, latency);
            }
        }
        for (heading, counts) in other.counts {
            let own = self.counts.entry(heading).or_default();
            for (name, count) in counts {
                *own.entry(name).or_default() += count;
            }
        }
        self.late_start.absorb(&other.late_start);
        self.thread_delays.absorb(&other.thread_delays);
        self.clock_error = self.clock_error.max(other.clock_error);
    }
}

fn counts(history: &History, access: &Access) -> BTreeMap<String, BTreeMap<String, u64>> {
    let (devices, totals) = (Devices::new(history), Totals::new(history, access));
    let devices = [
        ("full", devices.full as u64),
        ("light", devices.light as u64),
        ("on_screen", devices.on_screen),
    ];
    let owned = |(name, count): (&str, u64)| (name.to_owned(), count);
    let headed = [
        ("devices", devices.into_iter().map(owned).collect()),
        ("writes", totals.writes),
        ("changes", totals.changes),
        ("happened", totals.happened.into_iter().map(owned).collect()),
        ("connections_lost_because", totals.connections_lost_because),
    ];
    headed.map(|(name, counts)| (name.into(), counts)).into()
}

impl Results {
    pub fn write(&self, path: &Path) -> Result<()> {
        path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
        let written = std::fs::write(path, serde_json::to_vec(self)?);
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        read().with_context(|| format!("cannot read the results in {}", path.display()))
    }
}
