//! What every device of a run sent, was told and was delivered, and what the log held afterwards.
//!
//! It is plain data in the lab's own terms: devices, users and circles are numbers, and times are
//! microseconds on one clock. [`crate::check`] and [`crate::report`] read nothing else.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize, Serializer};

use crate::{contents::Summary, data::Class};

pub type Micros = u64;
pub type Position = u64;

/// An audience: a circle's number, or [`Scope::STORE`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Scope(pub u32);

impl Scope {
    pub const STORE: Self = Self(u32::MAX);

    pub fn of(circle: Option<u32>) -> Self {
        circle.map_or(Self::STORE, Self)
    }
}

impl std::fmt::Display for Scope {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if *self == Self::STORE {
            f.write_str("the store")
        } else {
            write!(f, "circle {}", self.0)
        }
    }
}

/// An entry, by its device and its id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name {
    pub device: u32,
    pub id: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct History {
    /// When the load began and ended.
    pub began: Micros,
    pub ended: Micros,
    /// When the apps that were open at the end had read it all, and the others were opened.
    pub all_opened: Micros,
    /// The history covers the log after `start`. Every device must have reached `end`.
    pub start: Position,
    pub end: Position,
    /// Each circle's users at `start`.
    pub members: Vec<Vec<u32>>,
    /// The log as a member of every circle read it back, once the run was over.
    pub log: Vec<Logged>,
    /// Whether a relay told that member that the log had lost its end.
    #[serde(default)]
    pub was_stopped: bool,
    /// In the order of their numbers. An author that is not among them is the store's founder.
    pub devices: Vec<Device>,
    pub blocks: Vec<Block>,
    /// Every entry that any device was shown, with where it was shown to be.
    pub sightings: BTreeSet<(Position, Name)>,
    /// The keys of the rows made during the run, for each distinct state in which an audience
    /// ended.
    #[serde(serialize_with = "as_pairs")]
    pub new_rows: BTreeMap<Summary, BTreeSet<String>>,
    pub glimpses: Vec<Glimpse>,
    /// Absent only if the schema has rules that plain SQLite cannot follow.
    pub model: Option<Modelled>,
}

/// What plain SQLite made of the whole log.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Modelled {
    /// The parts that lost.
    pub lost: BTreeSet<(Position, Scope)>,
    pub rows: BTreeMap<Scope, Summary>,
}

impl History {
    /// Takes in what another shard recorded.
    pub fn absorb(&mut self, other: Self) {
        self.devices.extend(other.devices);
        self.blocks.extend(other.blocks);
        self.sightings.extend(other.sightings);
        self.glimpses.extend(other.glimpses);
        self.new_rows.extend(other.new_rows);
    }

    /// Absent for the founder, and for any other device that took no part in the run.
    pub fn device(&self, number: u32) -> Option<&Device> {
        let found = self.devices.binary_search_by_key(&number, |it| it.number);
        found.ok().map(|index| &self.devices[index])
    }

    /// Which second of the load a time is in.
    pub fn second(&self, at: Micros) -> u64 {
        at.saturating_sub(self.began) / 1_000_000
    }

    /// Everything that any app made, with its device.
    pub fn sent(&self) -> impl Iterator<Item = (&Device, &Sent)> {
        self.devices
            .iter()
            .flat_map(|device| device.sent.iter().map(move |sent| (device, sent)))
    }
}

/// JSON has no map with such keys, and between shards a map and its pairs are the same bytes.
fn as_pairs<S: Serializer>(
    map: &BTreeMap<Summary, BTreeSet<String>>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(map)
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logged {
    pub position: Position,
    pub name: Name,
    pub body: Body,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// `changes` is false for the writes by which devices publish checkpoints.
    Write {
        parts: Vec<Part>,
        changes: bool,
    },
    Add {
        circle: Scope,
        users: Vec<u32>,
    },
    Remove {
        circle: Scope,
        users: Vec<u32>,
    },
    Revoke {
        users: Vec<u32>,
    },
    Open {
        scope: Scope,
        epoch: u32,
    },
    Other,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub scope: Scope,
    /// The oldest of the audience's keys that really opens it.
    pub opens_with: Option<u32>,
    pub deletes: u32,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Device {
    pub number: u32,
    pub user: u32,
    /// Which of the workload's links it is behind, if any, and the delay of that each way.
    pub link: Option<u8>,
    pub one_way: Micros,
    /// How far it had read when it began to record, and when the run ended.
    pub started: Position,
    pub reached: Position,
    /// In the order in which its app made them.
    pub sent: Vec<Sent>,
    /// What its app could not commit.
    pub refused: Vec<Refused>,
    /// In the order of their arrival. A light device's store parts are in [`History::blocks`]
    /// instead.
    pub deliveries: Vec<Delivery>,
    /// The keys that a light device gained: audience, epoch, and how far it then had read.
    pub keys: Vec<(Scope, u32, Position)>,
    /// The ranges of the log that it crossed by checkpoints.
    pub store_loads: Vec<(Position, Position)>,
    /// When it crossed each of those, and when a light device read each block whose arrival is not
    /// in [`History::blocks`].
    pub advances: Vec<Advance>,
    /// The ranges of the log for which a circle was hidden on a full device. Its app is told of no
    /// write in them.
    pub hidden: Vec<Hidden>,
    pub spells: Vec<Spell>,
    pub reloads: Vec<Reload>,
    pub connections: u32,
    /// Where the log ended when a relay last welcomed it. For a full device it may be later.
    pub last_welcome: Option<Position>,
    /// When and why a connection failed that a relay had accepted, and when an attempt failed before
    /// that.
    pub connections_lost: Vec<(Micros, String)>,
    pub attempts_failed: Vec<Micros>,
    /// What a light device sent and received during the load, as TCP's payload.
    pub bytes: [u64; 2],
    /// How often a relay refused a light device's entry for a closed epoch, and for a guard.
    pub stale_refusals: u32,
    pub guard_refusals: u32,
    /// What it found wrong with what a relay sent.
    pub complaints: Vec<String>,
    /// Only a full device has this.
    pub database: Option<Database>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Sent {
    pub id: u64,
    /// `None` for a membership change.
    pub class: Option<Class>,
    pub scopes: Vec<Scope>,
    /// The users whom a membership change adds, and those whom it removes or revokes.
    pub adds: Vec<u32>,
    pub removes: Vec<u32>,
    /// Whether it is a spanning write that cannot be sent from behind.
    pub needs_current_device: bool,
    /// The rows that it inserts and that nothing in the workload can delete.
    pub inserts: Vec<(Scope, String)>,
    pub deletes: u32,
    /// When the workload wanted it made, and when it was.
    pub due: Micros,
    pub made: Micros,
    pub saved: Option<Micros>,
    /// Where the relay told a light device that it is.
    pub position: Option<Position>,
    pub ended: Option<(Micros, Outcome)>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Applied,
    Lost(String),
    Rejected(String),
    /// An add was rejected as `Superseded`, and its outbox lists all its users as cancelled.
    Cancelled,
    /// A light device has read the log up to its entry. It has no rows to reach a verdict with.
    Read,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Refused {
    pub scopes: Vec<Scope>,
    pub error: String,
}

/// One part of a write, opened by a light device or decided by a full one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Delivery {
    pub position: Position,
    pub scope: Scope,
    pub at: Micros,
    /// Whether it came with the history of a circle that the device was loading.
    pub replayed: bool,
    /// Why it lost, on a full device.
    pub loss: Option<Box<str>>,
}

/// One distinct message with the store's writes, however many light devices were sent it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Block {
    pub after: Position,
    pub through: Position,
    pub positions: Vec<Position>,
    pub arrivals: Vec<Arrival>,
}

/// A block reaching some devices that were current, at one time less their link's delay.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Arrival {
    pub at: Micros,
    pub link: Option<u8>,
    pub devices: u32,
}

/// One device moving through the store's log.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Advance {
    pub after: Position,
    pub through: Position,
    pub at: Micros,
}

/// A time for which the workload kept an app closed or off screen.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Spell {
    pub closed: Micros,
    pub opened: Option<Micros>,
    pub current: Option<Micros>,
    /// Whether it was only off screen, and so still had to save its own writes at once.
    pub in_pocket: bool,
}

/// The positions after `after` and up to `through`, of one circle.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Hidden {
    pub circle: Scope,
    /// The last write to it that the device had been delivered.
    pub after: Position,
    /// How far the device had read the log. If the circle was in view until then, no write up to
    /// there is excused.
    pub read: Position,
    pub through: Position,
}

/// The load of a circle that the device was added to.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Reload {
    pub circle: Scope,
    pub began: Micros,
    pub ready: Micros,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Database {
    /// What SQL returned at the end, conflicts included.
    pub contents: BTreeMap<Scope, Summary>,
    /// The same without the conflicts.
    pub rows: BTreeMap<Scope, Summary>,
    /// How its attempt to write to a circle that it is not in ended: an error's name, or nothing.
    pub trespass: Option<Option<String>>,
}

/// One SQL statement's count of the rows of a write that was on its way.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Glimpse {
    pub device: u32,
    pub found: u32,
    pub rows: u32,
}

impl std::fmt::Display for Device {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "{} device {}",
            if self.database.is_some() {
                "full"
            } else {
                "light"
            },
            self.number
        )
    }
}

impl Device {
    pub fn close(&mut self, now: Micros) {
        self.leave_the_screen(now, false);
    }

    pub fn pocket(&mut self, now: Micros) {
        self.leave_the_screen(now, true);
    }

    fn leave_the_screen(&mut self, now: Micros, in_pocket: bool) {
        match self.spells.last_mut() {
            Some(spell @ Spell { opened: None, .. }) => spell.in_pocket &= in_pocket,
            _ => self.spells.push(Spell {
                closed: now,
                opened: None,
                current: None,
                in_pocket,
            }),
        }
    }

    pub fn is_closed(&self) -> bool {
        self.spells
            .last()
            .is_some_and(|it| it.opened.is_none() && !it.in_pocket)
    }

    pub fn is_in_pocket(&self) -> bool {
        self.spells
            .last()
            .is_some_and(|it| it.opened.is_none() && it.in_pocket)
    }

    pub fn open(&mut self, now: Micros) {
        self.spells
            .last_mut()
            .map(|spell| spell.opened.get_or_insert(now));
    }

    pub fn became_current(&mut self, now: Micros) {
        let open = self
            .spells
            .last_mut()
            .filter(|spell| spell.opened.is_some());
        open.map(|spell| spell.current.get_or_insert(now));
    }

    pub fn loaded(&mut self, after: Position, through: Position, at: Micros) {
        self.store_loads.push((after, through));
        self.advances.push(Advance { after, through, at });
    }

    pub fn has_loaded_past(&self, position: Position) -> bool {
        self.store_loads
            .iter()
            .any(|(after, through)| *after < position && position <= *through)
    }

    pub fn was_hidden(&self, circle: Scope, position: Position) -> bool {
        self.hidden
            .iter()
            .any(|it| it.circle == circle && it.after < position && position <= it.through)
    }

    /// The share of the load's time for which its app was on screen.
    pub fn share_of_time_open(&self, history: &History) -> f64 {
        1.0 - self.share_of_time_in(history, |_| true)
    }

    /// The share of the load's time that it spent in the chosen spells.
    pub fn share_of_time_in(&self, history: &History, is_chosen: fn(&&Spell) -> bool) -> f64 {
        let History { began, ended, .. } = *history;
        let within = |at: Micros| at.clamp(began, ended);
        let lengths = self.spells.iter().filter(is_chosen);
        let lengths = lengths.map(|it| within(it.opened.unwrap_or(ended)) - within(it.closed));
        lengths.sum::<Micros>() as f64 / (ended - began).max(1) as f64
    }

    /// Whether its app is open and has caught up. A failure of the network or a relay does not
    /// change this.
    pub fn is_live(&self) -> bool {
        self.spells
            .last()
            .is_none_or(|spell| spell.current.is_some())
    }
}
