//! What one store's devices share in a process.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU32, AtomicU64},
};

use anyhow::Result;

use super::{
    generator::Generator,
    population::Population,
    schedule::{Change, Order},
    sending::{Sending, SendingRules},
    settings::Settings,
    shards::Clock,
    site::Directory,
    socket::Dialer,
};
use crate::{
    data::{Action, Class, Data, Write},
    history::{self, Micros, Scope, Sent},
    link::{Counts, LinkClass},
};

pub struct World {
    pub settings: Settings,
    pub data: Data,
    pub sending: SendingRules,
    pub population: Population,
    pub dialer: Arc<Dialer>,
    pub clock: Clock,
    is_narrated: bool,
}

/// An order, with when it was due.
pub type Timed = (Micros, Order);

/// How a device stands, for whoever waits until the fleet is quiet.
#[derive(Default)]
pub struct Gauge {
    /// The orders that it has been given, less those that have ended.
    pub unfinished: AtomicU32,
    /// How far it has read, or the highest number once it has been revoked.
    pub position: AtomicU64,
    pub is_loading: AtomicBool,
    /// What a light device has sent and received.
    pub bytes: Counts,
}

impl World {
    pub fn new(workload: &str, generator: &Generator, is_narrated: bool) -> Result<Self> {
        let (settings, data) = Settings::parse(workload)?;
        Ok(Self {
            sending: SendingRules::new(&data)?,
            population: Population::new(&settings),
            settings,
            data,
            dialer: generator.dialer.clone(),
            clock: generator.clock,
            is_narrated,
        })
    }

    pub fn say(&self, stage: &str) {
        if self.is_narrated {
            self.clock.say(stage);
        }
    }

    pub fn link(&self, device: u32) -> Option<LinkClass> {
        self.population
            .link(device, &self.settings.links)
            .map(|class| self.settings.links[class])
    }

    pub fn starts_away(&self, device: u32) -> bool {
        self.population
            .goes_away(device, self.settings.past.away_share)
    }

    pub fn starts_in_pocket(&self, device: u32) -> bool {
        self.population.starts_in_pocket(device, &self.settings)
    }

    /// A device's record before anything has happened.
    pub fn record(&self, number: u32) -> history::Device {
        let one_way = self
            .link(number)
            .map_or(0, |link| link.one_way().as_micros() as Micros);
        let mut record = history::Device {
            number,
            user: self.population.user_of(number),
            link: self
                .population
                .link(number, &self.settings.links)
                .map(|class| class as u8),
            one_way,
            ..Default::default()
        };
        if self.starts_away(number) {
            record.close(0);
        } else if self.starts_in_pocket(number) {
            record.pocket(0);
        }
        record
    }

    pub fn sent_write(&self, due: Micros, class: Class, write: &Write, sending: &Sending) -> Sent {
        let edits = |action| write.edits.iter().filter(move |edit| edit.action == action);
        let lasting = edits(Action::Insert).filter(|edit| !self.data.may_cascade_to(edit.table));
        let mut scopes: Vec<_> = write
            .edits
            .iter()
            .map(|edit| Scope::of(edit.circle))
            .collect();
        scopes.sort();
        scopes.dedup();
        let inserts = lasting
            .map(|edit| (Scope::of(edit.circle), edit.key.clone()))
            .collect();
        Sent {
            class: Some(class),
            needs_current_device: sending.may_need_a_current_device(),
            inserts,
            deletes: edits(Action::Delete).count() as u32,
            ..self.sent(due, scopes)
        }
    }

    pub fn sent_change(&self, due: Micros, change: &Change) -> Sent {
        match change {
            Change::Add { circle, users } => Sent {
                adds: users.clone(),
                ..self.sent(due, vec![Scope(*circle)])
            },
            Change::Remove { circle, users } => Sent {
                removes: users.clone(),
                ..self.sent(due, vec![Scope(*circle)])
            },
            Change::Revoke { users } => Sent {
                removes: users.clone(),
                ..self.sent(due, vec![Scope::STORE])
            },
        }
    }

    fn sent(&self, due: Micros, scopes: Vec<Scope>) -> Sent {
        Sent {
            scopes,
            due,
            made: self.clock.now(),
            ..Sent::default()
        }
    }
}

impl Change {
    /// The change as the protocol has it.
    pub fn intent(
        &self,
        directory: &Directory,
        decided_at: circlestore::Position,
    ) -> circlestore_protocol::Intent {
        use circlestore_protocol::{Intent, Role};
        let id = |circle: &u32| directory.circles[*circle as usize];
        match self {
            Self::Add { circle, users } => Intent::Add {
                circle: id(circle),
                users: directory.user_ids(users),
                role: Role::Member,
                decided_at,
                invited: Vec::new(),
            },
            Self::Remove { circle, users } => Intent::Remove {
                circle: id(circle),
                users: directory.user_ids(users),
                decided_at,
                destroy: false,
            },
            Self::Revoke { users } => Intent::Revoke {
                users: directory.user_ids(users),
                devices: Vec::new(),
            },
        }
    }
}
