//! The cases. Each starts from the store as it was built, so any may be run alone.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use circlestore::{Audience, Device};
use circlestore_protocol::message::Mark;
use clap::ValueEnum;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::{
    app::{App, AppOrder, Job, JobOutcome, MOST_WRITES, Writing},
    figures::{Row, table},
    files::{self, Cache},
    link::{Link, LinkShape},
    plan::{LARGE_CIRCLE, NURSE, Plan, SUPERVISOR},
    reference::{self, Reference},
    store::{self, Agency, DAYS_BEHIND, HOURS_BEHIND, MINUTES_BEHIND, Store},
};
use crate::{
    contents::Contents,
    data::{Class, Occasion},
    fleet::socket::Dialer,
    relay_process::RelayProcess,
};

/// A day is two hours on screen, and otherwise a sync every 15 minutes.
const SECONDS_ON_SCREEN: f64 = 2.0 * 3600.0;
const MINUTES_BETWEEN_SYNCS: u64 = 15;
/// A device merges once it has appended this many times as much as its last merge wrote.
const LOG_FOR_A_MERGE: f64 = 1.5;
const SYNCS_A_DAY: f64 = 88.0;
/// About how often a relay with the whole fleet on screen sends each device a block.
const BLOCKS_A_SECOND_AT_THE_PEAK: f64 = 14.0;

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Case {
    /// Opened after 12 minutes, with a warm and a cold cache
    Minutes,
    /// Opened after 11 hours
    Hours,
    /// Opened after 70 hours
    Days,
    /// After 11 hours and after 70, with a cold cache
    Cold,
    /// 70 hours behind, and killed every 20 s
    Killed,
    /// 11 hours behind, and writing every 5 s, or five times a second
    Writing,
    /// A queued spanning write, 11 hours behind
    ClockIn,
    /// Sending an offline queue of a twentieth as many rows as the store has
    Queue,
    /// The same with half as many rows as the store has
    LongQueue,
    /// Joining and leaving a circle with a tenth as many rows as the store
    Join,
    /// The same for a supervisor, who is in many circles
    Supervisor,
    /// Joining that circle with no checkpoints, on four cores
    Replay,
    /// A first install
    Install,
    /// A first install of the supervisor's
    SupervisorInstall,
    /// The first and the second to join a store and a circle that one device has written alone
    FirstJoiner,
    /// Opened after 11 hours, over 300 ms, 2 Mbit/s and 3% loss
    Lossy,
    /// On screen while the others write at the workload's highest rate
    Peak,
    /// Opened after 12 minutes, over a round trip of 850 ms
    Satellite,
    /// Two hours on screen, and otherwise a sync every 15 minutes
    Day,
}

impl Case {
    /// Whether it starts from the phone that is 70 hours behind.
    pub fn needs_days(self) -> bool {
        matches!(self, Self::Days | Self::Cold | Self::Killed)
    }
}

pub struct Cases<'a> {
    store: &'a Store<'a>,
    plan: &'a Plan,
    link: &'a Link,
    scratch: &'a Path,
    /// The copies of what is not the phone's lie beside the store, which may be on another disk.
    servers: TempDir,
    under: Option<&'a str>,
    runtime: Runtime,
    dialer: Dialer,
    /// The running relay, and where its log ended when it started.
    relay: Option<(RelayProcess, Mark)>,
    /// The rows at the end of the log as it was built.
    built_contents: Contents,
    /// Catch-ups with a warm cache and an idle app, by the minutes that they were behind. Other
    /// cases are compared with them.
    idle: BTreeMap<u64, Row>,
    rows: Vec<Row>,
}

impl<'a> Cases<'a> {
    pub fn new(
        store: &'a Store<'a>,
        link: &'a Link,
        scratch: &'a Path,
        under: Option<&'a str>,
    ) -> Result<Self> {
        Ok(Self {
            store,
            plan: store.plan,
            link,
            scratch,
            servers: tempfile::Builder::new()
                .prefix(".lab-")
                .tempdir_in(store.path(""))?,
            under,
            runtime: store::runtime()?,
            dialer: store.dialer()?,
            relay: None,
            built_contents: store.reference()?.contents()?,
            idle: BTreeMap::new(),
            rows: Vec::new(),
        })
    }

    /// Runs the chosen cases, in the order of their declaration.
    pub fn run(&mut self, chosen: &[Case]) -> Result<Vec<Row>> {
        let cases = Case::value_variants().iter();
        for case in cases.filter(|case| chosen.contains(case)) {
            self.run_case(*case)
                .with_context(|| format!("in the case {case:?}"))?;
        }
        Ok(std::mem::take(&mut self.rows))
    }

    fn run_case(&mut self, case: Case) -> Result<()> {
        match case {
            Case::Minutes => {
                self.catch_up(MINUTES_BEHIND, Cache::Warm)?;
                self.catch_up(MINUTES_BEHIND, Cache::Cold).map(drop)
            }
            Case::Hours => self.idle(HOURS_BEHIND).map(drop),
            Case::Days => self.idle(DAYS_BEHIND).map(drop),
            Case::Cold => {
                self.catch_up(HOURS_BEHIND, Cache::Cold)?;
                self.catch_up(DAYS_BEHIND, Cache::Cold).map(drop)
            }
            Case::Killed => self.killed(),
            Case::Writing => {
                self.writing("11 hours, a write in 5 s", Duration::from_secs(5))?;
                self.writing("11 hours, 5 writes a second", Duration::from_millis(200))
            }
            Case::ClockIn => self.clock_in(),
            Case::Queue => self.queue(self.plan.store_rows / 20),
            Case::LongQueue => self.queue(self.plan.store_rows / 2),
            Case::Join => self.join_and_leave(NURSE, ""),
            Case::Supervisor => self.join_and_leave(SUPERVISOR, "supervisor's "),
            Case::Replay => self.replay(),
            Case::Install => self.install(),
            Case::SupervisorInstall => self.install_supervisor(),
            // It has a store of its own.
            Case::FirstJoiner => Ok(()),
            Case::Lossy => self.lossy(),
            Case::Peak => self.peak(),
            Case::Satellite => self.satellite(),
            Case::Day => self.day(),
        }
    }

    fn idle(&mut self, minutes_behind: u64) -> Result<Row> {
        if !self.idle.contains_key(&minutes_behind) {
            let row = self.catch_up(minutes_behind, Cache::Warm)?;
            self.idle.insert(minutes_behind, row);
        }
        Ok(self.idle[&minutes_behind].clone())
    }

    fn catch_up(&mut self, minutes_behind: u64, cache: Cache) -> Result<Row> {
        let is_brief = minutes_behind == MINUTES_BEHIND;
        let repeats = self.plan.settings.phone.repeats.max(1);
        let mut runs = Vec::new();
        for _ in 0..if is_brief { repeats } else { 1 } {
            self.begin(&self.store.phone(minutes_behind), cache)?;
            runs.push(self.time(Job::Sync, LinkShape::MOBILE, None)?.0);
        }
        self.check(NURSE, &[], None)?;
        runs.sort_by(|a, b| a.seconds.total_cmp(&b.seconds));
        let mut row = runs.swap_remove(runs.len() / 2);
        self.add_floors(&mut row, NURSE, &self.store.plain(minutes_behind), cache)?;
        let (suffix, most_seconds) = match cache {
            Cache::Warm => ("", 0.9),
            Cache::Cold => (", cold", 2.0),
        };
        let name = if is_brief {
            row.aim("seconds", row.seconds, most_seconds);
            format!("{minutes_behind} minutes{suffix}")
        } else {
            row.aim("times the floor", row.times_floor(), 1.3);
            format!("{} hours{suffix}", minutes_behind / 60)
        };
        self.report(&name, row.clone());
        Ok(row)
    }

    fn killed(&mut self) -> Result<()> {
        let unbroken = self.idle(DAYS_BEHIND)?;
        // A small store would be current before the first kill.
        let lifetime = Duration::from_secs_f64((unbroken.seconds / 3.0).clamp(1.5, 20.0));
        self.begin(&self.store.phone(DAYS_BEHIND), Cache::Warm)?;
        let (mut row, mut is_current) = (Row::default(), false);
        while !is_current && row.seconds < 3.0 * unbroken.seconds {
            let (visit, outcome) =
                self.time(Job::SyncUntilKilled(lifetime), LinkShape::MOBILE, None)?;
            row.add(&visit, 1.0);
            is_current = !outcome.was_killed;
        }
        let mut times_unbroken = row.seconds / unbroken.seconds;
        if !is_current {
            // Its rows must still come right once it is left in peace.
            times_unbroken = f64::INFINITY;
            self.time(Job::Sync, LinkShape::FAST, None)?;
        }
        self.check(NURSE, &[], None)?;
        row.aim("times the unbroken time", times_unbroken, 1.3);
        row.aim("times its bytes", row.down_mb / unbroken.down_mb, 1.1);
        share_floors(&mut row, &unbroken);
        let name = format!("70 hours, killed every {:.0} s", lifetime.as_secs_f64());
        self.report(&name, row);
        Ok(())
    }

    fn writing(&mut self, name: &str, pause: Duration) -> Result<()> {
        let idle = self.idle(HOURS_BEHIND)?;
        self.begin(&self.store.phone(HOURS_BEHIND), Cache::Warm)?;
        let (mut row, outcome) = self.time(Job::Sync, LinkShape::MOBILE, Some(pause))?;
        self.check(NURSE, &[], Some(&self.reference_after(&[&outcome])?))?;
        row.aim("times the idle time", row.seconds / idle.seconds, 1.2);
        // The same bytes, but for the app's own writes coming back and TCP's retransmissions.
        row.aim("times its bytes", row.down_mb / idle.down_mb, 1.02);
        row.aim_for_short_commits(&outcome);
        share_floors(&mut row, &idle);
        self.report(name, row);
        Ok(())
    }

    /// Under a key that the app has chosen, the note needs a guard.
    fn clock_in(&mut self) -> Result<()> {
        self.clock_in_once("11 hours, a queued clock-in", true)?;
        self.clock_in_once("11 hours, a clock-in under the app's own key", false)
    }

    fn clock_in_once(&mut self, name: &str, device_makes_keys: bool) -> Result<()> {
        let data = &self.plan.data;
        let mut write = (self.plan.own_writes().take(MOST_WRITES))
            .filter(|occasion| occasion.class == Class::Spanning)
            .map(|occasion| data.write(occasion))
            .find(|write| !write.can_lose_in_circle(&data.schema))
            .context("[data.writes] needs a spanning write that claims no unique value")?;
        write.refer_to_updated_rows(&data.schema);
        self.begin(&self.store.phone(HOURS_BEHIND), Cache::Warm)?;
        let statements = write.statements(&data.schema, self.store.circles(), device_makes_keys);
        let id = write.commit(&self.open()?, &statements)?;
        let job = Job::Save(id.context("the clock-in changed nothing")?);
        let (mut row, _) = self.time(job, LinkShape::MOBILE, None)?;
        let mut reference = self.store.reference()?;
        reference.apply(write)?;
        self.check(NURSE, &[], Some(&reference))?;
        row.aim("seconds until saved", row.seconds, 1.0);
        self.report(name, row);
        Ok(())
    }

    fn queue(&mut self, rows: u64) -> Result<()> {
        const ROWS_A_WRITE: u64 = 1000;
        let (data, table) = (&self.plan.data, self.plan.largest_table());
        self.begin_current(NURSE)?;
        let (device, mut reference) = (self.open()?, self.store.reference()?);
        let first = data.first_rows(table, None);
        for from in (first..first + rows).step_by(ROWS_A_WRITE as usize) {
            let page = from..(from + ROWS_A_WRITE).min(first + rows);
            let mut write = data.first_write(table, None, page);
            write.commit_changes(&device, &data.schema, self.store.circles())?;
            reference.apply(write)?;
        }
        drop(device);
        let (mut row, _) = self.time(Job::Sync, LinkShape::FAST, None)?;
        self.check(NURSE, &[], Some(&reference))?;
        let (plain, audiences) = (self.store.plain(0), [Audience::Store]);
        row.plain_sqlite_seconds =
            Some(self.plain_seconds(&mut reference, &plain, &audiences, Cache::Warm)?);
        row.aim("times plain SQLite", row.times_plain_sqlite(), 5.0);
        self.report(&format!("queue of {rows} rows, fast"), row);
        Ok(())
    }

    fn join_and_leave(&mut self, user: u32, whose: &str) -> Result<()> {
        let (circle, pause) = (self.large_circle(), Some(Duration::from_millis(20)));
        self.begin_as_new_member(user)?;
        let (mut row, joined) = self.time(Job::Join(circle), LinkShape::FAST, pause)?;
        let reference = self.reference_after(&[&joined])?;
        self.check(user, &[circle.into()], Some(&reference))?;
        drop(reference);
        row.plain_sqlite_seconds = Some(self.plain_seconds_to_join()?);
        row.aim("times plain SQLite", row.times_plain_sqlite(), 3.0);
        // The app's own writes come to far less than this, and a checkpoint to far more.
        row.aim("share of the bytes uploaded", row.up_mb / row.down_mb, 0.25);
        row.aim_for_short_commits(&joined);
        self.report(&format!("{whose}join, fast"), row);

        let mut order = self.order(Job::Leave(circle), None);
        let (circles, made) = (self.store.circles(), joined.commits.len());
        order.meanwhile = pause.map(|pause| Writing::new(self.plan, circles, made, pause));
        let (mut row, left) = order.time(self.link, LinkShape::FAST, self.under)?;
        self.check(user, &[], Some(&self.reference_after(&[&joined, &left])?))?;
        row.aim_for_short_commits(&left);
        self.report(&format!("{whose}leave, fast"), row);
        Ok(())
    }

    fn replay(&mut self) -> Result<()> {
        self.begin_as_new_member(NURSE)?;
        let (mut row, _) = self.time(Job::Replay, LinkShape::FAST, None)?;
        self.check(NURSE, &[self.large_circle().into()], None)?;
        row.plain_sqlite_seconds = Some(self.plain_seconds_to_join()?);
        // Half of the 67 s that a million entries once took.
        let entries = self.plan.store_rows / 2;
        row.aim("µs an entry", row.seconds * 1e6 / entries as f64, 33.5);
        self.report("join by replay, fast", row);
        Ok(())
    }

    fn install(&mut self) -> Result<()> {
        self.restore_relay()?;
        let mut row = self.install_with(NURSE, self.store.unused_code().into())?;
        row.aim("times its download", row.times_bare_download(), 1.15);
        self.report("first install", row);
        Ok(())
    }

    fn install_supervisor(&mut self) -> Result<()> {
        self.restore_relay()?;
        let mut founder = self.store.founder(&self.dialer)?;
        let code = self.runtime.block_on(founder.link_another(SUPERVISOR))?;
        drop(founder);
        let mut row = self.install_with(SUPERVISOR, code.to_string())?;
        row.aim("seconds", row.seconds, 3.0);
        let circles = self.plan.circles_of(SUPERVISOR).len();
        self.report(&format!("install in {circles} circles"), row);
        Ok(())
    }

    fn install_with(&self, user: u32, code: String) -> Result<Row> {
        if self.folder().exists() {
            std::fs::remove_dir_all(self.folder())?;
        }
        let (mut row, _) = self.time(Job::Install(code), LinkShape::MOBILE, None)?;
        self.check(user, &[], None)?;
        self.add_floors(&mut row, user, &self.store.path("empty.db"), Cache::Warm)?;
        Ok(row)
    }

    fn lossy(&mut self) -> Result<()> {
        self.begin(&self.store.phone(HOURS_BEHIND), Cache::Warm)?;
        let (mut row, _) = self.time(Job::Connect, LinkShape::LOSSY, None)?;
        self.check(NURSE, &[], None)?;
        self.add_floors(
            &mut row,
            NURSE,
            &self.store.plain(HOURS_BEHIND),
            Cache::Warm,
        )?;
        row.aim("times its download", row.times_bare_download(), 1.2);
        self.report("11 hours, 300 ms, 3% loss", row);
        Ok(())
    }

    fn satellite(&mut self) -> Result<()> {
        self.begin(&self.store.phone(MINUTES_BEHIND), Cache::Warm)?;
        let (mut row, outcome) = self.time(Job::Connect, LinkShape::SATELLITE, None)?;
        self.check(NURSE, &[], None)?;
        self.add_floors(
            &mut row,
            NURSE,
            &self.store.plain(MINUTES_BEHIND),
            Cache::Warm,
        )?;
        row.aim("failed connections", outcome.failed_connections.into(), 0.0);
        self.report("12 minutes, 850 ms", row);
        Ok(())
    }

    /// Makes some of a day's syncs and spends some of its time on screen, and scales both up. It starts
    /// with a merge, so that none falls into a sample, and counts as many as those bytes would cause.
    fn day(&mut self) -> Result<()> {
        self.begin_current(NURSE)?;
        let (merge, _) = self.time(Job::Merge, LinkShape::FAST, None)?;
        let (plan, sizes) = (self.plan, self.plan.settings.phone);
        let mut agency = self.agency()?;
        let mut reference = self.store.reference()?;
        let mut serial = plan.writes_in(store::history_minutes(plan));
        let mut next_writes = |count| {
            serial += count;
            plan.others_writes(serial - count..serial)
        };

        let (mut syncs, mut on_screen) = (Row::default(), Row::default());
        let count = sizes.day_syncs.max(1);
        for number in 0..count {
            let missed = next_writes(plan.writes_in(MINUTES_BETWEEN_SYNCS));
            agency.write(&missed, &mut reference)?;
            let (sync, _) = self.time(Job::Sync, LinkShape::MOBILE, None)?;
            syncs.add(&sync, SYNCS_A_DAY / f64::from(count));
            if number > 0 {
                continue;
            }
            // Only the first sync has a plain database to start from, so its floor stands for all.
            let (plain, audiences) = (self.store.plain(0), self.store.audiences_of(NURSE));
            let plain = self.plain_seconds(&mut reference, &plain, &audiences, Cache::Warm)?;
            syncs.plain_sqlite_seconds = Some(plain * SYNCS_A_DAY);
            syncs.bare_download_seconds = Some(self.bare_seconds(&sync)? * SYNCS_A_DAY);

            let rate = plan.writes_a_day() as f64 / 86_400.0;
            let writes = next_writes((sizes.day_seconds_on_screen * rate).ceil() as u64);
            let sample = self.stay_on_screen(&mut agency, &writes, (rate, 1), &mut reference)?;
            on_screen.add(&sample, SECONDS_ON_SCREEN / sample.seconds);
        }
        drop(agency);
        self.check(NURSE, &[], Some(&reference))?;

        let mut day = Row::default();
        day.add(&syncs, 1.0);
        day.add(&on_screen, 1.0);
        let mut merges = Row::default();
        let merges_a_day = day.written_mb / (LOG_FOR_A_MERGE * merge.written_mb);
        merges.add(&merge, merges_a_day);
        day.add(&merges, 1.0);
        day.aim("MB written", day.written_mb, 1000.0);
        self.report(&format!("88 syncs, from {count}"), syncs);
        let seconds = sizes.day_seconds_on_screen;
        self.report(&format!("2 hours on screen, from {seconds} s"), on_screen);
        self.report(&format!("{merges_a_day:.2} merges, from 1"), merges);
        self.report("a day", day);
        Ok(())
    }

    /// Its floors are the bytes of the changes that the nurse reads, and plain SQLite's time for them.
    fn peak(&mut self) -> Result<()> {
        self.begin_current(NURSE)?;
        let (plan, settings) = (self.plan, &self.plan.settings);
        let rate = (settings.load.rate.iter()).fold(1.0, |most, [_, rate]| rate.max(most));
        let first = plan.writes_in(store::history_minutes(plan));
        let count = (settings.phone.day_seconds_on_screen * rate).ceil() as u64;
        let writes = plan.others_writes(first..first + count);
        let pace = (rate, (rate / BLOCKS_A_SECOND_AT_THE_PEAK).ceil() as usize);
        let mut reference = self.store.reference()?;
        let mut row = self.stay_on_screen(&mut self.agency()?, &writes, pace, &mut reference)?;
        self.check(NURSE, &[], Some(&reference))?;

        let (plain, audiences) = (self.store.plain(0), self.store.audiences_of(NURSE));
        let plain = self.plain_seconds(&mut reference, &plain, &audiences, Cache::Warm)?;
        let (read, bytes) = plan.read_by_nurse(&writes, self.store.circles());
        let [floor, ours] = [bytes as f64 / 1e3, row.down_mb * 1e3].map(|kb| kb / row.seconds);
        row.aim_above(Some(floor), "kB a second", ours, 15.0);
        let [floor, ours] = [plain, row.cpu_seconds].map(|seconds| seconds * 1e6 / read as f64);
        row.aim_above(Some(floor), "µs a write", ours, 75.0);
        self.report("on screen at the peak", row);
        Ok(())
    }

    /// The agency as it was when the store was finished.
    fn agency(&self) -> Result<Agency<'_, '_>> {
        let [keeper, colleague] =
            Agency::publishers_options(&self.store.options()).map(|(name, options)| {
                let copy = self.servers.path().join(name);
                files::copy(&self.store.path(name), &copy, Cache::Warm)?;
                anyhow::Ok(Device::open(&copy, options)?)
            });
        Ok(Agency {
            plan: self.plan,
            runtime: &self.runtime,
            founder: self.store.founder(&self.dialer)?,
            authors: self.store.authors(&self.dialer),
            publishers: [keeper?, colleague?],
        })
    }

    /// The app shows a live query while others make these writes, so many a second and so many at
    /// once. The reference is given them too.
    fn stay_on_screen(
        &self,
        agency: &mut Agency,
        writes: &[Occasion],
        (rate, at_once): (f64, usize),
        reference: &mut Reference,
    ) -> Result<Row> {
        let table = circlestore::schema::quote(&self.plan.largest_table().name);
        let job = Job::StayOnScreen(format!("SELECT * FROM {table} LIMIT 20"));
        let _following = agency.publishers.each_ref().map(Device::follow);
        self.link.set_shape(LinkShape::MOBILE);
        let mut app = App::start(&self.order(job, None), self.under)?;
        app.wait_until_current()?;
        let (began, before) = (Instant::now(), self.link.traffic());
        let mut saved = Vec::new();
        for batch in writes.chunks(at_once) {
            saved.extend(agency.save(batch)?);
            let due = Duration::from_secs_f64(saved.len() as f64 / rate);
            std::thread::sleep(due.saturating_sub(began.elapsed()));
        }
        let mut row = Row::new(&app.finish()?, self.link.traffic() - before);
        // If the lab fell behind, the writes still stand for the time in which they were due.
        row.seconds = writes.len() as f64 / rate;
        for occasion in saved {
            reference.apply(self.plan.data.write(occasion))?;
        }
        Ok(row)
    }

    /// Puts the relay back as it was built, and copies a phone's folder for the app.
    fn begin(&mut self, phone: &Path, cache: Cache) -> Result<()> {
        self.restore_relay()?;
        files::copy(phone, &self.folder(), cache)
    }

    fn begin_current(&mut self, user: u32) -> Result<()> {
        let phone = match user {
            SUPERVISOR => self.store.path("supervisor"),
            _ => self.store.phone(MINUTES_BEHIND),
        };
        self.begin(&phone, Cache::Warm)?;
        self.link.set_shape(LinkShape::FAST);
        App::start(&self.order(Job::Sync, None), None)?
            .finish()
            .map(drop)
    }

    fn begin_as_new_member(&mut self, user: u32) -> Result<()> {
        self.begin_current(user)?;
        let mut founder = self.store.founder(&self.dialer)?;
        self.runtime
            .block_on(founder.add_member(LARGE_CIRCLE, user))
    }

    fn restore_relay(&mut self) -> Result<()> {
        let founder = self.store.founder(&self.dialer)?;
        if let Some((_, head)) = &self.relay
            && *head == self.runtime.block_on(founder.head())?
        {
            return Ok(());
        }
        // The old one must let go of the port and of its folder first.
        self.relay = None;
        let relay = self.store.start_relay(&self.servers.path().join("relay"))?;
        // Asking also makes the relay open the store, which a phone would find open.
        let founder = self.store.founder(&self.dialer)?;
        self.relay = Some((relay, self.runtime.block_on(founder.head())?));
        Ok(())
    }

    fn folder(&self) -> PathBuf {
        self.scratch.join("phone")
    }

    fn open(&self) -> Result<Device> {
        Ok(Device::open(&self.folder(), self.store.options())?)
    }

    fn large_circle(&self) -> circlestore::CircleId {
        self.store.circles()[LARGE_CIRCLE as usize]
    }

    /// With a pause, the user writes while the job runs.
    fn order(&self, job: Job, pause: Option<Duration>) -> AppOrder {
        AppOrder {
            job,
            folder: self.folder(),
            certificate: self.store.path("tls-cert"),
            meanwhile: pause.map(|pause| Writing::new(self.plan, self.store.circles(), 0, pause)),
        }
    }

    fn time(
        &self,
        job: Job,
        shape: LinkShape,
        pause: Option<Duration>,
    ) -> Result<(Row, JobOutcome)> {
        self.order(job, pause).time(self.link, shape, self.under)
    }

    /// The reference, with the writes that the app made in these runs.
    fn reference_after(&self, runs: &[&JobOutcome]) -> Result<Reference<'a>> {
        let mut reference = self.store.reference()?;
        for (write, _) in runs.iter().flat_map(|outcome| &outcome.commits) {
            reference.apply(write.clone())?;
        }
        Ok(reference)
    }

    /// Fails unless the folder, as the app left it, has exactly the rows of the user's audiences
    /// and of those that she has joined. With no reference, nothing was written since the build.
    fn check(&self, user: u32, joined: &[Audience], reference: Option<&Reference>) -> Result<()> {
        let audiences = [&self.store.audiences_of(user), joined].concat();
        let as_built = || Ok(self.built_contents.clone());
        let expected = || reference.map_or_else(as_built, Reference::contents);
        reference::check(&self.open()?, self.plan, &audiences, expected)
    }

    /// Gives a user's catch-up both floors. The link must still have the case's shape.
    fn add_floors(&self, row: &mut Row, user: u32, plain: &Path, cache: Cache) -> Result<()> {
        row.bare_download_seconds = Some(self.bare_seconds(row)?);
        let (reference, audiences) = (&mut self.store.reference()?, self.store.audiences_of(user));
        row.plain_sqlite_seconds = Some(self.plain_seconds(reference, plain, &audiences, cache)?);
        Ok(())
    }

    fn bare_seconds(&self, row: &Row) -> Result<f64> {
        let bytes = (row.down_mb * 1e6) as u64;
        Ok(self.link.bare_download(bytes)?.as_secs_f64())
    }

    fn plain_seconds(
        &self,
        reference: &mut Reference,
        plain: &Path,
        audiences: &[Audience],
        cache: Cache,
    ) -> Result<f64> {
        let copy = self.scratch.join("plain.db");
        files::copy(plain, &copy, cache)?;
        let time = reference.bring_level(plain, &copy, audiences)?;
        std::fs::remove_file(copy)?;
        Ok(time.as_secs_f64())
    }

    fn plain_seconds_to_join(&self) -> Result<f64> {
        let (reference, plain) = (&mut self.store.reference()?, self.store.plain(0));
        self.plain_seconds(
            reference,
            &plain,
            &[self.large_circle().into()],
            Cache::Warm,
        )
    }

    /// A full-size run is long, so each row is also shown as soon as it is known.
    fn report(&mut self, case: &str, row: Row) {
        let row = row.finish(case);
        eprintln!("{}\n", table(std::slice::from_ref(&row)));
        self.rows.push(row);
    }
}

fn share_floors(row: &mut Row, same_gap: &Row) {
    row.bare_download_seconds = same_gap.bare_download_seconds;
    row.plain_sqlite_seconds = same_gap.plain_sqlite_seconds;
}
