//! One process of a shard. Each of its stores goes through the fleet's stages on a thread of its own,
//! which mostly sleeps: the devices of all the stores share a few other threads.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::{Arc, Barrier, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{STARTING, layout::Share, tally::Tally, turns::Turns, workload::Workload};
use crate::{
    fleet::{
        self,
        founding::Founded,
        generator::Generator,
        light::LightThreads,
        shards::{Alarm, Shards},
        socket::Relays,
        stages::{Run, Venue},
        world::World,
    },
    history::Micros,
};

/// After the load, no store starts to settle for this long. It would hold up the last writes of the
/// others, on any machine, which are still being timed.
const QUIET: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long)]
    scratch: PathBuf,
    #[arg(long)]
    shard: u32,
    #[arg(long)]
    coordinator: String,
}

/// What a shard tells its processes.
#[derive(Serialize, Deserialize)]
pub struct Briefing {
    pub workload: String,
    pub relays: Relays,
    pub token: Option<String>,
    pub keep: Option<PathBuf>,
    pub found_only: bool,
    /// The stores of each, from process 1 on.
    pub processes: Vec<Vec<Share>>,
}

/// What the threads of a process's stores share.
struct Process<'a> {
    briefing: &'a Briefing,
    workload: Workload,
    generator: Generator,
    folder: &'a Path,
    alarm: Alarm,
    turns: Turns,
    /// The stores and the process's own thread meet here, between the stages.
    meeting: Barrier,
    began: OnceLock<Micros>,
    tally: Mutex<Tally>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let scratch = arguments.scratch.clone();
    fleet::under_alarm(&scratch, move |folder, alarm| {
        let (index, coordinator) = (arguments.shard, &arguments.coordinator);
        let (mut shard, briefing): (_, Briefing) =
            Shards::follow(index, coordinator, STARTING, alarm.clone())?;
        shard.set_clocks()?;
        let (shares, clock) = (&briefing.processes[index as usize - 1], shard.clock);
        let workload = Workload::parse(&briefing.workload)?;
        let threads = LightThreads::new(clock, None);
        let process = Process {
            briefing: &briefing,
            generator: Generator::new(briefing.relays.clone(), clock, threads)?,
            folder,
            alarm,
            turns: Turns::new(workload.division.at_once),
            meeting: Barrier::new(shares.len() + 1),
            began: OnceLock::new(),
            tally: Mutex::default(),
            workload,
        };
        std::thread::scope(|scope| {
            for share in shares {
                scope.spawn(|| process.or_alarm(|| process.run_store(share)));
            }
            process.or_alarm(|| process.keep_step(&mut shard));
        });
        if !briefing.found_only {
            let mut tally = process.tally.into_inner();
            (tally.thread_delays).absorb(&process.generator.threads.delays());
            shard.gather(Some((tally, clock.now())))?;
        }
        shard.part()?;
        Ok(ExitCode::SUCCESS)
    })
}

impl Process<'_> {
    /// The other threads would wait for ever to meet one that has failed.
    fn or_alarm(&self, work: impl FnOnce() -> Result<()>) {
        let result = catch_unwind(AssertUnwindSafe(work));
        if let Err(error) = result.unwrap_or_else(|_| Err(anyhow!("a store's thread panicked"))) {
            (self.alarm)(error);
        }
    }

    /// Holds the stores at the end of each stage until the shard's other processes are there too.
    fn keep_step(&self, shard: &mut Shards) -> Result<()> {
        self.meeting.wait();
        shard.meet()?;
        if self.briefing.found_only {
            return Ok(());
        }
        // The stores may connect now, and then they all have.
        self.meeting.wait();
        self.meeting.wait();
        shard.gather(())?;
        let began = shard.share(None)?;
        self.began.get_or_init(|| began);
        Ok(())
    }

    fn run_store(&self, share: &Share) -> Result<()> {
        (self.go_through_stages(share)).with_context(|| format!("store {}", share.rank))
    }

    fn go_through_stages(&self, share: &Share) -> Result<()> {
        let (generator, briefing, rank) = (&self.generator, self.briefing, share.rank);
        let turn = self.turns.take(None);
        let text = self.workload.of_store(rank)?;
        let world = &Arc::new(World::new(&text, generator, rank == 1)?);
        let folder = &self.folder.join(format!("store-{rank}"));
        std::fs::create_dir(folder)?;
        let kept = (briefing.keep.as_ref()).map(|it| it.join(format!("store-{rank}")));
        let founding = Founded::new(world, briefing.token.clone(), folder, kept.as_deref());
        // Other machines may come for their part of the store before it is founded.
        let shards = (!briefing.found_only).then(|| self.shards_for(share, text, folder));
        let founded = generator.runtime.block_on(founding)?;
        drop(turn);
        self.meeting.wait();
        let Some(shards) = shards.transpose()? else {
            return Ok(());
        };

        self.meeting.wait();
        let turn = self.turns.take(None);
        let venue = Venue {
            generator,
            world,
            folder,
            patience: STARTING,
            overtime: 0.0,
        };
        let (mut run, site) = Run::prepare(venue, shards, Some(founded))?;
        let crew = run.connect(site)?;
        drop(turn);
        self.meeting.wait();

        let began = *self.began.wait();
        run.agree_on_start(Some(|| began))?;
        match share.processes {
            1 => run.load(&crew)?,
            _ => run.load_and_measure(&crew)?,
        }
        std::thread::sleep(QUIET);

        // Every app is opened in the end, so the stores take turns. If the relays have collapsed, each
        // turn lasts as long as it may, and the stores that are left stop waiting for one.
        let patience = Duration::from_secs_f64(world.settings.load.settle_seconds);
        let _turn = self.turns.take(Some(Instant::now() + patience));
        let place = (rank, self.workload.sizes.len());
        let tally = match run.finish(crew).and_then(|()| run.read_back()) {
            Ok(()) => Tally::of_store(place, &run.history, &run.conditions),
            Err(error) => Tally::of_unchecked_store(rank, &error),
        };
        self.tally.lock().absorb(tally);
        Ok(())
    }

    fn shards_for(&self, share: &Share, workload: String, folder: &Path) -> Result<Shards> {
        let clock = self.generator.clock;
        if share.processes == 1 {
            return Ok(Shards::alone(clock));
        }
        let briefing: fleet::Briefing = (workload, self.briefing.relays.clone());
        Shards::lead(
            share.processes,
            share.coordinator.as_deref(),
            &fleet::shard_command(folder, None),
            &briefing,
            (clock, self.alarm.clone()),
        )
    }
}
