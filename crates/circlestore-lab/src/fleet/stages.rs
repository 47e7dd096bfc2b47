//! The stages of one store's run. Every process that has some of its devices goes through them all,
//! and what only the first does hangs on the founder, which it alone has.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};

use super::{
    crew::Crew,
    founder::Founder,
    founding::Founded,
    generator::Generator,
    glimpse,
    install::{Codes, Installed, install},
    keeper::Keeper,
    light::{Habit, LightThread},
    population::{EarlierRuns, Population},
    schedule::{self, Change, Order, Planned, micros},
    shards::Shards,
    site::{Directory, Site},
    world::World,
};
use crate::{
    history::{History, Micros},
    report::{Conditions, ShardUsage},
    usage,
};

pub const SAMPLE_GAP: Micros = 1_000_000;
/// Connecting has failed once no further device has connected for this long.
const CONNECTING: Duration = Duration::from_secs(60);

/// What each device has sent and received.
type BytesByDevice = HashMap<u32, [u64; 2]>;

/// Where a run takes place.
#[derive(Clone, Copy)]
pub struct Venue<'a> {
    pub generator: &'a Generator,
    pub world: &'a Arc<World>,
    /// For its databases.
    pub folder: &'a Path,
    /// How long the first process waits for the others.
    pub patience: Duration,
    /// How many seconds of writes to plan beyond the load.
    pub overtime: f64,
}

pub struct Run<'a> {
    venue: Venue<'a>,
    shards: Shards,
    founder: Option<Founder<'a>>,
    keeper: Option<Keeper>,
    installed: Installed,
    /// As earlier runs left it.
    population: Population,
    directory: Arc<Directory>,
    plan: Vec<Planned>,
    overtime: Vec<Planned>,
    /// Only the first process ends with the whole run's.
    pub history: History,
    bytes: BytesByDevice,
    pub conditions: Conditions,
}

impl<'a> Run<'a> {
    /// Joins the full devices, and makes the writes that absent devices miss. Returns what the light
    /// devices start from, too.
    pub fn prepare(
        venue: Venue<'a>,
        mut shards: Shards,
        mut founded: Option<Founded<'a>>,
    ) -> Result<(Self, Site)> {
        let (generator, world) = (venue.generator, venue.world);
        let mut conditions = Conditions {
            build_seconds: world.clock.now() as f64 / 1e6,
            ..Conditions::default()
        };
        let invited = (founded.as_mut()).map(|it| it.invite(generator, world, venue.folder));
        let (keeper, codes) = invited.transpose()?.unzip();
        let keeper = keeper.flatten();

        world.say("waiting for the other shards");
        shards.assemble(venue.patience)?;
        shards.set_clocks()?;
        world.say("installing the full devices");
        let mut codes: Codes = shards.share(codes)?;
        codes.retain(|(number, _)| shards.has(*number));
        let installed = install(world, &generator.relays, codes, venue.folder)?;
        let ids = installed.devices.iter();
        let ids = shards.gather(Vec::from_iter(ids.map(|(number, it)| (it.id(), *number))))?;
        conditions.install_seconds = shards.gather(installed.seconds.clone())?.concat();

        let finish = |Founded { founder, earlier }: &mut Founded| {
            for (id, number) in ids.concat() {
                founder.directory().add_device(id, number);
            }
            let site = generator
                .runtime
                .block_on(finish_building(founder, world, earlier))?;
            anyhow::Ok((site, earlier.clone()))
        };
        let built = founded.as_mut().map(finish).transpose()?;
        keeper.iter().try_for_each(Keeper::catch_up)?;
        let (mut site, earlier) = shards.share(built)?;
        let population = world.population.after(&earlier);
        let (plan, overtime) = schedule::plan(&world.settings, &population, venue.overtime);
        let run = Self {
            venue,
            shards,
            founder: founded.map(|it| it.founder),
            keeper,
            installed,
            directory: Arc::new(std::mem::take(&mut site.directory)),
            plan,
            overtime,
            history: History {
                start: site.away_at.mark.position.0,
                members: population.members.clone(),
                ..History::default()
            },
            population,
            bytes: BytesByDevice::new(),
            conditions,
        };
        Ok((run, site))
    }

    /// Returns once every device that does not start away is current.
    pub fn connect(&mut self, site: Site) -> Result<Crew> {
        let (world, head) = (self.venue.world, site.head.mark.position.0);
        world.say("connecting");
        let (light, full) = (self.light_groups()?, &self.installed.devices);
        let crew = Crew::start(world, &self.directory, site, light, full)?;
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

    /// Which light devices share a thread.
    fn light_groups(&self) -> Result<Vec<(LightThread, Vec<u32>)>> {
        let (world, mut joiners) = (self.venue.world, BTreeSet::<u32>::new());
        for planned in (self.plan.iter()).filter(|_| world.settings.past.busiest_circle_writes > 0)
        {
            if let Order::Change(Change::Add { circle: 0, users }) = &planned.order {
                joiners.extend(users);
            }
        }
        let revokes = |it: &&Planned| matches!(it.order, Order::Change(Change::Revoke { .. }));
        let revoker = self.plan.iter().find(revokes).map(|it| it.device);
        let habit = |device: u32| {
            if world.starts_away(device) || joiners.contains(&world.population.user_of(device)) {
                Habit::Behind
            } else if revoker == Some(device) {
                Habit::Revoking
            } else if world.starts_in_pocket(device) {
                Habit::InPocket
            } else {
                Habit::OnScreen
            }
        };
        let is_own = |it: &u32| self.shards.has(*it) && !self.population.was_revoked(*it);
        let mut by_habit = BTreeMap::<_, Vec<_>>::new();
        for device in (0..world.population.light).filter(is_own) {
            by_habit.entry(habit(device)).or_default().push(device);
        }
        let rates = world.settings.load.rate.iter();
        let rate = rates.map(|[_, it]| *it as usize).max().unwrap_or_default();
        let mut groups = Vec::new();
        for (habit, devices) in by_habit {
            groups.extend(self.venue.generator.threads.spread(habit, &devices, rate)?);
        }
        Ok(groups)
    }

    /// Tells every process when the load begins. Only the first gives `when`.
    pub fn agree_on_start(&mut self, when: Option<impl FnOnce() -> Micros>) -> Result<()> {
        self.shards.set_clocks()?;
        let began = self.shards.share(when.map(|when| when()))?;
        self.history.began = began;
        self.history.ended = began + micros(self.venue.world.settings.load.seconds);
        (self.venue.generator.threads).time(began..self.history.ended);
        Ok(())
    }

    /// Gives the devices their orders, and returns when the load has ended.
    pub fn load(&mut self, crew: &Crew) -> Result<()> {
        let (world, began, full) = (
            self.venue.world,
            self.history.began,
            &self.installed.devices,
        );
        let (plan, population, directory) = (&self.plan, &self.population, &self.directory);
        world.say("the load begins");
        self.history.glimpses = std::thread::scope(|scope| {
            let watch = || glimpse::watch(world, population, directory, plan, began, full);
            let watcher = (!full.is_empty()).then(|| scope.spawn(watch));
            crew.conduct(plan, began);
            watcher.map_or(Ok(Vec::new()), joined)
        })?;
        world.clock.sleep_until(self.history.ended);
        Ok(())
    }

    /// The same, and measures what each process used. That is the store's own only if it has its
    /// processes to itself.
    pub fn load_and_measure(&mut self, crew: &Crew) -> Result<()> {
        let (world, began, ended) = (self.venue.world, self.history.began, self.history.ended);
        let own_cpu = || usage::cpu_seconds(std::process::id()).unwrap_or_default();
        let cpu_before = own_cpu();
        let (bytes, received) = std::thread::scope(|scope| {
            let meter = scope.spawn(|| meter(crew, world, began, ended));
            self.load(crew).map(|()| joined(meter))
        })?;
        self.bytes = bytes;
        self.conditions.shards = self.shards.gather(ShardUsage {
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            cpu_seconds: own_cpu() - cpu_before,
            received,
            thread_delays: self.venue.generator.threads.delays(),
        })?;
        Ok(())
    }

    /// Gives orders until there is a line of input, and waits for that line even if they run out.
    pub fn work_overtime(&self, crew: &Crew) -> Result<()> {
        let cue = std::thread::spawn(|| std::io::stdin().read_line(&mut String::new()));
        let orders = self.overtime.iter().take_while(|_| !cue.is_finished());
        crew.conduct(orders, self.history.began);
        cue.join().expect("reading a line does not panic")?;
        Ok(())
    }

    /// Lets every device become current, stops it, and gathers what it recorded.
    pub fn finish(&mut self, crew: Crew) -> Result<()> {
        let world = self.venue.world;
        world.say("the load has ended");
        // The apps that are open finish first. Thousands that open at once would hold up the last
        // writes, which are still being timed.
        let closed = schedule::closed_at_the_end(&self.plan, |number| {
            world.starts_away(number) || world.starts_in_pocket(number)
        });
        let mut late = BTreeSet::new();
        self.settle(&crew, &mut late, |number| !closed(number))?;
        world.say("opening every app");
        let now = self.founder.as_ref().map(|_| world.clock.now());
        self.history.all_opened = self.shards.share(now)?;
        crew.open_all(self.history.all_opened);
        self.history.end = self.settle(&crew, &mut late, |_| true)?;
        self.conditions.clock_error = self.shards.set_clocks()?;

        self.keeper = None;
        world.say("reading every full device's rows");
        let mut own = History {
            glimpses: std::mem::take(&mut self.history.glimpses),
            ..crew.stop()?
        };
        for device in &mut own.devices {
            device.bytes = self.bytes.remove(&device.number).unwrap_or_default();
        }
        for recorded in self.shards.gather(own)? {
            self.history.absorb(recorded);
        }
        self.history.devices.sort_by_key(|device| device.number);
        self.shards.part()
    }

    /// Completes the history with the log as the relays now have it.
    pub fn read_back(&mut self) -> Result<()> {
        let founder = self.founder.as_mut().context("only the founder can read")?;
        self.venue.world.say("reading the log back");
        self.history.log = (self.venue.generator.runtime).block_on(founder.read_on())?;
        self.history.was_stopped = founder.was_parted();
        self.history.model = founder.modelled()?;
        Ok(())
    }

    /// Lets the chosen devices save every write, and then read to the end of the log, which it
    /// returns. A device that runs out of time is added to `late`, and is not waited for again.
    fn settle(
        &mut self,
        crew: &Crew,
        late: &mut BTreeSet<u32>,
        chosen: impl Fn(u32) -> bool,
    ) -> Result<u64> {
        let patience = Duration::from_secs_f64(self.venue.world.settings.load.settle_seconds);
        let mut wait_for = |position| {
            let is_awaited = |number| chosen(number) && !late.contains(&number);
            let still = crew.settle(position, patience, is_awaited)?;
            late.extend(still);
            anyhow::Ok(())
        };
        wait_for(0)?;
        self.shards.gather(())?;
        let head = (self.founder.as_ref())
            .map(|founder| self.venue.generator.runtime.block_on(founder.head()))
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

async fn finish_building(
    founder: &mut Founder<'_>,
    world: &World,
    earlier: &EarlierRuns,
) -> Result<Site> {
    founder.read_on().await?;
    founder.open_closed_circles().await?;
    let away_at = founder.start_at(founder.read_to());
    world.say("making the writes that absent devices miss");
    founder
        .write_missed(&world.data, &world.settings, earlier.first_serial())
        .await?;
    founder.site(away_at, founder.start_at(founder.head().await?))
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

pub fn joined<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
