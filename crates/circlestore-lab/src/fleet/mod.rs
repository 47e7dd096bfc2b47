//! A fleet of devices under a workload, in one process or many.
//!
//! The [`founder`] builds the store. Each shard then runs a [`crew`] of [`full`] and [`light`]
//! devices by the [`schedule`], and shard 0 merges what they recorded into one history, which is
//! checked and reported.

mod crew;
pub mod founder;
pub mod founding;
mod full;
pub mod generator;
mod glimpse;
mod install;
mod keeper;
pub mod light;
pub mod population;
pub mod schedule;
pub mod sealing;
mod sending;
pub mod servers;
pub mod settings;
pub mod shards;
pub mod site;
pub mod socket;
pub mod stages;
pub mod world;

use std::{
    ffi::OsString,
    fs::File,
    io::BufWriter,
    num::NonZeroUsize,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};

use self::{
    founding::Founded,
    generator::Generator,
    light::LightThreads,
    servers::{RelayArguments, Servers},
    settings::{Event, Settings},
    shards::{Alarm, Clock, Shards},
    socket::Relays,
    stages::{Run, SAMPLE_GAP, Venue, joined},
    world::World,
};
use crate::{
    check,
    history::{History, Micros},
    report::{Conditions, Report},
    workload,
};

/// A process may hold 20,000 files on many machines.
pub const FILES_A_SHARD: u32 = 12_000;
/// Time for every shard to hear when the load begins.
const LEAD_IN: Micros = 500_000;

/// The workload and its relays, which is all that shard 0 tells the others at first.
pub type Briefing = (String, Relays);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Only shard 0 reads it
    #[arg(required_unless_present = "shard")]
    workload: Option<PathBuf>,
    #[command(flatten)]
    overrides: workload::Overrides,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
    /// Writes report.json and report.html there
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Writes the whole history there, as JSON
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Where to keep the databases; it should be on a real disk
    #[arg(long, value_name = "DIR", default_value = ".")]
    scratch: PathBuf,
    /// Prints the time and waits for a line of input before the load, and again before reading the
    /// log back
    #[arg(long)]
    paced: bool,
    /// Goes on writing after the load, at a quarter of its last rate, for so long or until
    /// one more line of input
    #[arg(long, value_name = "SECONDS", requires = "paced")]
    overtime: Option<f64>,

    #[command(flatten)]
    relays: RelayArguments,

    /// How many processes share the devices; by default as few as can hold their sockets
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..), help_heading = "Shards")]
    shards: Option<u32>,
    /// Which of them this is
    #[arg(
        long,
        value_name = "N",
        requires = "coordinator",
        help_heading = "Shards"
    )]
    shard: Option<u32>,
    /// Where shard 0 listens for the others; without this it starts them on this machine
    #[arg(long, value_name = "HOST:PORT", help_heading = "Shards")]
    coordinator: Option<String>,
    /// How long shard 0 waits for the others once it has built the store, and they for it to start
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = 300,
        help_heading = "Shards"
    )]
    wait: u64,
    /// Threads for this shard's light devices
    #[arg(long, value_name = "N", help_heading = "Shards")]
    threads: Option<NonZeroUsize>,
}

impl Arguments {
    fn patience(&self) -> Duration {
        Duration::from_secs(self.wait)
    }

    /// Lets whoever breaks the relays keep step with the run.
    fn await_cue(&self, clock: Clock) -> Result<()> {
        if self.paced {
            println!("{}", clock.now());
            std::io::stdin().read_line(&mut String::new())?;
        }
        Ok(())
    }
}

/// Fails, after printing the report, if a promise was broken. A missed target does not fail it.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let scratch = arguments.scratch.clone();
    under_alarm(&scratch, move |folder, alarm| {
        run_shard(&arguments, folder, alarm)
    })
}

/// Gives `work` a temporary folder, and a thread of its own, so that the alarm can end it in the
/// middle of any step.
pub fn under_alarm(
    scratch: &Path,
    work: impl FnOnce(&Path, Alarm) -> Result<ExitCode> + Send + 'static,
) -> Result<ExitCode> {
    let folder = tempfile::Builder::new()
        .prefix(".lab-")
        .tempdir_in(scratch)?;
    let ((tell, ending), path) = (mpsc::channel(), folder.path().to_owned());
    let sound = tell.clone();
    let alarm: Alarm = Arc::new(move |error| drop(sound.send(Err(error))));
    std::thread::spawn(move || {
        let result = catch_unwind(AssertUnwindSafe(|| work(&path, alarm)));
        tell.send(result.unwrap_or_else(|_| Err(anyhow!("the run panicked"))))
    });
    ending.recv()?
}

/// About how many files so many devices hold open, of which some are full.
pub fn files_for(devices: u32, full: u32) -> u32 {
    devices + 10 * full
}

/// The command line of the further shards that a run starts, less the flags that say which each is.
pub fn shard_command(folder: &Path, threads: Option<NonZeroUsize>) -> Vec<OsString> {
    let mut command = vec!["run".into(), "--scratch".into(), folder.into()];
    command.extend(threads.map(|threads| format!("--threads={threads}").into()));
    command
}

/// Takes one shard through every stage. Only shard 0 has the servers, and only its result is the
/// whole run's.
fn perform(
    arguments: &Arguments,
    shards: Shards,
    (text, relays): Briefing,
    servers: Option<&Servers>,
    folder: &Path,
) -> Result<(History, Conditions)> {
    let clock = shards.clock;
    let generator = &Generator::new(relays, clock, LightThreads::new(clock, arguments.threads))?;
    let world = &Arc::new(World::new(&text, generator, servers.is_some())?);
    let venue = Venue {
        generator,
        world,
        folder,
        patience: arguments.patience(),
        overtime: arguments.overtime.unwrap_or_default(),
    };
    let founding = servers.map(|it| Founded::new(world, it.token.clone(), folder, None));
    let founded = founding.map(|it| generator.runtime.block_on(it));
    let (mut run, site) = Run::prepare(venue, shards, founded.transpose()?)?;
    run.conditions.idle = servers.and_then(|servers| servers.sample(0));
    let crew = run.connect(site)?;

    arguments.await_cue(clock)?;
    run.agree_on_start(servers.map(|_| || clock.now() + LEAD_IN))?;
    let History { began, ended, .. } = run.history;
    run.conditions.samples = std::thread::scope(|scope| {
        let events = &world.settings.events;
        let harm = servers.map(|it| scope.spawn(move || it.enact_all(events, clock, began)));
        let sample = move |at| {
            clock.sleep_until(at);
            servers?.sample(at)
        };
        let seconds = (began..=ended).step_by(SAMPLE_GAP as usize);
        let sampler = scope.spawn(move || seconds.filter_map(sample).collect());
        run.load_and_measure(&crew)?;
        harm.map(joined).transpose()?;
        anyhow::Ok(joined(sampler))
    })?;
    if arguments.overtime.is_some() {
        run.work_overtime(&crew)?;
    }
    run.finish(crew)?;
    if servers.is_some() {
        arguments.await_cue(clock)?;
        run.read_back()?;
    }
    Ok((run.history, run.conditions))
}

fn run_shard(arguments: &Arguments, folder: &Path, alarm: Alarm) -> Result<ExitCode> {
    if let (Some(index @ 1..), Some(coordinator)) = (arguments.shard, &arguments.coordinator) {
        let (shards, briefing) = Shards::follow(index, coordinator, arguments.patience(), alarm)?;
        perform(arguments, shards, briefing, None, folder)?;
        return Ok(ExitCode::SUCCESS);
    }
    let path = arguments
        .workload
        .as_ref()
        .context("shard 0 needs the workload")?;
    let text = workload::resolve(path, &arguments.overrides)?;
    let (settings, _) = Settings::parse(&text)?;
    let servers = Servers::new(&arguments.relays, &settings.relay, folder)?;
    let needed = files_for(settings.people.devices, settings.people.full).div_ceil(FILES_A_SHARD);
    let briefing = (text, servers.relays.clone());
    let shards = Shards::lead(
        arguments.shards.unwrap_or(needed),
        arguments.coordinator.as_deref(),
        &shard_command(folder, arguments.threads),
        &briefing,
        (Clock::new(), alarm),
    )?;
    let (history, mut conditions) = perform(arguments, shards, briefing, Some(&servers), folder)?;

    eprintln!("checking the history");
    if let Some(path) = &arguments.history {
        serde_json::to_writer(BufWriter::new(File::create(path)?), &history)?;
    }
    conditions.workload = path
        .file_stem()
        .unwrap_or_default()
        .to_string_lossy()
        .into();
    conditions.relays = servers.relays.urls.clone();
    conditions.events = settings.events.iter().map(Event::described).collect();
    conditions.targets = settings.targets;
    let findings = check::check(&history);
    let report = Report::new(&history, &findings, conditions)?;
    if let Some(folder) = &arguments.out {
        report.write(folder)?;
    }
    println!(
        "{}",
        if arguments.json {
            serde_json::to_string(&report)?
        } else {
            report.to_text()?
        }
    );
    Ok(if findings.count() == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
