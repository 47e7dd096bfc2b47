//! Thousands of stores of uneven size on the same relays, each run and checked as [`crate::fleet`]
//! does one.
//!
//! The [`workload`] is divided among the stores, and the [`layout`] divides those among shards, one
//! for each machine. A shard starts a [`process`] for each few thousand devices. It keeps them in
//! step, does the harm, runs the [`meter`], and adds up their [`tally`]. Shards share nothing but the
//! time at which the load begins, and the [`report`] is made from their files.

mod layout;
pub mod meter;
pub mod process;
pub mod report;
mod tally;
mod turns;
mod workload;

use std::{
    num::NonZeroUsize,
    path::{Path, PathBuf},
    process::{Child, ExitCode},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};

use self::{
    layout::{Layout, Share},
    meter::{Engines, Kind},
    process::Briefing,
    report::Report,
    tally::{Finishing, Results, ShardResults, Tally},
    workload::Workload,
};
use crate::{
    fleet::{
        self,
        schedule::micros,
        servers::{RelayArguments, Servers},
        shards::{self, Alarm, Clock, Shards},
        stages::joined,
    },
    history::Micros,
    usage,
    workload::{Overrides, resolve},
};

/// Time for every store of every process to hear when the load begins.
const LEAD_IN: Micros = 2_000_000;
/// How long a process that has been started may take to report.
const STARTING: Duration = Duration::from_secs(300);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Such as workloads/stores.toml
    workload: PathBuf,
    #[command(flatten)]
    overrides: Overrides,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
    /// Writes shard-N.json there, for `merge`
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Where to keep the databases; it should be on a real disk
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
    /// Keeps the stores' keys there, and uses the stores that it already has instead of founding them
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Ends once the stores are founded
    #[arg(long, requires = "keep")]
    found_only: bool,

    #[command(flatten)]
    relays: RelayArguments,
    #[command(flatten)]
    engines: Engines,
    #[command(flatten)]
    sharding: Sharding,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Several machines")]
struct Sharding {
    /// How many machines share the stores
    #[arg(long, value_name = "N", default_value = "1", requires = "relay")]
    shards: NonZeroUsize,
    /// Which of them this is, from 0
    #[arg(long, value_name = "N", default_value_t = 0)]
    shard: usize,
    /// When the load begins, in seconds since 1970; by default as soon as this shard is connected
    #[arg(long, value_name = "TIME")]
    start_at: Option<f64>,
    /// Reads that time from the input instead, once this shard has said that it is connected
    #[arg(long, conflicts_with = "start_at")]
    paced: bool,
    /// Gives the first so many shards the largest store's devices, and no others
    #[arg(long, value_name = "N", requires = "coordinator")]
    largest_on: Option<NonZeroUsize>,
    /// Where shard 0 listens for the rest of those
    #[arg(long, value_name = "HOST:PORT", requires = "largest_on")]
    coordinator: Option<String>,
}

/// Fails, after printing the report, if a promise was broken or a store could not be checked.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let scratch = arguments.scratch.clone();
    fleet::under_alarm(&scratch, move |folder, alarm| {
        let Some(results) = run_shard(&arguments, folder, alarm)? else {
            return Ok(ExitCode::SUCCESS);
        };
        if let Some(out) = &arguments.out {
            results.write(&out.join(format!("shard-{}.json", arguments.sharding.shard)))?;
        }
        Report::new(vec![results])?.print(arguments.json)
    })
}

/// Has no results if it was only to found the stores.
fn run_shard(arguments: &Arguments, folder: &Path, alarm: Alarm) -> Result<Option<Results>> {
    let (sharding, clock) = (&arguments.sharding, Clock::new());
    let text = resolve(&arguments.workload, &arguments.overrides)?;
    let workload = Workload::parse(&text)?;
    let layout = Layout::new(&workload, sharding)?;
    let has_a_start = sharding.start_at.is_some() || sharding.paced;
    ensure!(
        sharding.shards.get() == 1 || has_a_start || arguments.found_only,
        "several shards need the same --start-at, or --paced"
    );
    arguments
        .keep
        .iter()
        .try_for_each(std::fs::create_dir_all)?;
    let relay_folder = arguments.keep.as_deref().unwrap_or(folder);
    let servers = Servers::new(&arguments.relays, &workload.whole.relay, relay_folder)?;

    let briefing = Briefing {
        workload: text.clone(),
        relays: servers.relays.clone(),
        token: servers.token.clone(),
        keep: arguments.keep.clone(),
        found_only: arguments.found_only,
        processes: layout.processes.clone(),
    };
    let command = ["stores-process".into(), "--scratch".into(), folder.into()];
    let count = layout.processes.len() as u32 + 1;
    let mut processes = Shards::lead(count, None, &command, &briefing, (clock, alarm))?;
    processes.assemble(STARTING)?;
    processes.set_clocks()?;
    clock.say(&format!("founding {}", described(&layout.processes)));
    processes.meet()?;
    let founded = clock.now();
    if arguments.found_only {
        clock.say("the stores are founded");
        return processes.part().map(|()| None);
    }

    clock.say("connecting");
    let mut guests = start_guests(&layout, sharding, folder)?;
    processes.gather(())?;
    let connected = clock.now();
    let began = match sharding.start_at {
        Some(time) => on_clock(time, clock)?,
        None if sharding.paced => on_clock(ask_for_start(clock)?, clock)?,
        None => connected + LEAD_IN,
    };
    processes.share(Some(began))?;
    clock.say(&format!("the load begins at {:.1} s", began as f64 / 1e6));

    let ended = began + micros(workload.whole.load.seconds);
    let own = (processes.pids().into_iter()).chain(guests.iter().map(Child::id));
    let generators = Vec::from_iter(own.flat_map(usage::family));
    let watched = || {
        let mut watched = arguments.engines.watched();
        watched.extend(servers.pids().into_iter().map(|it| (Kind::Relays, it)));
        watched.extend(generators.iter().map(|it| (Kind::Generators, *it)));
        watched
    };
    // A harm that every machine did would be done many times.
    let events = if sharding.shard == 0 {
        &workload.whole.events[..]
    } else {
        &[]
    };
    let usage = std::thread::scope(|scope| {
        let harm = scope.spawn(|| servers.enact_all(events, clock, began));
        let usage = meter::measure(watched, clock, began..ended);
        joined(harm).map(|()| usage)
    })?;

    clock.say("the load has ended; settling and checking each store");
    let (mut tally, mut finished) = (Tally::default(), Vec::new());
    for (theirs, at) in processes.gather(None)?.into_iter().flatten() {
        tally.absorb(theirs);
        finished.push(at);
    }
    processes.part()?;
    for guest in &mut guests {
        let status = guest.wait()?;
        ensure!(status.success(), "a part of the largest store failed");
        finished.push(clock.now());
    }
    let finishing = Finishing {
        founded,
        connected,
        ended,
        finished,
    };
    let shard = ShardResults {
        shard: sharding.shard,
        shards: sharding.shards.get(),
        workload: text,
        finishing,
        tally,
    };
    Ok(Some(Results {
        shard: Some(shard),
        usage,
    }))
}

/// Starts this shard's further processes of a largest store that is spread over machines.
fn start_guests(layout: &Layout, sharding: &Sharding, folder: &Path) -> Result<Vec<Child>> {
    let Some(coordinator) = &sharding.coordinator else {
        return Ok(Vec::new());
    };
    let command = fleet::shard_command(folder, None);
    let start = |index: &u32| shards::start(&command, *index, coordinator);
    layout.guests.iter().map(start).collect()
}

/// Nobody can say beforehand how long a large run takes to connect, and a time that is too early wastes it.
fn ask_for_start(clock: Clock) -> Result<f64> {
    clock.say("connected; waiting for the time at which the load begins");
    let mut line = String::new();
    std::io::stdin().read_line(&mut line)?;
    (line.trim().parse()).context("the input is not a time in seconds since 1970")
}

/// A time in seconds since 1970, which must still be to come, as this clock will show it.
fn on_clock(time: f64, clock: Clock) -> Result<Micros> {
    let time = Duration::try_from_secs_f64(time).context("--start-at is not a time")?;
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let wait = time.checked_sub(now).with_context(|| {
        let late = now.saturating_sub(time).as_secs_f64();
        format!("this machine was ready {late:.1} s after the time at which the load begins")
    })?;
    Ok(clock.now() + wait.as_micros() as Micros)
}

fn described(processes: &[Vec<Share>]) -> String {
    let stores: usize = processes.iter().map(Vec::len).sum();
    format!("{stores} stores in {} processes", processes.len())
}
