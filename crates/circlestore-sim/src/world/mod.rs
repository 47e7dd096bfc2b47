//! Devices, relays and the network between them, on one clock that skips from each event to the
//! next.

mod chunk_cache;
pub mod disk;
mod driver;
pub mod entropy;
mod network;
mod page_disk;
pub mod phone;
pub mod relays;

use std::{collections::BTreeSet, sync::Arc};

use circlestore::{Code, Device, Entropy, StoreId, UserId};
use circlestore_relay::testing::Memory;
use fastrand::Rng;

use self::{
    disk::{Disk, Image},
    entropy::{Clock, Dice},
    phone::{App, Phone},
    relays::Relays,
};
use crate::{
    actions::{Liar, Misleader, outboxes::OutboxHabits},
    check::{Checker, Restart},
    deceit::Deceit,
    diary::Diary,
    feeding::Consumers,
    mix::{Mix, pick},
    violation::Checked,
};

/// The relays' timers are their own, so the clock never skips further than this.
const LONGEST_SKIP_MS: u64 = 50;
/// Relays trim no more often than this, and the checker looks as often at what they have left.
const AUDIT_MS: u64 = 100;

pub struct World {
    pub rng: Rng,
    pub mix: Mix,
    pub diary: Diary,
    pub checker: Checker,
    pub store: StoreId,
    pub phones: Vec<Phone>,
    pub relays: Relays,
    /// The codes that nobody has tried yet.
    pub codes: Vec<Code>,
    pub liar: Option<Liar>,
    /// The users whom an app has asked to appoint as admins, or to stand down.
    pub appointees: BTreeSet<UserId>,
    /// Whether an app has asked that the store require a second admin's consent.
    pub may_require_consent: bool,
    pub misleader: Option<Misleader>,
    pub deceit: Deceit,
    pub outbox_habits: Option<OutboxHabits>,
    pub consumers: Option<Consumers>,
    /// How many writes have been tried. Each puts its number in its rows.
    pub writes: u32,
    chunk_cache: chunk_cache::ChunkCache,
    connections: Vec<network::SimulatedConnection>,
    clock: Clock,
}

impl World {
    pub fn new(seed: u64, diary: Diary) -> Self {
        let mut rng = Rng::with_seed(seed).fork();
        let mix = Mix::draw(&mut rng);
        Self::with_mix(rng, mix, diary)
    }

    pub fn with_mix(mut rng: Rng, mix: Mix, diary: Diary) -> Self {
        let relays = Relays::new(Memory::default(), mix.relays, &mix.limits, &mut rng, 0);
        let checker = Checker::new(diary.clone(), mix.limits.retention);
        let (store, phones, codes, liar, misleader, deceit, writes, connections, clock) =
            Default::default();
        Self {
            rng,
            mix,
            diary,
            checker,
            store,
            phones,
            relays,
            codes,
            liar,
            appointees: BTreeSet::new(),
            may_require_consent: false,
            misleader,
            deceit,
            outbox_habits: None,
            consumers: None,
            writes,
            chunk_cache: Default::default(),
            connections,
            clock,
        }
    }

    pub fn now(&self) -> u64 {
        self.clock.now()
    }

    /// Adds a device on a new disk, unless `make` refuses. One in four is encrypted from the start.
    pub fn add_phone(
        &mut self,
        make: impl FnOnce(circlestore::Storage, Arc<dyn Entropy>) -> circlestore::Result<Device>,
    ) -> Checked<circlestore::Result<usize>> {
        let key = (self.phones.len() % 4 == 1).then_some([0x80 | self.phones.len() as u8; 32]);
        let (disk, dice) = (
            Disk::holding(Image::blank(key)),
            Arc::new(Dice::new(&mut self.rng, self.clock.clone())),
        );
        let device = match make(disk.storage(), dice.clone()) {
            Ok(device) => device,
            Err(error) => return Ok(Err(error)),
        };
        self.store = device.store();
        self.checker.add_device(device.id(), dice.clone());
        self.push_phone(device, disk, dice).map(Ok)
    }

    /// Adds a phone that starts from a copy of another's disk, while that one stays in use.
    pub fn add_copy(&mut self, of: usize) -> Checked<usize> {
        let original = &self.phones[of];
        let (disk, dice) = (Disk::holding(original.disk.image()), original.dice.clone());
        let device = Device::open_in(disk.storage(), dice.clone())?;
        self.checker.add_copy(of);
        let copy = self.push_phone(device, disk, dice)?;
        let device = self.phones[copy].device();
        self.checker.restarted(copy, device, Restart::Crash)?;
        Ok(copy)
    }

    fn push_phone(&mut self, device: Device, disk: Disk, dice: Arc<Dice>) -> Checked<usize> {
        let latency = self.mix.latency * pick(&mut self.rng, &[1, 1, 1, 5]);
        let catch_up_ms = pick(&mut self.rng, &[3_600_000, 3_600_000, 2_000, 300]);
        let (backup, dial_at, offline_until, has_ended, errors) = Default::default();
        let (app, rules) = (
            App::start(device)?,
            self.mix.rules_for(self.phones.len(), &mut self.rng),
        );
        self.phones.push(Phone {
            app,
            disk,
            dice,
            backup,
            replaced: Vec::new(),
            latency,
            is_on_screen: true,
            catch_up_every: std::time::Duration::from_millis(catch_up_ms),
            last_awake: circlestore::SyncStatus::Greeting,
            rules,
            dial_at,
            busy_until: 0,
            offline_until,
            has_ended,
            errors,
        });
        Ok(self.phones.len() - 1)
    }

    /// Any device of which `fits` holds.
    pub fn any_phone(&mut self, fits: impl Fn(&Self, usize) -> bool) -> Option<usize> {
        let (count, first) = (self.phones.len(), self.rng.usize(..self.phones.len()));
        (0..count)
            .map(|step| (first + step) % count)
            .find(|phone| fits(self, *phone))
    }

    pub fn any_usable_phone(&mut self) -> Option<usize> {
        self.any_phone(|world, phone| world.phones[phone].is_usable())
    }

    pub fn let_pass(&mut self, ms: u64) -> Checked {
        let end = self.now() + ms;
        while self.now() < end {
            let next = self.next_event().clamp(self.now() + 1, end);
            let is_audit_due = next / AUDIT_MS > self.now() / AUDIT_MS;
            self.set_clocks(next);
            self.do_what_is_due()?;
            if is_audit_due {
                self.follow_log()?;
                self.checker
                    .check_covered(&self.relays.chunks(self.store))?;
            }
        }
        Ok(())
    }

    /// Lets only the relays' timers run until then. No clock may move without the others, or a relay
    /// would seem to trim before the retention has passed.
    pub fn set_clocks(&mut self, to: u64) {
        self.relays.advance(to - self.now());
        self.clock.set(to);
        self.diary.set_time(to);
    }

    fn next_event(&mut self) -> u64 {
        let phones = (0..self.phones.len())
            .filter_map(|phone| self.wake_at(phone))
            .min();
        let arrivals = self
            .connections
            .iter()
            .flat_map(|it| [it.up.next_arrival(), it.down.next_arrival()]);
        arrivals
            .chain([phones, self.relays.commit_at])
            .flatten()
            .fold(self.now() + LONGEST_SKIP_MS, u64::min)
    }

    fn do_what_is_due(&mut self) -> Checked {
        self.deliver_to_relays();
        let (now, has_commit) = (
            self.now(),
            self.relays.commit_at.is_some_and(|at| at <= self.now()),
        );
        // Appends that overlap can reach a cluster's engine in either order.
        if has_commit && now % 4 == 0 && self.relays.engine.overtake() {
            self.diary.count("relay: one append overtakes another");
        }
        self.relays
            .serve_engine(&mut self.rng, now, self.mix.commit);
        if has_commit {
            self.follow_log()?;
        }
        self.collect_from_relays()?;
        (0..self.phones.len()).try_for_each(|phone| self.drive(phone))
    }

    /// A device that loses access has its disk copied before it can hear of that, and drop its
    /// keys.
    fn follow_log(&mut self) -> Checked {
        for phone in self
            .checker
            .follow(&self.relays.engine.full_records(self.store))?
        {
            self.checker
                .found_on_disk(phone, self.phones[phone].keys_on_disk()?);
        }
        Ok(())
    }
}
