//! Times the change feed into a real PostgreSQL, and compares every row afterwards.

mod office;
mod target;

use std::{
    path::Path,
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};
use circlestore::{Device, FeedQuery, Options};

use self::{office::Office, target::Target};
use crate::{latency::Latency, relay_process::RelayProcess};

const CHANGES_A_WRITE: u64 = 10;
/// Larkspur's.
const PEAK_WRITES_A_SECOND: u32 = 400;
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Arguments {
    /// A PostgreSQL without TLS. The run makes a schema there, and drops it again
    #[arg(long, value_name = "URL")]
    postgres: url::Url,
    #[arg(long, default_value_t = 8_000, value_parser = clap::value_parser!(u64).range(1..))]
    circles: u64,
    /// The rows that the store starts with
    #[arg(long, default_value_t = 200_000)]
    rows: u64,
    /// The changes that the copy then has to catch up with
    #[arg(long, default_value_t = 100_000)]
    changes: u64,
    /// How long it then follows the peak
    #[arg(long, default_value_t = 10)]
    seconds: u32,
}

/// Dropping it kills the process.
struct Running(Child);

pub fn run(arguments: &Arguments) -> Result<()> {
    let (folder, target) = (tempfile::tempdir()?, Target::create(&arguments.postgres)?);
    let relay = RelayProcess::start(&folder.path().join("relay"), &[])?;
    let began = Instant::now();
    let mut office = Office::found(&folder.path().join("office"), &relay.url)?;
    let [copied, plain, listed] = ["copied", "plain", "listed"].map(|it| folder.path().join(it));
    let open = |folder| Device::open(folder, Options::default());
    // A device that came later would cost each circle a new key.
    office.link(&copied)?;
    office.add_circles(arguments.circles)?;
    let rows = office.fill(arguments.rows)?;
    open(&copied)?.sync(None)?;
    eprintln!("the rows are synced after {:.0?}", began.elapsed());
    // None of them writes, and only one is online at a time.
    for folder in [&plain, &listed] {
        finish(Command::new("cp").arg("-R").args([&copied, folder]))?;
    }
    let (copied_device, plain_device, listed_device) =
        (&open(&copied)?, &open(&plain)?, &open(&listed)?);
    let copy_once = || finish(feed(&copied).args(["--postgres", &target.url, "--once"]));
    report("first copy, rows", rows, copy_once)?;
    report("first read in Rust, rows", rows, || {
        read_all(listed_device, rows)
    })?;

    let changes = office.work(arguments.changes / CHANGES_A_WRITE, CHANGES_A_WRITE)?;
    report("sync with no consumer, changes", changes, || {
        Ok(plain_device.sync(None)?)
    })?;
    report("sync with a consumer, changes", changes, || {
        Ok(listed_device.sync(None)?)
    })?;
    report("feed --json, changes", changes, || {
        finish(feed(&listed).arg("--json"))
    })?;
    report("read in Rust, changes", changes, || {
        read_all(listed_device, changes)
    })?;
    report("sync and copy, changes", changes, copy_once)?;

    let _following = Running(feed(&copied).args(["--postgres", &target.url]).spawn()?);
    follow(&mut office, &target, 1)?;
    let lag = follow(
        &mut office,
        &target,
        PEAK_WRITES_A_SECOND * arguments.seconds,
    )?;
    let [p50, p99, most] = [0.5, 0.99, 1.0].map(|it| lag.quantile_ms(it));
    println!("from a commit to PostgreSQL: p50 {p50:.0} ms, p99 {p99:.0} ms, at most {most:.0} ms");
    println!(
        "{} rows are equal, in {} circles",
        target.compare(copied_device)?,
        arguments.circles
    );
    Ok(())
}

/// The program beside this one.
fn feed(folder: &Path) -> Command {
    let lab = std::env::current_exe().unwrap_or_default();
    let mut command = Command::new(lab.with_file_name("circlestore"));
    command
        .arg("-C")
        .arg(folder)
        .args(["feed", "lab"])
        .stdout(Stdio::null());
    command
}

fn finish(command: &mut Command) -> Result<()> {
    ensure!(command.status()?.success(), "{command:?} failed");
    Ok(())
}

fn report(what: &str, count: u64, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let began = Instant::now();
    work()?;
    let seconds = began.elapsed().as_secs_f64();
    println!(
        "{what}: {count} in {seconds:.2} s, {:.0} a second",
        count as f64 / seconds
    );
    Ok(())
}

fn read_all(device: &Device, expected: u64) -> Result<()> {
    let mut changes = 0;
    loop {
        let batches = device.feed("lab", FeedQuery::default())?.batches;
        changes += batches
            .iter()
            .map(|it| it.changes.len() as u64)
            .sum::<u64>();
        let Some(last) = batches.last() else { break };
        device.ack_feed("lab", last.cursor)?;
    }
    ensure!(
        changes == expected,
        "the feed has {changes} changes, not {expected}"
    );
    Ok(())
}

/// Writes at the peak's pace. Each write's lag counts from when it was due.
fn follow(office: &mut Office, target: &Target, writes: u32) -> Result<Latency> {
    let (made, awaited) = mpsc::channel::<(i64, Instant)>();
    thread::scope(|scope| {
        let watching = scope.spawn(|| {
            let (mut lag, mut latest) = (Latency::default(), 0);
            for (tick, due) in awaited {
                while latest < tick {
                    ensure!(due.elapsed() < PATIENCE, "a write never reached PostgreSQL");
                    thread::sleep(Duration::from_millis(1));
                    latest = target.tick()?;
                }
                lag.record(due.elapsed());
            }
            Ok(lag)
        });
        let began = Instant::now();
        for write in 0..writes {
            let due = began + Duration::from_secs(1) * write / PEAK_WRITES_A_SECOND;
            thread::sleep(due.saturating_duration_since(Instant::now()));
            match write % 4 {
                0 => made.send((office.tick()?, due))?,
                _ => drop(office.write(2)?),
            }
        }
        made.send((office.tick()?, Instant::now()))?;
        drop(made);
        watching
            .join()
            .map_err(|_| anyhow!("the watcher panicked"))?
    })
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
