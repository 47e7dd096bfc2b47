//! Runs seeds of the simulation, or replays one.

use std::{io, num::NonZero, process::ExitCode};

use circlestore_sim::Sweep;
use clap::Parser;

/// Circlestore's deterministic simulation
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and counts what happened in them
    Run {
        /// How many
        seeds: u64,
        /// The first
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many processes [default: one for each core]
        #[arg(long)]
        jobs: Option<NonZero<usize>>,
        /// Stops once this many seeds have failed
        #[arg(long, default_value_t = 20)]
        most_failures: usize,
    },
    /// Runs one seed, and prints all that happens
    Replay {
        /// The seed
        seed: u64,
    },
    #[command(hide = true)]
    Work { from: u64, to: u64, step: usize },
}

fn main() -> io::Result<ExitCode> {
    let holds = match Command::parse() {
        Command::Run { seeds, from, jobs, most_failures } => {
            let jobs = jobs.map_or_else(std::thread::available_parallelism, Ok)?.get();
            sweep(&Sweep {
                program: std::env::current_exe()?,
                seeds: from..from + seeds,
                jobs,
                most_failures,
            })?
        }
        Command::Replay { seed } => replay(seed),
        Command::Work { from, to, step } => circlestore_sim::work(from..to, step).map(|()| true)?,
    };
    Ok(if holds { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn sweep(sweep: &Sweep) -> io::Result<bool> {
    let mut done = 0;
    let summary = sweep.run(|report| {
        done += 1;
        match &report.violation {
            Some(violation) => eprintln!("seed {} failed: {:?}", report.seed, violation.promise),
            None if done % 1_000 == 0 => eprintln!("{done} seeds"),
            None => {}
        }
    })?;
    println!("{summary}");
    Ok(summary.failures.is_empty())
}

fn replay(seed: u64) -> bool {
    let (report, trace) = circlestore_sim::replay(seed);
    println!("{}", trace.join("\n"));
    match &report.violation {
        Some(violation) => println!("seed {seed}: {violation}"),
        None => println!("seed {seed} holds; its fingerprint is {}", report.fingerprint),
    }
    report.violation.is_none()
}
