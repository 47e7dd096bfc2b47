//! Losing the end of a [`World`]'s log, and the part of a device in resuming it.

use circlestore_protocol::{message::*, *};
use circlestore_relay::{mark_as_restored, testing::Memory};
use futures_util::FutureExt;

use crate::{device::Device, publishing::Published, world::*};

pub const FROM_THE_BEST: Option<Choice> = Some(Choice::Store { from: None });

impl Device {
    /// The chain and the numbers of the writes that it has read.
    pub fn state_of(&self, audience: Audience) -> SourceState {
        let (mut chain, mut numbers) = (Chain::default(), AuthorSequences::default());
        for (position, entry) in &self.writes {
            let part = entry.write().unwrap().part(audience);
            if let Some(part) = part.filter(|_| !self.rosters.has_dropped(audience, *position)) {
                let entry = self.rosters.verify(entry.clone()).unwrap();
                chain.extend_with_part(&entry, part, *position);
                let author = self.rosters.enrolment(entry.author);
                numbers.note(author, SequenceNumbers::of(&entry));
            }
        }
        SourceState {
            audience,
            chain,
            numbers,
        }
    }

    pub fn report(&self) -> Report {
        let circles = self.rosters.circles().map(|(circle, _)| circle.into());
        let describe = |audience| {
            let (roster, chain) = (self.rosters.chain(audience)?, self.state_of(audience).chain);
            let own = self.writes.iter().filter(|(_, it)| {
                it.author == self.id() && it.write().unwrap().part(audience).is_some()
            });
            let copy = CopyReport {
                last: chain.last(),
                head: chain.head(),
                needs: self.needs,
                own: own.map(|(position, _)| *position).collect(),
            };
            let access = self.rosters.access(self.id(), audience, Rosters::NOW);
            Some(AudienceReport {
                audience,
                roster: roster.head(),
                roster_last: roster.last(),
                copy: access.map(|_| copy),
            })
        };
        Report {
            terms: self.log_terms.clone(),
            roster: self.roster,
            data: self.data.position,
            audiences: [STORE]
                .into_iter()
                .chain(circles)
                .filter_map(describe)
                .collect(),
            ..Report::default()
        }
    }

    /// Its next entry skips past all that a relay may have lost.
    fn skip_numbers(&mut self) {
        self.stamp.number = (self.stamp.number + 1).next_multiple_of(1 << 32);
    }
}

impl World {
    /// Every device has read all of it.
    pub fn backup(&mut self) -> Memory {
        self.settle();
        self.engine.backup()
    }

    pub fn settle(&mut self) {
        self.pass(1000);
        for who in 0..self.devices.len() {
            self.send(who, &ToRelay::Ping(0));
            self.read(who);
            self[who].inbox.clear();
        }
    }

    /// Starts a relay that does not know that its files are old.
    pub fn copy_back(&mut self, backup: &Memory) {
        self.engine = backup.backup();
        self.restart_as_another();
    }

    pub fn restore(&mut self, backup: &Memory) {
        self.engine = backup.backup();
        let marked = mark_as_restored(self[ADA].store(), &self.engine).now_or_never();
        marked.unwrap().unwrap();
        self.restart_as_another();
    }

    pub fn ask_with(&mut self, who: usize, report: Report) -> Standing {
        match self.ask(who, &ToRelay::Report(report.into())) {
            ToDevice::Standing(standing) => *standing,
            other => panic!("{other:?}"),
        }
    }

    /// Reports, and returns whatever changes the relay then wants.
    pub fn choose(&mut self, who: usize, choice: Option<Choice>) -> Standing {
        self.read(who);
        let mut report = Report {
            choice,
            wants_all: true,
            ..self[who].report()
        };
        loop {
            let standing = self.ask_with(who, report.clone());
            let is_wanted = |it: &&StampedChange| {
                let audience = it.entry.roster().unwrap().audience;
                (standing.wanted.iter()).any(|(of, after)| *of == audience && it.position > *after)
            };
            report.changes = self[who]
                .changes
                .iter()
                .filter(is_wanted)
                .cloned()
                .collect();
            if report.changes.is_empty() {
                return standing;
            }
        }
    }

    pub fn report(&mut self, who: usize) -> Standing {
        self.choose(who, None)
    }

    /// Connects a device that may not follow the log, and has it report.
    pub fn part(&mut self, who: usize) -> Standing {
        assert_eq!(self.reconnect(who), [ToDevice::Parted]);
        self.report(who)
    }

    pub fn sign(&mut self, who: usize, change: &RosterChange) -> Result<Position, Refusal> {
        let device = &mut self[who];
        if change.audience == STORE {
            device.skip_numbers();
        }
        let before = device.stamp;
        device.stamp = before.followed_by(WriteId(rand::random()));
        let body = Body::Roster(change.clone().into());
        let entry = Entry::sign(device.store(), &device.identity, device.stamp, body);
        let wraps = Vec::new();
        self.post(who, &Submission { entry, wraps });
        match self.answer(who) {
            Some(ToDevice::Saved(receipt)) => Ok(receipt.position),
            Some(ToDevice::Refused { refusal, .. }) => {
                self[who].stamp = before;
                Err(refusal)
            }
            other => panic!("{other:?}"),
        }
    }

    /// Signs the one resume that a choice gives.
    pub fn resume(&mut self, who: usize, choice: Option<Choice>) -> Resume {
        let standing = self.choose(who, choice);
        let [change] = &standing.to_sign[..] else {
            panic!("{standing:?}")
        };
        self.sign(who, change).unwrap();
        self.read(who);
        *change.change.resume().unwrap()
    }

    /// Reads the log's rosters from nothing, and keeps the writes that stay. Returns what the device is
    /// told when it then asks for data.
    pub fn follow(&mut self, who: usize) -> Vec<ToDevice> {
        let old = self[who].clone();
        let shared = match self.reconnect(who)[..] {
            [ToDevice::Parted] => self.report(who).shared,
            _ => old.data.position,
        };
        let mut new = Device::new(old.identity, old.rosters.id());
        new.rosters_only = true;
        self.greet(&mut new);
        new.rosters_only = false;
        (new.stamp, new.needs, new.writes) = (old.stamp, old.needs, old.writes);
        new.data.position = old.data.position.min(shared);
        new.writes.retain(|position, _| *position <= shared);
        new.skip_numbers();
        self[who] = new;
        self.reconnect(who)
    }

    /// Does all that a source must, once it has followed the store's resume.
    pub fn publish_as_source(&mut self, who: usize, audience: Audience) -> Published {
        self.send_state(who, audience);
        self.open(who, audience);
        self.full_checkpoint(who, audience)
    }

    pub fn send_state(&mut self, who: usize, audience: Audience) {
        self.read(who);
        let state = self[who].state_of(audience);
        self.lengths.insert(audience, state.chain.head().length);
        let report = Report {
            states: vec![state],
            ..self[who].report()
        };
        self.ask_with(who, report);
    }

    pub fn try_to_write(&mut self, who: usize, audience: Audience) -> Result<Position, Refusal> {
        self.read(who);
        let before = self[who].stamp;
        let write = self[who].write(&[audience]);
        let outcome = self.submit(who, &write);
        if outcome.is_err() {
            self[who].stamp = before;
        }
        outcome
    }
}
