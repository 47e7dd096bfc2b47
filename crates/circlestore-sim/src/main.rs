//! Runs seeds of the simulation, replays one, or tries the checker on broken versions of the
//! system.

use std::{io, num::NonZero, ops::ControlFlow, process::ExitCode};

use circlestore_sim::{MUTANTS, Report, Sweep};
use clap::{Args, Parser};

/// Circlestore's deterministic simulation
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and counts what happened in them
    Run {
        /// How many
        seeds: u64,
        /// Stops once this many have failed
        #[arg(long, default_value_t = 50)]
        most_failures: usize,
        #[command(flatten)]
        spread: Spread,
    },
    /// Runs one seed, and prints all that happens
    Replay {
        /// The seed
        seed: u64,
    },
    /// Runs only the story of a relay that loses its log, in this process; one seed alone is printed whole
    Restores {
        /// The first seed
        from: u64,
        /// How many
        #[arg(default_value_t = 1)]
        seeds: u64,
    },
    /// Runs only the story in which every row has a token, in this process; one seed alone is printed whole
    Tokens {
        /// The first seed
        from: u64,
        /// How many
        #[arg(default_value_t = 1)]
        seeds: u64,
    },
    /// Drops one rule at a time from a copy of the source, and finds a seed that shows what breaks
    Mutants {
        /// Which of them [default: all]
        #[arg(value_parser = MUTANTS.iter().map(|mutant| mutant.name).collect::<Vec<_>>())]
        names: Vec<String>,
        /// The most seeds to try on each
        #[arg(long, default_value_t = 1_000)]
        seeds: u64,
        #[command(flatten)]
        spread: Spread,
    },
    #[command(hide = true)]
    Work,
}

#[derive(Args)]
struct Spread {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many processes [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
}

impl Spread {
    fn sweep(&self, seeds: u64) -> io::Result<Sweep> {
        let jobs = self
            .jobs
            .map_or_else(std::thread::available_parallelism, Ok)?
            .get();
        Ok(Sweep {
            program: std::env::current_exe()?,
            seeds: self.from..self.from.saturating_add(seeds),
            jobs,
        })
    }
}

fn main() -> io::Result<ExitCode> {
    let holds = match Command::parse() {
        Command::Run {
            seeds,
            most_failures,
            spread,
        } => run(&spread.sweep(seeds)?, most_failures)?,
        Command::Replay { seed } => replay(seed),
        Command::Restores { from, seeds } => alone(circlestore_sim::run_restores, from, seeds),
        Command::Tokens { from, seeds } => alone(circlestore_sim::run_tokens, from, seeds),
        Command::Mutants {
            names,
            seeds,
            spread,
        } => hunt(&names, &spread.sweep(seeds)?)?,
        Command::Work => circlestore_sim::work().map(|()| true)?,
    };
    Ok(if holds {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn run(sweep: &Sweep, most_failures: usize) -> io::Result<bool> {
    let (mut done, mut failed) = (0, 0);
    let summary = sweep.run(
        |Report {
             seed, violation, ..
         }| {
            (done, failed) = (done + 1, failed + usize::from(violation.is_some()));
            match violation {
                Some(violation) => eprintln!("failed: seed {seed}: {violation}"),
                None if done % 1_000 == 0 => eprintln!("{done} so far"),
                None => {}
            }
            if failed < most_failures {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        },
    )?;
    println!("{summary}");
    Ok(summary.failures.is_empty())
}

fn replay(seed: u64) -> bool {
    let (report, trace) = circlestore_sim::replay(seed);
    println!("{}", trace.join("\n"));
    match &report.violation {
        Some(violation) => println!("seed {seed}: {violation}"),
        None => println!(
            "seed {seed} holds; its fingerprint is {}",
            report.fingerprint
        ),
    }
    report.violation.is_none()
}

fn alone(story: fn(u64, bool) -> (Report, Vec<String>), from: u64, seeds: u64) -> bool {
    let mut failed = 0;
    for seed in from..from.saturating_add(seeds) {
        let (report, trace) = story(seed, seeds == 1);
        trace.iter().for_each(|line| println!("{line}"));
        if let Some(violation) = report.violation {
            failed += 1;
            println!("seed {seed}: {violation}");
        }
    }
    println!("{} of {seeds} hold", seeds - failed);
    failed == 0
}

fn hunt(names: &[String], sweep: &Sweep) -> io::Result<bool> {
    let mut all_are_caught = true;
    for mutant in MUTANTS
        .iter()
        .filter(|mutant| names.is_empty() || names.iter().any(|name| name == mutant.name))
    {
        if let Some(Report {
            seed,
            violation: Some(violation),
            ..
        }) = mutant.hunt(sweep.clone())?
        {
            println!("{}: seed {seed}: {violation}", mutant.name);
        } else {
            println!("{}: NOT CAUGHT", mutant.name);
            all_are_caught = false;
        }
    }
    Ok(all_are_caught)
}
