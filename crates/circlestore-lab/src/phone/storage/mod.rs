//! The same day on the same phone, on each kind of storage: what it writes, and how fast it reads.
//!
//! Several of a nurse's phones run the real library side by side, on loopback. They differ only in
//! their [`Storage`]. Every step is a process of its own, as a phone's syncs are. All the day's writes
//! are made, since a page file's reads get slower as its log grows.

pub mod app;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use circlestore::{Code, Device, Options};
use clap::ValueEnum;
use tokio::runtime::Runtime;

use self::app::{Storage, StorageApp, StorageJob, StorageOutcome};
use super::{
    PATIENCE,
    authors::{Authors, Stamps},
    plan::{KEEPER, NURSE, Plan},
    store,
};
use crate::{
    fleet::{
        founder::Founder,
        socket::{Dialer, Relays},
    },
    latency::Latency,
    relay_process::RelayProcess,
    workload,
};

/// A day is 96 quarters of an hour. The phone syncs after 88 of them, and is on screen for 8.
const QUARTERS: u32 = 96;
const SYNCS_A_DAY: f64 = 88.0;
const SECONDS_ON_SCREEN: f64 = 2.0 * 3600.0;
/// The keeper sees the log in steps of so many writes, and can publish a checkpoint after each.
const STEP: usize = 1_000;
/// The phones take turns so many times at what is timed, so that the machine's load falls on all.
const ROUNDS: usize = 3;
const COMMITS_A_ROUND: usize = 200;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// It must have Larkspur's tables
    #[arg(default_value = "workloads/peak.toml")]
    workload: PathBuf,
    #[command(flatten)]
    overrides: workload::Overrides,
    /// Compares only these
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    storage: Vec<Storage>,
    /// Where to keep the folders; it should be on a real disk
    #[arg(long, value_name = "DIR", default_value = ".")]
    scratch: PathBuf,
}

struct Comparison<'a> {
    plan: &'a Plan,
    runtime: Runtime,
    founder: Founder<'a>,
    authors: Authors<'a>,
    keeper: Device,
    phones: Vec<(Storage, PathBuf)>,
    writes_made: u64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let workload = workload::resolve(&arguments.workload, &arguments.overrides)?;
    let plan = Plan::new(&workload)?;
    let scratch = tempfile::Builder::new()
        .prefix(".lab-")
        .tempdir_in(&arguments.scratch)?;
    let relay = RelayProcess::start(&scratch.path().join("relay"), &store::relay_flags(&plan))?;
    let dialer = Dialer::new(&Relays {
        urls: vec![relay.url.clone()],
        authority: None,
    })?;
    let runtime = store::runtime()?;
    eprintln!("building the store");
    let mut founder = runtime.block_on(async {
        let mut founder = Founder::found(&plan.population, &dialer, plan.data.ddl(), None).await?;
        founder.enrol_light_devices().await?;
        founder.create_circles().await?;
        founder.insert_first_rows(&plan.data).await?;
        anyhow::Ok(founder)
    })?;
    let mut code_for = |user| {
        anyhow::Ok(Code {
            relays: vec![relay.url.clone()],
            ..runtime.block_on(founder.link_another(user))?
        })
    };
    let (mut phones, mut installs) = (Vec::new(), Vec::new());
    for &storage in Storage::value_variants() {
        if arguments.storage.is_empty() || arguments.storage.contains(&storage) {
            phones.push((storage, scratch.path().join(format!("{storage:?}"))));
            installs.push(StorageJob::Install(code_for(NURSE)?.to_string()));
        }
    }
    // The founder does not follow the roster, so it makes every code before a device adds to that.
    let keeper = install_keeper(&scratch.path().join("keeper"), &code_for(KEEPER)?)?;
    let mut comparison = Comparison {
        plan: &plan,
        runtime,
        founder,
        authors: Authors::new(&plan, &dialer, Stamps::new()),
        keeper,
        phones,
        writes_made: 0,
    };
    println!(
        "{} rows, {} writes a day\n",
        plan.store_rows,
        plan.writes_a_day()
    );
    let names = comparison.phones.iter().map(|it| format!("{:?}", it.0));
    print_row("", names);
    comparison.run(installs)
}

fn install_keeper(folder: &Path, code: &Code) -> Result<Device> {
    let mut options = Options {
        expect: circlestore::ExpectedCode::Any,
        ..Options::default()
    };
    options.checkpoints.keeper = true;
    let keeper = Device::prepare_join(folder, code, options)?;
    keeper.sync(PATIENCE)?;
    Ok(keeper)
}

impl Comparison<'_> {
    fn run(&mut self, installs: Vec<StorageJob>) -> Result<()> {
        let installs = self.start_all(installs.into_iter())?;
        report_costs("install", &finish_all(installs)?, 1.0);
        report(
            "merge after it: MB written",
            written(&self.all(StorageJob::Merge)?),
        );
        self.report_sizes("in the morning")?;

        let (on_screen, seconds) = self.stay_on_screen()?;
        let screen_scale = SECONDS_ON_SCREEN / seconds;
        report_costs("2 hours on screen, scaled", &on_screen, screen_scale);
        let mut syncs = vec![StorageOutcome::default(); self.phones.len()];
        for quarter in 1..=QUARTERS {
            eprint!("quarter {quarter}\r");
            self.write(self.plan.writes_in(15))?;
            for (total, sync) in syncs.iter_mut().zip(self.all(StorageJob::Sync)?) {
                total.used.written_mb += sync.used.written_mb;
                total.used.cpu_seconds += sync.used.cpu_seconds;
                total.used.peak_mb = total.used.peak_mb.max(sync.used.peak_mb);
            }
        }
        let sync_scale = SYNCS_A_DAY / f64::from(QUARTERS);
        report_costs("88 syncs", &syncs, sync_scale);
        self.report_sizes("in the evening")?;
        self.report_reads("before the merge")?;
        let merges = self.all(StorageJob::Merge)?;
        report_costs("merge", &merges, 1.0);
        let parts = written(&on_screen).zip(written(&syncs));
        let days = (parts.zip(written(&merges)))
            .map(|((screen, syncs), merge)| screen * screen_scale + syncs * sync_scale + merge);
        report("A DAY: MB written", days);
        let writes = self.plan.others_writes(0..self.plan.writes_a_day());
        let (_, bytes) = self
            .plan
            .read_by_nurse(&writes, &self.founder.directory().circles);
        report(
            "its floor: MB of the day's changes",
            vec![bytes as f64 / 1e6; self.phones.len()],
        );
        self.report_reads("after the merge")?;

        self.write(self.plan.writes_in(store::HOURS_BEHIND))?;
        report_costs("11 hours behind", &self.all(StorageJob::Sync)?, 1.0);
        self.compare_rows()?;
        self.report_commits()
    }

    fn write(&mut self, count: u64) -> Result<()> {
        let serials = self.writes_made..self.writes_made + count;
        self.writes_made += count;
        let _following = self.keeper.follow();
        for step in self.plan.others_writes(serials).chunks(STEP) {
            self.runtime
                .block_on(self.authors.read_roster_changes(&mut self.founder))?;
            let write = self.authors.write(&mut self.founder, step);
            self.runtime.block_on(write)?;
            self.keeper.sync(PATIENCE)?;
        }
        Ok(())
    }

    /// Makes writes one by one, at the day's pace. Returns the seconds that they stand for too.
    fn stay_on_screen(&mut self) -> Result<(Vec<StorageOutcome>, f64)> {
        let rate = self.plan.writes_a_day() as f64 / 86_400.0;
        let count = (self.plan.settings.phone.day_seconds_on_screen * rate).ceil() as u64;
        let serials = self.writes_made..self.writes_made + count;
        self.writes_made += count;
        let mut apps = self.start_all(std::iter::repeat(StorageJob::StayOnScreen))?;
        apps.iter_mut()
            .try_for_each(StorageApp::wait_until_current)?;
        // The phones have opened new epochs since they were installed.
        let reading = self.authors.read_roster_changes(&mut self.founder);
        self.runtime.block_on(reading)?;
        for occasion in self.plan.others_writes(serials) {
            let began = Instant::now();
            self.runtime
                .block_on(self.authors.write(&mut self.founder, &[occasion]))?;
            std::thread::sleep(Duration::from_secs_f64(1.0 / rate).saturating_sub(began.elapsed()));
        }
        Ok((finish_all(apps)?, count as f64 / rate))
    }

    fn report_sizes(&self, when: &str) -> Result<()> {
        let mut sizes = Vec::new();
        for (_, folder) in &self.phones {
            let files = std::fs::read_dir(folder)?.map(|file| Ok(file?.metadata()?.len()));
            sizes.push(files.sum::<Result<u64>>()? as f64 / 1e6);
        }
        report(&format!("folder {when}: MB"), sizes);
        Ok(())
    }

    /// Each figure is the best of the rounds, since load only ever adds to one.
    fn report_reads(&self, when: &str) -> Result<()> {
        let mut best: BTreeMap<String, Vec<f64>> = BTreeMap::new();
        for _ in 0..ROUNDS {
            for (column, (storage, folder)) in self.phones.iter().enumerate() {
                for (name, value) in StorageApp::start(*storage, folder, StorageJob::Read)?
                    .finish()?
                    .figures
                {
                    let row = best.entry(name);
                    let row = row.or_insert(vec![f64::INFINITY; self.phones.len()]);
                    row[column] = row[column].min(value);
                }
            }
        }
        for (name, values) in best {
            report(&format!("{when}: {name}"), values);
        }
        Ok(())
    }

    /// The phones are offline, so their writes reach nobody.
    fn report_commits(&mut self) -> Result<()> {
        let (data, circles) = (&self.plan.data, self.founder.directory().circles.clone());
        let mut times = vec![Latency::default(); self.phones.len()];
        let mut occasions = self.plan.own_writes();
        for _ in 0..ROUNDS {
            let writes = occasions.by_ref().take(COMMITS_A_ROUND);
            let job = StorageJob::Commit {
                ddl: data.ddl().into(),
                circles: circles.clone(),
                writes: writes.map(|occasion| data.write(occasion)).collect(),
            };
            for ((storage, folder), times) in self.phones.iter().zip(&mut times) {
                let outcome = StorageApp::start(*storage, folder, job.clone())?.finish()?;
                outcome.commits.iter().for_each(|time| times.record(*time));
            }
        }
        for (name, share) in [("median", 0.5), ("p99", 0.99)] {
            let values = times.iter().map(|times| times.quantile_ms(share));
            report(&format!("local commit: {name} ms"), values);
        }
        Ok(())
    }

    fn compare_rows(&self) -> Result<()> {
        let expected = crate::contents::read(&self.keeper, &self.plan.data.schema, |_, _, _| {})?;
        for outcome in self.all(StorageJob::HashRows(self.plan.data.ddl().into()))? {
            // The keeper is in all of the nurse's circles.
            let is_same = |(audience, rows)| expected.get(audience) == Some(rows);
            ensure!(
                outcome.contents.contains_key("store") && outcome.contents.iter().all(is_same),
                "a phone's rows differ from the keeper's"
            );
        }
        Ok(())
    }

    fn start_all(&self, jobs: impl Iterator<Item = StorageJob>) -> Result<Vec<StorageApp>> {
        let start =
            |((storage, folder), job): (&(_, PathBuf), _)| StorageApp::start(*storage, folder, job);
        self.phones.iter().zip(jobs).map(start).collect()
    }

    fn all(&self, job: StorageJob) -> Result<Vec<StorageOutcome>> {
        finish_all(self.start_all(std::iter::repeat(job))?)
    }
}

fn finish_all(apps: Vec<StorageApp>) -> Result<Vec<StorageOutcome>> {
    apps.into_iter().map(StorageApp::finish).collect()
}

fn written(outcomes: &[StorageOutcome]) -> impl Iterator<Item = f64> {
    outcomes.iter().map(|outcome| outcome.used.written_mb)
}

fn report_costs(name: &str, outcomes: &[StorageOutcome], scale: f64) {
    let used = || outcomes.iter().map(|outcome| outcome.used);
    report(
        &format!("{name}: MB written"),
        used().map(|it| it.written_mb * scale),
    );
    report(
        &format!("{name}: processor s"),
        used().map(|it| it.cpu_seconds * scale),
    );
    report(&format!("{name}: peak MB"), used().map(|it| it.peak_mb));
}

fn report(name: &str, values: impl IntoIterator<Item = f64>) {
    print_row(name, values.into_iter().map(|it| format!("{it:.2}")));
}

fn print_row(name: &str, cells: impl Iterator<Item = String>) {
    let cells: String = cells.map(|cell| format!("{cell:>13}")).collect();
    println!("{name:<58}{cells}");
}
