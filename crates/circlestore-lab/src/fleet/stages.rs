//! The stages of a run. Every shard goes through them all, and what only shard 0 does hangs on an
//! `Option`.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use circlestore::Code;
use tokio::runtime::Runtime;

use super::{
    Arguments,
    crew::Crew,
    founder::Founder,
    glimpse,
    install::{Installed, install},
    keeper::Keeper,
    population::Population,
    schedule::{self, Change, Order, Planned, micros},
    sending::SendingRules,
    servers::Servers,
    settings::Settings,
    shards::Shards,
    site::{Directory, Site},
    socket::{Dialer, Relays},
    world::World,
};
use crate::{
    history::{Glimpse, History, Micros},
    report::{Conditions, ShardUsage},
    usage,
};

/// Time for every shard to hear when the load begins.
const LEAD_IN: Micros = 500_000;
const SAMPLE_GAP: Micros = 1_000_000;
/// Connecting has failed once no further device has connected for this long.
const CONNECTING: Duration = Duration::from_secs(60);
const DEVICES_A_THREAD: usize = 1_500;
/// Those that return together make their handshakes and open their keys all at once.
const RETURNING_A_THREAD: usize = 100;
const WRITES_A_THREAD: usize = 3_000;

/// What each device has sent and received.
type BytesByDevice = HashMap<u32, [u64; 2]>;

pub struct Run<'a> {
    arguments: &'a Arguments,
    folder: &'a Path,
    shards: Shards,
    servers: Option<&'a Servers>,
    relays: Relays,
    world: Arc<World>,
    runtime: Runtime,
    conditions: Conditions,
}

impl<'a> Run<'a> {
    pub fn new(
        arguments: &'a Arguments,
        shards: Shards,
        (text, relays): (String, Relays),
        servers: Option<&'a Servers>,
        folder: &'a Path,
    ) -> Result<Self> {
        let (settings, data) = Settings::parse(&text)?;
        let (population, dialer) = (Population::new(&settings), Dialer::new(&relays)?);
        let events = settings
            .events
            .iter()
            .map(|event| (event.at, event.happening.to_string()))
            .collect();
        let conditions = Conditions {
            relays: relays.urls.clone(),
            events,
            ..Default::default()
        };
        let world = Arc::new(World {
            sending: SendingRules::new(&data)?,
            settings,
            data,
            population,
            dialer,
            clock: shards.clock,
        });
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        Ok(Self {
            arguments,
            folder,
            shards,
            servers,
            relays,
            world,
            runtime,
            conditions,
        })
    }

    /// Only shard 0's result is the whole run's.
    pub fn perform(mut self) -> Result<(History, Conditions)> {
        let world = self.world.clone();
        self.runtime.block_on(world.dialer.check())?;
        let built = self
            .servers
            .map(|_| self.runtime.block_on(self.build(&world)))
            .transpose()?;
        let (mut founder, codes, keeper) = match built {
            Some((founder, codes, keeper)) => (Some(founder), Some(codes), keeper),
            None => (None, None, None),
        };
        let keeper = keeper.map(|code| self.start_keeper(&code)).transpose()?;
        let installed = self.install_full_devices(codes, founder.as_mut())?;
        let site = founder
            .as_mut()
            .map(|it| self.runtime.block_on(self.finish_building(it)))
            .transpose()?;
        keeper.iter().try_for_each(Keeper::catch_up)?;
        let mut site: Site = self.shards.share(site)?;
        let (start, directory) = (
            site.away_at.mark.position.0,
            Arc::new(std::mem::take(&mut site.directory)),
        );
        let (plan, overtime) = schedule::plan(
            &world.settings,
            &world.population,
            self.arguments.overtime.unwrap_or_default(),
        );
        let crew = self.connect(site, &plan, &directory, &installed)?;

        self.await_cue()?;
        self.shards.set_clocks()?;
        let began = self
            .shards
            .share(self.servers.map(|_| world.clock.now() + LEAD_IN))?;
        let ended = began + micros(world.settings.load.seconds);
        let (glimpses, bytes) = self.load(&crew, &plan, &directory, &installed, began, ended)?;
        if self.arguments.overtime.is_some() {
            conduct_until_cue(&crew, &overtime, began)?;
        }
        self.say("the load has ended");
        // The apps that are open finish first. Thousands that open at once would hold up the last
        // writes, which are still being timed.
        let closed = schedule::closed_at_the_end(&plan, |number| {
            world.starts_away(number) || world.starts_in_pocket(number)
        });
        let mut late = BTreeSet::new();
        self.settle(&crew, founder.as_ref(), &mut late, |number| !closed(number))?;
        self.say("opening every app");
        let all_opened = self.shards.share(self.servers.map(|_| world.clock.now()))?;
        crew.open_all(all_opened);
        let end = self.settle(&crew, founder.as_ref(), &mut late, |_| true)?;
        self.conditions.clock_error = self.shards.set_clocks()?;

        drop(keeper);
        self.say("reading every full device's rows");
        let mut history = History {
            began,
            ended,
            all_opened,
            start,
            end,
            members: world.population.members.clone(),
            ..History::default()
        };
        let mut own = History {
            glimpses,
            ..crew.stop()?
        };
        for device in &mut own.devices {
            device.bytes = bytes[&device.number];
        }
        self.shards
            .gather(own)?
            .into_iter()
            .for_each(|it| history.absorb(it));
        self.shards.part()?;
        history.devices.sort_by_key(|device| device.number);
        if let Some(founder) = &mut founder {
            self.await_cue()?;
            self.say("reading the log back");
            history.log = self.runtime.block_on(founder.read_on())?;
            history.was_stopped = founder.was_parted();
            history.model = founder.modelled()?;
        }
        Ok((history, self.conditions))
    }

    fn say(&self, stage: &str) {
        if self.servers.is_some() {
            eprintln!("[{:6.1} s] {stage}", self.world.clock.now() as f64 / 1e6);
        }
    }

    /// Lets whoever breaks the relays keep step with the run.
    fn await_cue(&self) -> Result<()> {
        if self.arguments.paced {
            println!("{}", self.world.clock.now());
            std::io::stdin().read_line(&mut String::new())?;
        }
        Ok(())
    }

    /// Returns the codes for the full devices and for the keeper, too.
    async fn build<'w>(&self, world: &'w World) -> Result<(Founder<'w>, Vec<Code>, Option<Code>)> {
        let token = self.arguments.token()?;
        let mut founder =
            Founder::found(&world.population, &world.dialer, world.data.ddl(), token).await?;
        self.say("enrolling the light devices");
        founder.enrol_light_devices().await?;
        self.say("creating the circles");
        founder.create_circles().await?;
        founder.start_model(&world.data, self.folder)?;
        self.say("inserting the first rows");
        founder.insert_first_rows(&world.data).await?;
        founder
            .write_to_busiest_circle(&world.data, world.settings.past.busiest_circle_writes)
            .await?;
        let keeper = match world.settings.people.keeper {
            true => Some(founder.invite_keeper(&self.relays.urls).await?),
            false => None,
        };
        let codes = founder.invite_full_devices(&self.relays.urls).await?;
        Ok((founder, codes, keeper))
    }

    fn start_keeper(&self, code: &Code) -> Result<Keeper> {
        self.say("the keeper replays the store and publishes it");
        Keeper::start(self.folder, code, self.relays.options(self.folder)?)
    }

    fn install_full_devices(
        &mut self,
        codes: Option<Vec<Code>>,
        founder: Option<&mut Founder>,
    ) -> Result<Installed> {
        self.conditions.build_seconds = self.world.clock.now() as f64 / 1e6;
        self.say("waiting for the other shards");
        self.shards.assemble(self.arguments.patience())?;
        self.shards.set_clocks()?;
        self.say("installing the full devices");
        let codes: Vec<Code> = self.shards.share(codes)?;
        let own = (self.world.population.light..)
            .zip(&codes)
            .filter(|(number, _)| self.shards.has(*number));
        let installed = install(&self.world, &self.relays, own.collect(), self.folder)?;
        let ids: Vec<_> = installed
            .devices
            .iter()
            .map(|(number, device)| (device.id(), *number))
            .collect();
        let ids = self.shards.gather(ids)?.concat();
        self.conditions.install_seconds = self.shards.gather(installed.seconds.clone())?.concat();
        if let Some(founder) = founder {
            ids.into_iter()
                .for_each(|(id, number)| founder.directory().add_device(id, number));
        }
        Ok(installed)
    }

    async fn finish_building(&self, founder: &mut Founder<'_>) -> Result<Site> {
        founder.read_on().await?;
        founder.open_closed_circles().await?;
        let away_at = founder.start_at(founder.read_to());
        self.say("making the writes that absent devices miss");
        founder
            .write_missed(&self.world.data, &self.world.settings)
            .await?;
        founder.site(away_at, founder.start_at(founder.head().await?))
    }

    fn connect(
        &mut self,
        site: Site,
        plan: &[Planned],
        directory: &Arc<Directory>,
        installed: &Installed,
    ) -> Result<Crew> {
        self.say("connecting");
        let (world, head) = (&self.world, site.head.mark.position.0);
        self.conditions.idle = self.servers.and_then(|servers| servers.sample(0));
        let crew = Crew::start(
            world,
            directory,
            site,
            &self.light_groups(plan),
            &installed.devices,
        )?;
        let mut late = usize::MAX;
        while late > 0 {
            let still = crew
                .settle(head, CONNECTING, |number| !world.starts_away(number))?
                .len();
            ensure!(
                still < late,
                "{still} devices did not connect; a process may be out of files"
            );
            late = still;
        }
        self.shards.gather(())?;
        Ok(crew)
    }

    /// Which light devices share a thread. Those with a long catch-up ahead are kept apart, since
    /// on phones of their own they would slow nobody else.
    fn light_groups(&self, plan: &[Planned]) -> Vec<Vec<u32>> {
        let (world, mut joiners) = (&self.world, BTreeSet::<u32>::new());
        for planned in plan
            .iter()
            .filter(|_| world.settings.past.busiest_circle_writes > 0)
        {
            if let Order::Change(Change::Add { circle: 0, users }) = &planned.order {
                joiners.extend(users);
            }
        }
        let is_behind =
            |it: &u32| world.starts_away(*it) || joiners.contains(&world.population.user_of(*it));
        let own = (0..world.population.light).filter(|number| self.shards.has(*number));
        let spread = |(devices, most): (Vec<u32>, usize)| {
            let threads = self
                .arguments
                .threads
                .map_or(self.threads_for(devices.len(), most), usize::from);
            (0..threads).map(move |thread| {
                devices
                    .iter()
                    .copied()
                    .skip(thread)
                    .step_by(threads)
                    .collect()
            })
        };
        let (behind, others): (_, Vec<_>) = own.partition(is_behind);
        let (in_pockets, on_screen) = others.iter().partition(|it| world.starts_in_pocket(**it));
        [
            (behind, RETURNING_A_THREAD),
            (in_pockets, DEVICES_A_THREAD),
            (on_screen, DEVICES_A_THREAD),
        ]
        .into_iter()
        .flat_map(spread)
        .collect()
    }

    /// Enough for the sockets, and for verifying every write and signing a share of them.
    fn threads_for(&self, devices: usize, most_a_thread: usize) -> usize {
        let rate = self
            .world
            .settings
            .load
            .rate
            .iter()
            .map(|[_, rate]| *rate as usize)
            .max()
            .unwrap_or_default();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (devices.div_ceil(most_a_thread) + rate / WRITES_A_THREAD)
            .min(devices)
            .min(cores)
    }

    /// Returns what SQL saw of multi-row writes, and each device's bytes.
    fn load(
        &mut self,
        crew: &Crew,
        plan: &[Planned],
        directory: &Directory,
        installed: &Installed,
        began: Micros,
        ended: Micros,
    ) -> Result<(Vec<Glimpse>, BytesByDevice)> {
        self.say("the load begins");
        let (world, servers) = (&*self.world, self.servers);
        let own_cpu = || usage::cpu_seconds(std::process::id()).unwrap_or_default();
        let cpu_before = own_cpu();
        let (glimpses, samples, (bytes, received)) = std::thread::scope(|scope| {
            let enact =
                |event| servers.map(|it| scope.spawn(move || it.enact(event, world.clock, began)));
            let events: Vec<_> = world.settings.events.iter().filter_map(enact).collect();
            let watcher =
                scope.spawn(|| glimpse::watch(world, directory, plan, began, &installed.devices));
            let sample = move |at| {
                world.clock.sleep_until(at);
                servers?.sample(at)
            };
            let sampler = scope.spawn(move || {
                (began..=ended)
                    .step_by(SAMPLE_GAP as usize)
                    .filter_map(sample)
                    .collect()
            });
            let meter = scope.spawn(|| meter(crew, world, began, ended));
            crew.conduct(plan, began);
            events.into_iter().try_for_each(joined)?;
            anyhow::Ok((joined(watcher)?, joined(sampler), joined(meter)))
        })?;
        self.conditions.samples = samples;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let cpu_seconds = own_cpu() - cpu_before;
        self.conditions.shards = self.shards.gather(ShardUsage {
            cores,
            cpu_seconds,
            received,
        })?;
        Ok((glimpses, bytes))
    }

    /// Lets the chosen devices save every write, and then read to the end of the log, which it
    /// returns. A device that runs out of time is added to `late`, and is not waited for again.
    fn settle(
        &mut self,
        crew: &Crew,
        founder: Option<&Founder>,
        late: &mut BTreeSet<u32>,
        chosen: impl Fn(u32) -> bool,
    ) -> Result<u64> {
        let patience = Duration::from_secs_f64(self.world.settings.load.settle_seconds);
        let mut wait_for = |position| {
            let is_awaited = |number| chosen(number) && !late.contains(&number);
            let still = crew.settle(position, patience, is_awaited)?;
            late.extend(still);
            anyhow::Ok(())
        };
        wait_for(0)?;
        self.shards.gather(())?;
        let head = founder
            .map(|founder| self.runtime.block_on(founder.head()))
            .transpose();
        let end = self
            .shards
            .share(head.context("no relay gives the end of the log")?)?
            .position
            .0;
        wait_for(end)?;
        // What follows is heavy, so nobody starts it while a delivery is still being timed.
        self.shards.meet()?;
        Ok(end)
    }
}

/// Gives orders until there is a line of input, and waits for that line even if they run out.
fn conduct_until_cue(crew: &Crew, plan: &[Planned], began: Micros) -> Result<()> {
    let cue = std::thread::spawn(|| std::io::stdin().read_line(&mut String::new()));
    crew.conduct(plan.iter().take_while(|_| !cue.is_finished()), began);
    cue.join().expect("reading a line does not panic")?;
    Ok(())
}

/// Waits out the load. Returns the bytes of each device, and what all received in each second.
fn meter(crew: &Crew, world: &World, began: Micros, ended: Micros) -> (BytesByDevice, Vec<u64>) {
    world.clock.sleep_until(began);
    let before: HashMap<_, _> = crew.bytes().collect();
    let total_at = |at| {
        world.clock.sleep_until(at);
        crew.bytes().map(|(_, [_, received])| received).sum::<u64>()
    };
    let totals: Vec<_> = (began..=ended)
        .step_by(SAMPLE_GAP as usize)
        .map(total_at)
        .collect();
    world.clock.sleep_until(ended);
    let since = |(number, now): (u32, [u64; 2])| {
        (
            number,
            [0, 1].map(|direction| now[direction] - before[&number][direction]),
        )
    };
    (
        crew.bytes().map(since).collect(),
        totals.windows(2).map(|it| it[1] - it[0]).collect(),
    )
}

fn joined<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
