//! Everything that the devices' apps will do, decided in advance so that the load is an open loop.

use std::collections::{BTreeSet, HashMap};

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use rand_distr::Exp1;

use super::{
    population::{ADMIN, Population},
    settings::{Happening, Load, Settings},
};
use crate::{
    data::{Class, Draws, Occasion, draws},
    history::Micros,
};

/// Writers act on a membership change this long after it is made, so some of them race it.
const NOTICE: Micros = 250_000;
/// How often a draw is repeated to find someone who has not been revoked, or is not yet a member.
const TRIES: usize = 16;
/// The time between the writes of a user who has joined the busiest circle.
const JOINERS_GAP: usize = 200_000;
/// Overtime is needed on a machine that is too slow, where the whole rate would only pile up writes.
const OVERTIME_SHARE: f64 = 0.25;

#[derive(Debug, Clone)]
pub enum Order {
    Write(Occasion),
    Change(Change),
    Close { silently: bool },
    Pocket,
    Open,
}

#[derive(Debug, Clone)]
pub enum Change {
    Add { circle: u32, users: Vec<u32> },
    Remove { circle: u32, users: Vec<u32> },
    Revoke { users: Vec<u32> },
}

#[derive(Debug, Clone)]
pub struct Planned {
    /// From the start of the load.
    pub at: Micros,
    pub device: u32,
    pub order: Order,
}

/// Memberships as they will be if every change applies.
struct Expected {
    members: Vec<Vec<u32>>,
    revoked: BTreeSet<u32>,
}

impl Expected {
    fn apply(&mut self, change: &Change) {
        match change {
            Change::Add { circle, users } => self.members[*circle as usize].extend(users),
            Change::Remove { circle, users } => {
                self.members[*circle as usize].retain(|it| !users.contains(it))
            }
            Change::Revoke { users } => self.revoked.extend(users),
        }
    }
}

struct Planner<'a> {
    settings: &'a Settings,
    population: &'a Population,
    draws: Draws,
    serial: u64,
    plan: Vec<Planned>,
}

/// The whole fleet's orders, in order of time, and then the writes of so many seconds of overtime.
pub fn plan(
    settings: &Settings,
    population: &Population,
    overtime: f64,
) -> (Vec<Planned>, Vec<Planned>) {
    let draws = draws(settings.seed, "schedule", 0);
    let mut planner = Planner {
        settings,
        population,
        draws,
        serial: population.first_serial,
        plan: Vec::new(),
    };
    let changes = planner.changes();
    planner.queued_writes();
    let Load { seconds, rate, .. } = &settings.load;
    planner.writes(rate, *seconds, changes.clone());
    planner.joiners_writes(&changes);
    planner.sessions();
    planner.outages();
    planner.plan.sort_by_key(|planned| planned.at);
    let plan = std::mem::take(&mut planner.plan);
    // This is drawn last, so that the load itself is the same with any overtime.
    let last_rate = rate.iter().rfind(|[from, _]| from < seconds);
    let rate = [[
        *seconds,
        last_rate.map_or(0.0, |[_, rate]| rate * OVERTIME_SHARE),
    ]];
    planner.writes(&rate, seconds + overtime, changes);
    (plan, planner.plan)
}

/// Tells whether the plan leaves a device's app closed or off screen, given which start so.
pub fn closed_at_the_end<F: Fn(u32) -> bool>(
    plan: &[Planned],
    starts_closed: F,
) -> impl Fn(u32) -> bool + use<F> {
    let states = plan.iter().filter_map(|planned| match planned.order {
        Order::Close { .. } | Order::Pocket => Some((planned.device, true)),
        Order::Open => Some((planned.device, false)),
        Order::Write(_) | Order::Change(_) => None,
    });
    let last: HashMap<_, _> = states.collect();
    move |device| {
        last.get(&device)
            .copied()
            .unwrap_or_else(|| starts_closed(device))
    }
}

pub fn micros(seconds: f64) -> Micros {
    (seconds * 1e6) as Micros
}

/// A class, as often as the workload's shares say.
pub fn draw_class(settings: &Settings, draws: &mut Draws) -> Class {
    *Class::ALL
        .choose_weighted(draws, |class| settings.load.shares.of(*class))
        .expect("the shares were checked")
}

impl Planner<'_> {
    fn expected(&self) -> Expected {
        Expected {
            members: self.population.members.clone(),
            revoked: self.population.revoked.clone(),
        }
    }

    /// The times of a Poisson process whose rate, for each `unit` of seconds, changes in steps.
    fn arrivals(&mut self, steps: &[[f64; 2]], unit: f64, last: f64) -> Vec<Micros> {
        let mut times = Vec::new();
        for (index, &[mut at, rate]) in steps.iter().enumerate() {
            let end = steps.get(index + 1).map_or(last, |next| next[0].min(last));
            loop {
                at += self.draws.sample::<f64, _>(Exp1) * unit / rate;
                if at >= end {
                    break;
                }
                times.push(micros(at));
            }
        }
        times
    }

    fn busy_circle(&mut self) -> u32 {
        self.settings
            .load
            .circle_skew
            .pick(self.population.members.len() as u64, &mut self.draws) as u32
    }

    fn changes(&mut self) -> Vec<(Micros, Change)> {
        let churn = self
            .arrivals(
                &self.settings.churn.per_hour,
                3600.0,
                self.settings.load.seconds,
            )
            .into_iter()
            .map(|at| (at, None));
        let events = self
            .settings
            .events
            .iter()
            .map(|event| (micros(event.at), Some(&event.happening)));
        let mut occasions: Vec<_> = churn.chain(events).collect();
        occasions.sort_by_key(|(at, _)| *at);
        let (mut expected, mut changes) = (self.expected(), Vec::new());
        for (at, happening) in occasions {
            let change = match happening {
                None => self.churn(&expected),
                Some(Happening::Revoke(count)) => Some(self.revocation(&expected, *count)),
                Some(Happening::JoinBusiest(count)) => {
                    let outsiders =
                        (0..self.population.users).filter(|it| !expected.members[0].contains(it));
                    Some(Change::Add {
                        circle: 0,
                        users: outsiders.take(*count as usize).collect(),
                    })
                }
                Some(_) => None,
            };
            let Some(change) = change else { continue };
            let actor = match change {
                Change::Add { circle, .. } | Change::Remove { circle, .. } => {
                    expected.members[circle as usize][0]
                }
                Change::Revoke { .. } => ADMIN,
            };
            expected.apply(&change);
            let (device, order) = (
                self.population.main_device(actor),
                Order::Change(change.clone()),
            );
            self.plan.push(Planned { at, device, order });
            changes.push((at, change));
        }
        changes
    }

    /// An add or a removal, with equal odds. A circle's manager stays.
    fn churn(&mut self, expected: &Expected) -> Option<Change> {
        let (circle, Population { users, full, .. }) = (self.busy_circle(), self.population);
        let wants_full = *full > 0 && self.draws.random_bool(self.settings.churn.full_share);
        let (members, among) = (
            &expected.members[circle as usize],
            if wants_full { *full } else { *users },
        );
        let removable: Vec<_> = members[1..]
            .iter()
            .copied()
            .filter(|user| *user < among)
            .collect();
        if let Some(user) = removable
            .choose(&mut self.draws)
            .filter(|_| self.draws.random())
        {
            return Some(Change::Remove {
                circle,
                users: vec![*user],
            });
        }
        let mut candidates = (0..TRIES).map(|_| self.draws.random_range(0..among));
        let user =
            candidates.find(|user| !members.contains(user) && !expected.revoked.contains(user))?;
        Some(Change::Add {
            circle,
            users: vec![user],
        })
    }

    fn revocation(&mut self, expected: &Expected, count: u32) -> Change {
        let periods = |user: &u32| *user != ADMIN && !expected.revoked.contains(user);
        let mut users: Vec<_> = (0..self.population.users).filter(periods).collect();
        users.shuffle(&mut self.draws);
        users.truncate(count as usize);
        Change::Revoke { users }
    }

    fn writes(&mut self, rate: &[[f64; 2]], until: f64, changes: Vec<(Micros, Change)>) {
        let (mut expected, mut changes) = (self.expected(), changes.into_iter().peekable());
        for at in self.arrivals(rate, 1.0, until) {
            while let Some((_, change)) = changes.next_if(|(made, _)| made + NOTICE <= at) {
                expected.apply(&change);
            }
            let class = draw_class(self.settings, &mut self.draws);
            let from_pocket = self
                .settings
                .load
                .pocket_share
                .map(|it| self.draws.random_bool(it));
            let mut writer = None;
            for _ in 0..TRIES {
                let (circle, device) = self.writer(class, &expected);
                if expected.revoked.contains(&self.population.user_of(device)) {
                    continue;
                }
                writer = Some((circle, device));
                let is_in_pocket = || self.population.starts_in_pocket(device, self.settings);
                if from_pocket.is_none_or(|wanted| wanted == is_in_pocket()) {
                    break;
                }
            }
            if let Some((circle, device)) = writer {
                self.write(at, device, class, circle);
            }
        }
    }

    /// A circle, and a device that may make a write of this class to it.
    fn writer(&mut self, class: Class, expected: &Expected) -> (u32, u32) {
        let (circle, population, load) = (self.busy_circle(), self.population, &self.settings.load);
        let members = &expected.members[circle as usize];
        if self.draws.random_bool(load.full_share) {
            let full: Vec<_> = match class {
                Class::Store => (population.light..population.devices()).collect(),
                _ => members
                    .iter()
                    .filter_map(|user| population.full_device(*user))
                    .collect(),
            };
            if let Some(device) = full.choose(&mut self.draws) {
                return (circle, *device);
            }
        }
        let user = match class {
            Class::Store => load
                .writer_skew
                .pick(population.users.into(), &mut self.draws) as u32,
            _ => members[load.writer_skew.pick(members.len() as u64, &mut self.draws) as usize],
        };
        let mut devices = population.light_devices(user);
        (
            circle,
            devices
                .nth(self.draws.random_range(0..devices.len()))
                .unwrap_or(user),
        )
    }

    fn write(&mut self, at: Micros, device: u32, class: Class, circle: u32) {
        self.serial += 1;
        // Only a device with rows can make sure that a spanning write's circle part will not lose.
        let may_contend = class != Class::Spanning || self.population.is_full(device);
        let occasion = Occasion {
            serial: self.serial,
            class,
            circle,
            at_ms: at / 1000,
            may_contend,
        };
        self.plan.push(Planned {
            at,
            device,
            order: Order::Write(occasion),
        });
    }

    fn queued_writes(&mut self) {
        let (population, past) = (self.population, &self.settings.past);
        let mut circles_of = vec![Vec::new(); population.users as usize];
        for (circle, members) in (0..).zip(&population.members) {
            members
                .iter()
                .for_each(|user| circles_of[*user as usize].push(circle));
        }
        for device in
            (0..population.devices()).filter(|it| population.goes_away(*it, past.away_share))
        {
            // They are spread over half of its absence, or the whole fleet's would start late.
            let (opens_at, _) = self.first_session(device);
            let at = micros(opens_at / 2.0 * f64::from(device) / f64::from(population.devices()));
            for _ in 0..past.queued_writes {
                let class = draw_class(self.settings, &mut self.draws);
                let circle =
                    circles_of[population.user_of(device) as usize].choose(&mut self.draws);
                if circle.is_some() || class == Class::Store {
                    self.write(at, device, class, circle.copied().unwrap_or_default());
                }
            }
        }
    }

    fn sessions(&mut self) {
        let (population, sessions) = (self.population, &self.settings.sessions);
        let is_short = |device: &u32| population.has_short_sessions(*device, self.settings);
        for device in (0..population.devices()).filter(is_short) {
            let (mut at, mut is_open) = self.first_session(device);
            loop {
                let mean = if is_open {
                    sessions.open_seconds
                } else {
                    sessions.closed_seconds
                };
                at += mean * self.draws.sample::<f64, _>(Exp1);
                if at >= self.settings.load.seconds {
                    break;
                }
                let silently = self.draws.random_bool(sessions.silent_share);
                let order = if !is_open {
                    Order::Open
                } else if sessions.pocket_share > 0.0
                    && self.draws.random_bool(sessions.pocket_share)
                {
                    Order::Pocket
                } else {
                    Order::Close { silently }
                };
                self.plan.push(Planned {
                    at: micros(at),
                    device,
                    order,
                });
                is_open = !is_open;
            }
        }
    }

    /// When a device's short sessions begin, and whether its app is then open.
    fn first_session(&self, device: u32) -> (f64, bool) {
        if !self
            .population
            .goes_away(device, self.settings.past.away_share)
        {
            return (0.0, true);
        }
        let openings = self
            .settings
            .events
            .iter()
            .filter_map(|event| match event.happening {
                Happening::Open(share) if self.population.goes_away(device, share) => {
                    Some(event.at)
                }
                _ => None,
            });
        openings
            .reduce(f64::min)
            .map_or((0.0, false), |at| (at, true))
    }

    /// A user who joins the busiest circle has her app on screen, and goes on writing to the store
    /// while she loads the circle.
    fn joiners_writes(&mut self, changes: &[(Micros, Change)]) {
        let is_joining = |at: Micros| {
            let mut events = self.settings.events.iter();
            events
                .any(|it| matches!(it.happening, Happening::JoinBusiest(_)) && micros(it.at) == at)
        };
        let mut joiners = Vec::new();
        for (at, change) in changes.iter().filter(|(at, _)| is_joining(*at)) {
            if let Change::Add { users, .. } = change {
                let devices = users
                    .iter()
                    .filter_map(|user| self.population.full_device(*user));
                joiners.extend(devices.map(|device| (*at, device)));
            }
        }
        for (joined, device) in joiners {
            self.plan.push(Planned {
                at: 0,
                device,
                order: Order::Open,
            });
            for at in (joined..micros(self.settings.load.seconds)).step_by(JOINERS_GAP) {
                self.write(at, device, Class::Store, 0);
            }
        }
    }

    fn outages(&mut self) {
        for event in &self.settings.events {
            let (share, order) = match event.happening {
                Happening::Close(share) => (share, Order::Close { silently: false }),
                Happening::Open(share) => (share, Order::Open),
                _ => continue,
            };
            let devices =
                (0..self.population.devices()).filter(|it| self.population.goes_away(*it, share));
            self.plan.extend(devices.map(|device| Planned {
                at: micros(event.at),
                device,
                order: order.clone(),
            }));
        }
    }
}
