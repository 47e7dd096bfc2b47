//! Thousands of stores of uneven size on the same relays.
//!
//! A run [founds](founding) the stores, connects their [devices](device), and goes through each
//! [`Phase`]. Every answer is checked against its store's [`ledger`]. At the end each log is read
//! once more from its start.

mod device;
mod founding;
mod ledger;
mod report;
mod servers;
mod settings;

use std::{
    path::PathBuf,
    process::ExitCode,
    sync::{Arc, atomic::Ordering},
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rand::{
    distr::{Distribution, weighted::WeightedIndex},
    seq::IndexedRandom,
};
use rayon::prelude::*;
use tokio::{runtime::Runtime, sync::watch, time::Instant};

use self::{
    device::{Connection, Handle, World},
    founding::{Member, Store},
    ledger::Due,
    report::{Phase, PhaseReport, Report},
    servers::Servers,
    settings::Settings,
};
use crate::{
    fleet::socket::{Dialer, Relays},
    workload,
};

const FOUNDED_AT_ONCE: usize = 32;
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Such as workloads/stores.toml
    workload: PathBuf,
    #[command(flatten)]
    overrides: workload::Overrides,
    /// A file with the line that `./run cluster up` printed; the run kills one of its relays.
    /// Without this it starts an embedded relay
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Where an embedded relay keeps its folder
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
}

/// A store and its running devices.
struct Agency {
    store: Arc<Store>,
    founder: Member,
    devices: Vec<Handle>,
}

struct Run {
    settings: Settings,
    servers: Servers,
    world: Arc<World>,
    /// The largest is first.
    agencies: Vec<Agency>,
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    let text = workload::resolve(&arguments.workload, &arguments.overrides)?;
    let settings: Settings = workload::parse(&text)?;
    settings.check()?;
    let (_, files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, files, files)?;
    let sockets = settings.devices + settings.stores;
    ensure!(
        (sockets as u64) < files,
        "the run needs {sockets} sockets, and a process may open {files} files"
    );

    let runtime = Runtime::new()?;
    let _inside = runtime.enter();
    let servers = Servers::new(arguments.cluster.as_deref(), &arguments.scratch)?;
    let report = Run::found(settings, servers, &runtime)?.measure()?;
    match arguments.json {
        true => println!("{}", serde_json::to_string(&report)?),
        false => println!("{report}"),
    }
    Ok(ExitCode::from(u8::from(!report.has_passed())))
}

impl Run {
    fn found(settings: Settings, servers: Servers, runtime: &Runtime) -> Result<Self> {
        let relays = Relays {
            urls: servers.urls(),
            authority: None,
        };
        let world = Arc::new(World {
            dialer: Dialer::new(&relays)?,
            write_bytes: settings.write_bytes,
            is_on_screen: watch::Sender::new(false),
            lost_connections: 0.into(),
        });
        runtime.block_on(world.dialer.check())?;
        let began = Instant::now();
        let found = |devices: usize| {
            let (store, members) = runtime.block_on(Store::found(&world.dialer, devices))?;
            let (store, _inside) = (Arc::new(store), runtime.enter());
            let start = |member| Handle::start(world.clone(), store.clone(), member, true);
            Ok(Agency {
                founder: members[0].clone(),
                devices: members.into_iter().map(start).collect(),
                store,
            })
        };
        let founders = rayon::ThreadPoolBuilder::new().num_threads(FOUNDED_AT_ONCE);
        let sizes = settings.sizes().into_par_iter().with_max_len(1);
        let agencies: Result<_> = founders.build()?.install(|| sizes.map(found).collect());
        let agencies = agencies.context("a store could not be founded")?;
        eprintln!("founded the stores in {:.1?}", began.elapsed());
        Ok(Self {
            settings,
            servers,
            world,
            agencies,
        })
    }

    fn measure(mut self) -> Result<Report> {
        let mut report = Report::default();
        self.await_all(Connection::Resting)?;
        report.phases.insert(Phase::Idle, self.play(Phase::Idle)?);
        self.world.is_on_screen.send_replace(true);
        self.await_all(Connection::Live)?;
        for phase in [
            Phase::Watching,
            Phase::Steady,
            Phase::Burst,
            Phase::RelayDies,
        ] {
            report.phases.insert(phase, self.play(phase)?);
        }

        self.settle(|| self.agencies.iter().all(|it| it.behind() == 0));
        let reread = |it: &Agency| {
            Handle::start(
                self.world.clone(),
                it.store.clone(),
                it.founder.clone(),
                false,
            )
        };
        let rereaders: Vec<_> = self.agencies.iter().map(reread).collect();
        let pairs = || self.agencies.iter().zip(&rereaders);
        self.settle(|| pairs().all(|(agency, reader)| agency.is_current(reader)));
        for (rank, (agency, rereader)) in (1..).zip(pairs()) {
            self.judge(rank, agency, rereader, &mut report);
        }
        Ok(report)
    }

    fn await_all(&self, wanted: Connection) -> Result<()> {
        let devices = || self.agencies.iter().flat_map(|it| &it.devices);
        let are_all = self.settle(|| devices().all(|it| it.status().connection == wanted));
        ensure!(are_all, "some devices never became {wanted:?}");
        Ok(())
    }

    /// Returns whether it came true in time.
    fn settle(&self, is_settled: impl Fn() -> bool) -> bool {
        let give_up = Instant::now() + Duration::from_secs(self.settings.settle_seconds);
        while !is_settled() {
            if Instant::now() >= give_up {
                return false;
            }
            sleep(LOOK_EVERY);
        }
        true
    }

    /// Has devices write on a schedule that waits for no answer.
    fn play(&mut self, phase: Phase) -> Result<PhaseReport> {
        let settings = &self.settings;
        let (ordinary, bursting) = match phase {
            Phase::Idle | Phase::Watching => (0, 0),
            Phase::Steady | Phase::RelayDies => (settings.writes_a_second, 0),
            Phase::Burst => (settings.writes_a_second, settings.burst.writes_a_second),
        };
        let (rate, stores) = (ordinary + bursting, WeightedIndex::new(settings.shares())?);
        let (began, rng) = (Instant::now(), &mut rand::rng());
        self.world.lost_connections.store(0, Ordering::Relaxed);
        if phase == Phase::RelayDies {
            self.servers.kill_a_relay()?;
        }
        let used_before = self.servers.cpu_seconds();
        for number in 0..u64::from(rate) * settings.phase_seconds {
            let at = began + Duration::from_secs(number) / rate;
            sleep(at - Instant::now());
            let store = match rand::random_ratio(bursting, rate) {
                true => settings.burst.rank - 1,
                false => stores.sample(rng),
            };
            let device = self.agencies[store].devices.choose(rng);
            device.context("no device")?.write(Due { phase, at });
        }
        sleep(began + Duration::from_secs(settings.phase_seconds) - Instant::now());
        let seconds = began.elapsed().as_secs_f64();
        let cores = |(kind, used)| (kind, (used - used_before[kind]) / seconds);
        Ok(PhaseReport {
            cores: self.servers.cpu_seconds().into_iter().map(cores).collect(),
            relays_mb: self.servers.resident_mb_of_relays(),
            lost_connections: self.world.lost_connections.load(Ordering::Relaxed),
            ..PhaseReport::default()
        })
    }

    fn judge(&self, rank: usize, agency: &Agency, rereader: &Handle, report: &mut Report) {
        let (size, behind) = (agency.devices.len(), agency.behind());
        report.stores += 1;
        report.largest_store = report.largest_store.max(size);
        report.current += size - behind;
        report.behind += behind;
        report.not_read_back += usize::from(!agency.is_current(rereader));

        let readers = agency.devices.iter().chain([rereader]);
        let readings: Vec<_> = readers.map(|it| it.status().reading).collect();
        let (id, ledger) = (agency.store.rosters.id(), agency.store.ledger.lock());
        let violations = ledger.violations(&readings).into_iter();
        (report.violations).extend(violations.map(|it| format!("store {id}: {it}")));
        for write in ledger.writes() {
            report.writes += 1;
            if write.due.phase != Phase::Burst || rank != self.settings.burst.rank {
                report.add(write, size - 1, 2 * rank > self.settings.stores);
            }
        }
    }
}

impl Agency {
    fn is_current(&self, device: &Handle) -> bool {
        let status = device.status();
        status.connection == Connection::Live
            && status.unsaved == 0
            && self.store.ledger.lock().is_current(status.reading)
    }

    fn behind(&self) -> usize {
        let is_behind = |device: &&Handle| !self.is_current(device);
        self.devices.iter().filter(is_behind).count()
    }
}
