//! Measures Circlestore from outside, with real processes, sockets and disks.
//!
//! - [`mod@bench`] times the main job on a few devices, beside plain SQLite.
//! - [`fleet`] runs thousands of devices and records a [`history`], which [`check`] tests against
//!   the five promises and [`report`] turns into figures.
//! - [`stores`] runs thousands of such fleets, each with a store of its own, on the same relays.
//! - [`phone`] measures what one phone pays to be current, over a mobile link.
//! - [`model`] works out with plain SQLite which rows and verdicts that history must lead to.
//! - [`data`] draws the rows and writes of a [`workload`] file from its seed.
//! - [`control`] sends a fleet's traffic without the product, to measure the machines alone.

mod bench;
mod check;
mod contents;
mod control;
mod data;
mod feed;
mod fleet;
mod history;
mod latency;
mod link;
mod model;
mod moving_in;
mod phone;
mod relay_process;
mod report;
mod resume;
mod stores;
mod usage;
mod workload;

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use clap::Parser;

/// Benchmarks and load tests for Circlestore
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Times the main job beside plain SQLite, and checks every answer
    Bench(bench::Arguments),
    /// Runs a fleet of devices under a workload, and checks the five promises
    Run(fleet::Arguments),
    /// Runs a fleet in each of many stores of uneven size, and checks the five promises in each
    Stores(stores::Arguments),
    /// Some of those stores
    #[command(hide = true)]
    StoresProcess(stores::process::Arguments),
    /// Measures the servers on this machine while other machines run `stores`
    Meter(stores::meter::Arguments),
    /// Makes one report from the files that `stores` and `meter` wrote on several machines
    Merge(stores::report::Arguments),
    /// Measures what a phone pays to be current, over a mobile link
    Phone(phone::Arguments),
    /// The app on that phone
    #[command(hide = true)]
    PhoneApp { order: PathBuf },
    /// Compares SQLite's own files with page files, over a phone's day
    Storage(phone::storage::Arguments),
    /// One step of one of those phones
    #[command(hide = true)]
    StorageApp { order: PathBuf },
    /// Times the import of an existing database beside plain SQLite's copy of it
    Import(moving_in::import::Arguments),
    /// One of those imports
    #[command(hide = true)]
    ImportOnce(moving_in::import::ImportOrder),
    /// Times the change feed into a PostgreSQL, and compares every row
    Feed(feed::Arguments),
    /// Times how soon a store takes writes again, after its relay has lost a day
    Resume(resume::Arguments),
    /// Some of that store's devices
    #[command(hide = true)]
    ResumeCrew { folder: PathBuf },
    /// Compares the size of a synced folder with that of plain SQLite's file
    Sizes(moving_in::sizes::Arguments),
    /// Sends a fleet's traffic between machines with nothing of Circlestore in it
    #[command(subcommand)]
    Control(control::Arguments),
    /// The relay that a run starts for itself
    #[command(hide = true)]
    Relay(Box<relay_process::Arguments>),
    /// One timed catch-up of the benchmark, in a process whose memory is its own
    #[command(hide = true)]
    Replay {
        database: PathBuf,
        #[arg(long)]
        plain: Option<PathBuf>,
        #[arg(long)]
        encrypt: bool,
    },
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Bench(arguments) => bench::run(&arguments)?,
        Command::Control(arguments) => return control::run(&arguments),
        Command::Run(arguments) => return fleet::run(arguments),
        Command::Stores(arguments) => return stores::run(arguments),
        Command::StoresProcess(arguments) => return stores::process::run(arguments),
        Command::Meter(arguments) => stores::meter::run(&arguments)?,
        Command::Merge(arguments) => return stores::report::merge(&arguments),
        Command::Relay(arguments) => relay_process::serve(*arguments)?,
        Command::Phone(arguments) => phone::run(&arguments)?,
        Command::PhoneApp { order } => phone::app::run(&order)?,
        Command::Storage(arguments) => phone::storage::run(&arguments)?,
        Command::StorageApp { order } => phone::storage::app::run(&order)?,
        Command::Import(arguments) => moving_in::import::run(&arguments)?,
        Command::ImportOnce(order) => moving_in::import::once(&order)?,
        Command::Feed(arguments) => feed::run(&arguments)?,
        Command::Resume(arguments) => resume::run(&arguments)?,
        Command::ResumeCrew { folder } => resume::crew::serve(&folder)?,
        Command::Sizes(arguments) => moving_in::sizes::run(&arguments)?,
        Command::Replay {
            database,
            plain,
            encrypt,
        } => bench::catch_up::child(&database, plain.as_deref(), encrypt)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    run(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
