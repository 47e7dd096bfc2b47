//! How long each write took to be saved and decided, and what is common to all waits.
//!
//! A wait starts when the write was due, not when a busy device got round to it, and leaves out the
//! delay of the links that it crossed. Each has a [`Standing`], which decides the figures that it is
//! in. A relay's failure excuses nothing. What never happened counts in every figure, as infinite.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    history::{Device, History, Micros, Outcome, Sent, Spell},
    latency::Latency,
};

/// A write is single if its device made no other within this time, before or after.
const ALONE: Micros = 1_000_000;

/// The state of the app at one end of a wait. A wait has the lower of its two ends' standings.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It was closed when the write was due, or is a reader that was off screen. Nobody waited.
    Closed,
    /// It was open when the write was due, but was still catching up, or was closed before the end.
    Open,
    /// It was open and current all through.
    Current,
}

/// What a write had to wait for before it could be sent. The first that fits is its kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteKind {
    /// A spanning write that only a device which is current can send.
    NeedsCurrentDevice,
    /// It was made while one of those was unsaved on its device.
    BehindSuchAWrite,
    FromAPocket,
    FromTheScreen,
}

/// One kind of wait: all of them, and those of the writes that were due in each second.
#[derive(Default, Serialize, Deserialize)]
pub struct Series {
    pub all: Latency,
    pub by_second: BTreeMap<u64, Latency>,
}

impl Series {
    pub fn absorb(&mut self, second: u64, latency: &Latency) {
        self.all.absorb(latency);
        self.by_second
            .entry(second)
            .or_insert_with(Latency::coarse)
            .absorb(latency);
    }

    fn record(&mut self, second: u64, wait: Option<Micros>) {
        self.all.record_wait(wait, 1);
        self.by_second
            .entry(second)
            .or_insert_with(Latency::coarse)
            .record_wait(wait, 1);
    }
}

/// The waits of the apps that made the writes.
#[derive(Default)]
pub struct Waits {
    /// How many writes were not rejected, and how many of those full devices made.
    pub writes: u64,
    pub writes_on_full: u64,
    pub late_start: Latency,
    pub saved: Series,
    pub saved_in_open_apps: Latency,
    pub saved_singly: Latency,
    /// Of a full device's writes while it loaded a circle that it had joined.
    pub saved_during_a_reload: Latency,
    pub saved_by_link: BTreeMap<Option<u8>, Latency>,
    pub saved_by_kind: BTreeMap<(Option<u8>, WriteKind), Latency>,
    pub verdict: Series,
    pub membership: Series,
}

impl Waits {
    pub fn new(history: &History) -> Self {
        let mut waits = Self::default();
        for device in &history.devices {
            let author = Author::new(device);
            for index in 0..device.sent.len() {
                waits.add(&author, index, history);
            }
        }
        waits
    }

    fn add(&mut self, author: &Author, index: usize, history: &History) {
        let (device, sent) = (author.device, &author.device.sent[index]);
        self.late_start
            .record_micros(sent.made.saturating_sub(sent.due), 1);
        let (second, ended) = (
            history.second(sent.due),
            sent.ended.as_ref().map(|(at, _)| *at),
        );
        let wait = |at: Option<Micros>| Some(at?.saturating_sub(sent.due + 2 * device.one_way));
        let standing =
            |at: Option<Micros>| at.map_or(Standing::Current, |at| author.standing(sent.due, at));
        if sent.class.is_none() {
            if standing(ended) == Standing::Current {
                self.membership.record(second, wait(ended));
            }
            return;
        }
        if let Some((_, Outcome::Rejected(_))) = sent.ended {
            return;
        }
        let (is_full, saved) = (device.database.is_some(), wait(sent.saved));
        self.writes += 1;
        self.writes_on_full += u64::from(is_full);
        if is_full && standing(ended) == Standing::Current {
            self.verdict.record(second, wait(ended));
        }
        if standing(sent.saved) >= Standing::Open {
            self.saved_in_open_apps.record_wait(saved, 1);
        }
        if standing(sent.saved) < Standing::Current {
            return;
        }
        self.saved.record(second, saved);
        self.saved_by_link
            .entry(device.link)
            .or_default()
            .record_wait(saved, 1);
        self.saved_by_kind
            .entry((device.link, author.kind_of(sent)))
            .or_default()
            .record_wait(saved, 1);
        let is_near = |other: usize| {
            device
                .sent
                .get(other)
                .is_some_and(|other| other.due.abs_diff(sent.due) < ALONE)
        };
        if !is_near(index.wrapping_sub(1)) && !is_near(index + 1) {
            self.saved_singly.record_wait(saved, 1);
        }
        if is_full
            && device
                .reloads
                .iter()
                .any(|it| (it.began..it.ready).contains(&sent.due))
        {
            self.saved_during_a_reload.record_wait(saved, 1);
        }
    }
}

/// A device, as the maker of writes. Being in a pocket is no excuse for saving them late.
pub struct Author<'a> {
    pub device: &'a Device,
    /// Each time that its app was closed, and when it was next current with nothing left to save.
    closings: Vec<(&'a Spell, Option<Micros>)>,
}

impl<'a> Author<'a> {
    pub fn new(device: &'a Device) -> Self {
        let closings = device.spells.iter().filter(|spell| !spell.in_pocket);
        Self {
            device,
            closings: closings
                .map(|spell| (spell, settled(device, spell)))
                .collect(),
        }
    }

    fn kind_of(&self, sent: &Sent) -> WriteKind {
        let holds_it_up = |earlier: &Sent| {
            earlier.needs_current_device
                && earlier.due < sent.due
                && answered(earlier).is_none_or(|at| at > sent.due)
        };
        let is_in_pocket = |spell: &Spell| {
            spell.in_pocket
                && spell.closed <= sent.due
                && spell.opened.is_none_or(|at| at > sent.due)
        };
        if sent.needs_current_device {
            WriteKind::NeedsCurrentDevice
        } else if self.device.sent.iter().any(holds_it_up) {
            WriteKind::BehindSuchAWrite
        } else if self.device.spells.iter().any(is_in_pocket) {
            WriteKind::FromAPocket
        } else {
            WriteKind::FromTheScreen
        }
    }

    /// It is current only once it has got through the outbox that it came back with.
    pub fn standing(&self, due: Micros, until: Micros) -> Standing {
        let latest = |at: Micros| self.closings.iter().rfind(|(spell, _)| spell.closed <= at);
        if latest(until).is_none_or(|(_, settled)| settled.is_some_and(|since| since < due)) {
            Standing::Current
        } else {
            standing_at(latest(due).map(|(spell, _)| *spell), due)
        }
    }
}

/// A device's standing as the reader of a write that was due at one time and arrived at another.
pub fn standing_of_reader(device: &Device, due: Micros, arrived: Micros) -> Standing {
    let latest = |at: Micros| device.spells.iter().rfind(|spell| spell.closed <= at);
    if latest(arrived).is_none_or(|spell| spell.current.is_some_and(|since| since < due)) {
        Standing::Current
    } else {
        standing_at(latest(due), due)
    }
}

/// Whether an app was open at a time, given the last spell that had begun by then.
fn standing_at(latest: Option<&Spell>, at: Micros) -> Standing {
    if latest.is_none_or(|spell| spell.opened.is_some_and(|opened| opened <= at)) {
        Standing::Open
    } else {
        Standing::Closed
    }
}

/// When a device that came back was first current with nothing left to save, however much it wrote
/// meanwhile.
pub fn settled(device: &Device, spell: &Spell) -> Option<Micros> {
    let mut settled = spell.current?;
    for sent in &device.sent {
        if sent.due <= settled {
            settled = settled.max(answered(sent)?);
        }
    }
    Some(settled)
}

/// When a write was saved or rejected.
pub fn answered(sent: &Sent) -> Option<Micros> {
    sent.saved.or(sent.ended.as_ref().map(|(at, _)| *at))
}
