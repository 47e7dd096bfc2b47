//! The figures of a run of many stores, from the results of its machines.

use std::{collections::BTreeMap, fmt, ops::Range, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::{
    meter::{Kind, Usage, Used},
    tally::{CheckedStore, Results, ShardResults, Tally, Wait},
    workload::Workload,
};
use crate::{
    check::Findings,
    history::Micros,
    latency::Latency,
    report::{Figure, Judged, Percentiles, judge, lines},
};

/// How many of the slowest stores, and of the unchecked ones, the text names.
const NAMED: usize = 3;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Every shard's file, and those of the meters
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
}

/// `workloads/README.md` explains the main figures.
#[derive(Serialize)]
pub struct Report {
    stores: usize,
    violations: u64,
    broken: Findings,
    unchecked: BTreeMap<usize, String>,
    targets: BTreeMap<String, Judged>,
    #[serde(flatten)]
    counts: BTreeMap<String, BTreeMap<String, u64>>,
    #[serde(flatten)]
    whole: Period,
    /// Each store's longest wait counts once.
    longest_wait_ms: Percentiles,
    generators: Generators,
    phases: BTreeMap<String, Period>,
    shards: BTreeMap<usize, ShardFigures>,
    timeline: Vec<Period>,
    /// The slowest is first.
    by_store: Vec<StoreFigures>,
}

/// The waits of the writes that were due in some seconds of the load, and what was used in them.
#[derive(Serialize)]
struct Period {
    from_second: u64,
    #[serde(flatten)]
    waits: BTreeMap<Wait, Percentiles>,
    cores: BTreeMap<Kind, Figure>,
    peak_mb: BTreeMap<Kind, Figure>,
}

/// If these are not small beside the waits, the waits are partly the generators' own.
#[derive(Serialize)]
struct Generators {
    late_start_ms: Percentiles,
    thread_delay_ms: Percentiles,
    clock_error_ms: Figure,
}

#[derive(Serialize)]
struct ShardFigures {
    stores: usize,
    founding_seconds: Figure,
    connecting_seconds: Figure,
    /// From the end of the load until its first process, and its last, had checked every store.
    first_finished_seconds: Figure,
    finished_seconds: Figure,
    late_start_ms: Percentiles,
}

#[derive(Serialize)]
struct StoreFigures {
    rank: usize,
    devices: usize,
    writes: u64,
    violations: u64,
    longest_wait_ms: Figure,
}

pub fn merge(arguments: &Arguments) -> Result<ExitCode> {
    let results = arguments.files.iter().map(|path| Results::read(path));
    let results = results.collect::<Result<Vec<_>>>()?;
    require_every_shard(&results)?;
    Report::new(results)?.print(arguments.json)
}

/// A report that lacked a shard would pass stores that nobody checked.
fn require_every_shard(results: &[Results]) -> Result<()> {
    let shards = Vec::from_iter(results.iter().filter_map(|it| it.shard.as_ref()));
    let first = shards.first().context("no file is a shard's")?;
    let is_alike =
        |it: &&ShardResults| (it.shards, &it.workload) == (first.shards, &first.workload);
    ensure!(
        shards.iter().all(is_alike),
        "the files are of different runs"
    );
    for number in 0..first.shards {
        let count = shards.iter().filter(|it| it.shard == number).count();
        ensure!(count == 1, "there are {count} files of shard {number}");
    }
    Ok(())
}

impl Report {
    pub fn new(results: Vec<Results>) -> Result<Self> {
        let (mut tally, mut usage) = (Tally::default(), Usage::new());
        let (mut shards, mut text) = (BTreeMap::new(), String::new());
        for machine in results {
            add(&mut usage, machine.usage);
            if let Some(shard) = machine.shard {
                shards.insert(shard.shard, ShardFigures::new(&shard));
                tally.absorb(shard.tally);
                text = shard.workload;
            }
        }
        let workload = Workload::parse(&text)?;
        let (phases, seconds) = (&workload.division.phases, workload.whole.load.seconds);
        let period = |seconds| Period::new(&tally, &usage, seconds);
        let phase = |(name, from): (&String, &u64)| {
            let next = phases.values().filter(|it| *it > from).min();
            (
                name.clone(),
                period(*from..next.copied().unwrap_or(u64::MAX)),
            )
        };
        let mut longest = Latency::default();
        for store in &tally.stores {
            longest.record_wait(store.longest_wait, 1);
        }
        let mut by_store = Vec::from_iter(tally.stores.iter().map(StoreFigures::new));
        by_store.sort_by(|a, b| b.longest_wait_ms.0.total_cmp(&a.longest_wait_ms.0));
        let mut report = Self {
            stores: tally.stores.len(),
            violations: tally.findings.count(),
            targets: BTreeMap::new(),
            whole: period(0..u64::MAX),
            longest_wait_ms: (&longest).into(),
            generators: Generators {
                late_start_ms: (&tally.late_start).into(),
                thread_delay_ms: (&tally.thread_delays).into(),
                clock_error_ms: Figure(tally.clock_error as f64 / 1e3),
            },
            phases: phases.iter().map(phase).collect(),
            shards,
            timeline: (0..seconds.ceil() as u64)
                .map(|it| period(it..it + 1))
                .collect(),
            by_store,
            broken: tally.findings,
            unchecked: tally.unchecked,
            counts: tally.counts,
        };
        report.targets = judge(&workload.whole.targets, &lines(&report)?);
        Ok(report)
    }

    fn has_passed(&self) -> bool {
        self.violations == 0 && self.unchecked.is_empty()
    }

    pub fn print(&self, as_json: bool) -> Result<ExitCode> {
        match as_json {
            true => println!("{}", serde_json::to_string(self)?),
            false => println!("{self}"),
        }
        Ok(ExitCode::from(u8::from(!self.has_passed())))
    }
}

fn add(usage: &mut Usage, other: Usage) {
    for (kind, seconds) in other {
        for (second, used) in seconds {
            let own = usage.entry(kind).or_default().entry(second).or_default();
            own.cores += used.cores;
            own.resident_mb += used.resident_mb;
        }
    }
}

impl Period {
    fn new(tally: &Tally, usage: &Usage, seconds: Range<u64>) -> Self {
        let waits = tally.waits.iter().map(|(wait, series)| {
            let mut latency = Latency::default();
            for (_, one_second) in series.by_second.range(seconds.clone()) {
                latency.absorb(one_second);
            }
            (*wait, Percentiles::from(&latency))
        });
        let of_each_kind = |figure: fn(&[&Used]) -> f64| {
            let figures = usage.iter().filter_map(|(kind, all)| {
                let used = Vec::from_iter(all.range(seconds.clone()).map(|(_, used)| used));
                (!used.is_empty()).then(|| (*kind, Figure(figure(&used))))
            });
            figures.collect()
        };
        Self {
            from_second: seconds.start,
            waits: waits.collect(),
            cores: of_each_kind(|it| it.iter().map(|it| it.cores).sum::<f64>() / it.len() as f64),
            peak_mb: of_each_kind(|it| it.iter().map(|it| it.resident_mb).fold(0.0, f64::max)),
        }
    }
}

impl ShardFigures {
    fn new(shard: &ShardResults) -> Self {
        let seconds = |from: Micros, to: Micros| Figure(to.saturating_sub(from) as f64 / 1e6);
        let times = &shard.finishing;
        let after_load = |at: Option<&Micros>| seconds(times.ended, at.copied().unwrap_or(0));
        Self {
            stores: shard.tally.stores.len(),
            founding_seconds: seconds(0, times.founded),
            connecting_seconds: seconds(times.founded, times.connected),
            first_finished_seconds: after_load(times.finished.iter().min()),
            finished_seconds: after_load(times.finished.iter().max()),
            late_start_ms: (&shard.tally.late_start).into(),
        }
    }
}

impl StoreFigures {
    fn new(store: &CheckedStore) -> Self {
        let longest = store.longest_wait.map(|micros| micros as f64 / 1e3);
        Self {
            rank: store.rank,
            devices: store.devices,
            writes: store.writes,
            violations: store.violations,
            longest_wait_ms: Figure(longest.unwrap_or(f64::INFINITY)),
        }
    }
}

/// The p50, the p99 and the longest, unless nothing was timed.
fn brief(waits: &Percentiles) -> Option<String> {
    let (p50, p99, max) = (waits.p50?.0, waits.p99?.0, waits.max?.0);
    Some(format!("{p50:.1} / {p99:.1} / {max:.0}"))
}

/// The name that something has in JSON.
fn name(key: &impl Serialize) -> String {
    let name = serde_json::to_string(key).unwrap_or_default();
    name.trim_matches('"').into()
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "from {} s, cores (MB):", self.from_second)?;
        for (kind, Figure(cores)) in &self.cores {
            write!(
                f,
                " {} {cores:.2} ({:.0})",
                name(kind),
                self.peak_mb[kind].0
            )?;
        }
        for (wait, waits) in &self.waits {
            if let Some(waits) = brief(waits) {
                write!(f, "\n  {} {waits}", name(wait))?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (heading, counts) in self.counts.iter().filter(|(_, it)| !it.is_empty()) {
            let counts = Vec::from_iter(counts.iter().map(|(it, count)| format!("{it} {count}")));
            writeln!(f, "{heading}: {}", counts.join(", "))?;
        }
        writeln!(f, "Waits are p50 / p99 / longest.")?;
        writeln!(f, "the whole load, {}", self.whole)?;
        let mut phases = Vec::from_iter(&self.phases);
        phases.sort_by_key(|(_, period)| period.from_second);
        for (phase, period) in phases {
            writeln!(f, "{phase}, {period}")?;
        }
        let brief = |waits| brief(waits).unwrap_or_else(|| "none".into());
        write!(
            f,
            "each store's longest_wait_ms {}",
            brief(&self.longest_wait_ms)
        )?;
        for store in self.by_store.iter().take(NAMED) {
            write!(f, "; store {} {:.0}", store.rank, store.longest_wait_ms.0)?;
        }
        writeln!(
            f,
            "\ngenerators: late_start_ms {}, thread_delay_ms {}",
            brief(&self.generators.late_start_ms),
            brief(&self.generators.thread_delay_ms)
        )?;
        for (number, shard) in &self.shards {
            writeln!(
                f,
                "shard {number}: founded in {:.0} s, connected in {:.0} s, finished {:.0} to {:.0} s after the load",
                shard.founding_seconds.0,
                shard.connecting_seconds.0,
                shard.first_finished_seconds.0,
                shard.finished_seconds.0
            )?;
        }
        for (figure, judged) in self.targets.iter().filter(|(_, it)| !it.met) {
            writeln!(f, "{}: {figure} {}", judged.word(), judged.target)?;
        }
        for example in self.broken.0.values().flat_map(|it| &it.examples) {
            writeln!(f, "VIOLATION: {example}")?;
        }
        for (rank, error) in self.unchecked.iter().take(NAMED) {
            writeln!(f, "UNCHECKED: store {rank}: {error}")?;
        }
        write!(
            f,
            "{} stores checked, {} unchecked, {} violations",
            self.stores,
            self.unchecked.len(),
            self.violations
        )
    }
}
