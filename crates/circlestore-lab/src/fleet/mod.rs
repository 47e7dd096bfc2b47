//! A fleet of devices under a workload, in one process or many.
//!
//! The [`founder`] builds the store. Each shard then runs a [`crew`] of [`full`] and [`light`]
//! devices by the [`schedule`], and shard 0 merges what they recorded into one history, which is
//! checked and reported.

mod crew;
pub mod founder;
mod full;
mod glimpse;
mod install;
mod keeper;
mod light;
pub mod population;
pub mod schedule;
pub mod sealing;
mod sending;
mod servers;
pub mod settings;
mod shards;
pub mod site;
pub mod socket;
mod stages;
mod world;

use std::{
    fs::File,
    io::BufWriter,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};

use self::{
    servers::Servers,
    settings::Settings,
    shards::{Alarm, Shards},
    stages::Run,
};
use crate::{check, report::Report, workload};

/// A process may hold 20,000 files on many machines, and a full device takes about ten.
const FILES_A_SHARD: u32 = 12_000;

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

    /// Uses these relays, and starts none
    #[arg(
        long,
        value_name = "URL,...",
        value_delimiter = ',',
        help_heading = "Relays"
    )]
    relay: Vec<String>,
    /// A PEM file of certificates to trust
    #[arg(long, value_name = "FILE", help_heading = "Relays")]
    ca: Option<PathBuf>,
    /// The relays' token for creating stores
    #[arg(long, value_name = "FILE", help_heading = "Relays")]
    token_file: Option<PathBuf>,
    /// The relays' processes, if they are on this machine, to measure their processor time and
    /// memory
    #[arg(
        long,
        value_name = "PID,...",
        value_delimiter = ',',
        help_heading = "Relays"
    )]
    relay_pid: Vec<u32>,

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
    threads: Option<std::num::NonZeroUsize>,
}

impl Arguments {
    fn patience(&self) -> Duration {
        Duration::from_secs(self.wait)
    }

    fn token(&self) -> Result<Option<String>> {
        let read = |path| std::fs::read_to_string(path).map(|token| token.trim().to_owned());
        self.token_file
            .as_ref()
            .map(read)
            .transpose()
            .context("cannot read the token")
    }
}

/// Fails, after printing the report, if a promise was broken. A missed target does not fail it.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let folder = tempfile::Builder::new()
        .prefix(".lab-")
        .tempdir_in(&arguments.scratch)?;
    // The run has a thread of its own, so that a lost shard can end it in the middle of any step.
    let ((tell, ending), path) = (mpsc::channel(), folder.path().to_owned());
    let sound = tell.clone();
    let alarm: Alarm = Arc::new(move |error| drop(sound.send(Err(error))));
    std::thread::spawn(move || {
        let result = catch_unwind(AssertUnwindSafe(|| run_shard(&arguments, &path, alarm)));
        tell.send(result.unwrap_or_else(|_| Err(anyhow!("the run panicked"))))
    });
    ending.recv()?
}

fn run_shard(arguments: &Arguments, folder: &Path, alarm: Alarm) -> Result<ExitCode> {
    if let (Some(index @ 1..), Some(coordinator)) = (arguments.shard, &arguments.coordinator) {
        let (shards, briefing) = Shards::follow(index, coordinator, arguments.patience(), alarm)?;
        Run::new(arguments, shards, briefing, None, folder)?.perform()?;
        return Ok(ExitCode::SUCCESS);
    }
    let path = arguments
        .workload
        .as_ref()
        .context("shard 0 needs the workload")?;
    let text = workload::resolve(path, &arguments.overrides)?;
    let (settings, _) = Settings::parse(&text)?;
    let servers = Servers::new(arguments, &settings.relay, folder)?;
    let needed = (settings.people.devices + 10 * settings.people.full).div_ceil(FILES_A_SHARD);
    let mut inherited = vec!["--scratch".into(), folder.into()];
    inherited.extend(
        arguments
            .threads
            .iter()
            .map(|threads| format!("--threads={threads}").into()),
    );
    let briefing = (text, servers.relays.clone());
    let shards = Shards::lead(
        arguments.shards.unwrap_or(needed),
        arguments.coordinator.as_deref(),
        &inherited,
        &briefing,
        alarm,
    )?;
    let (history, mut conditions) =
        Run::new(arguments, shards, briefing, Some(&servers), folder)?.perform()?;

    eprintln!("checking the history");
    if let Some(path) = &arguments.history {
        serde_json::to_writer(BufWriter::new(File::create(path)?), &history)?;
    }
    conditions.workload = path
        .file_stem()
        .unwrap_or_default()
        .to_string_lossy()
        .into();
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
