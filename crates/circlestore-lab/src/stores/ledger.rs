//! What one store's devices have sent and been told. Every answer of a relay is checked against it.
//!
//! Only a wrong answer is a violation. A device that has been told less than the others is behind.

use std::collections::{BTreeMap, HashMap};

use circlestore_protocol::{DeviceId, Entry, Position, WriteId, message::PositionedEntry};
use tokio::time::Instant;

use super::report::Phase;

/// When a write was due. Its waits count from then, however late its device sent it.
#[derive(Debug, Clone, Copy)]
pub struct Due {
    pub phase: Phase,
    pub at: Instant,
}

pub struct Write {
    entry: Entry,
    pub due: Due,
    position: Option<Position>,
    /// When its author heard that it was saved.
    pub saved_at: Option<Instant>,
    /// How long it took to reach each of the other devices that have it, in microseconds.
    pub visible_after: Vec<u32>,
}

#[derive(Default)]
pub struct Ledger {
    writes: HashMap<WriteId, Write>,
    log: BTreeMap<Position, WriteId>,
    violations: Vec<String>,
}

/// How far a device has read, and how many writes it was sent on the way.
#[derive(Debug, Clone, Copy, Default)]
pub struct Reading {
    pub through: Position,
    pub writes: usize,
}

impl Ledger {
    pub fn note_sent(&mut self, entry: Entry, due: Due) {
        let id = entry.stamp.id;
        let write = Write {
            entry,
            due,
            position: None,
            saved_at: None,
            visible_after: Vec::new(),
        };
        self.writes.insert(id, write);
    }

    pub fn note_saved(&mut self, id: WriteId, position: Position) {
        if let Some(write) = self.place(id, position) {
            write.saved_at.get_or_insert_with(Instant::now);
        }
    }

    /// Takes in a block that covers the positions after the first, through the second. Its writes count as
    /// having become visible only if a `reader` is named.
    pub fn note_block(
        &mut self,
        reader: Option<DeviceId>,
        reading: &mut Reading,
        (after, through): (Position, Position),
        entries: &[PositionedEntry],
    ) {
        if after != reading.through || through < after {
            self.violated(format!(
                "a block after {after} followed {}",
                reading.through
            ));
        }
        let (mut last, now) = (after, Instant::now());
        for PositionedEntry { position, entry } in entries {
            if *position <= std::mem::replace(&mut last, *position) || *position > through {
                self.violated(format!("the write at {position} came out of order"));
            }
            match self.place(entry.stamp.id, *position) {
                Some(write) if write.entry != *entry => {
                    self.violated(format!("the write at {position} was altered"));
                }
                Some(write) if reader.is_some_and(|it| it != entry.author) => {
                    (write.visible_after).push((now - write.due.at).as_micros() as u32);
                }
                _ => {}
            }
        }
        reading.through = through;
        reading.writes += entries.len();
    }

    /// `known` is what [`Self::head`] was before the device greeted the relay.
    pub fn note_welcome(&mut self, head: Position, known: Position) {
        if head < known {
            self.violated(format!(
                "a relay said that the log ends at {head}, not {known}"
            ));
        }
    }

    /// The highest position that any device has heard of.
    pub fn head(&self) -> Position {
        self.log.keys().next_back().copied().unwrap_or_default()
    }

    /// Whether every write is in the log, and a device has read past them all.
    pub fn is_current(&self, reading: Reading) -> bool {
        self.log.len() == self.writes.len() && reading.through >= self.head()
    }

    pub fn writes(&self) -> impl Iterator<Item = &Write> {
        self.writes.values()
    }

    /// All that was wrong, given how far each device had read at the end.
    pub fn violations(&self, readings: &[Reading]) -> Vec<String> {
        let mut found = self.violations.clone();
        for Reading { through, writes } in readings {
            let saved = self.log.range(..=through).count();
            if saved != *writes {
                found.push(format!(
                    "a device got {writes} of {saved} writes through {through}"
                ));
            }
        }
        let mut numbers = HashMap::new();
        for (position, id) in &self.log {
            let Entry { author, stamp, .. } = &self.writes[id].entry;
            let before = numbers.insert(author, stamp.number);
            if before.is_some_and(|it| it >= stamp.number) {
                found.push(format!(
                    "the write at {position} is out of its author's order"
                ));
            }
        }
        found
    }

    /// A write has one position, and a position has one write.
    fn place(&mut self, id: WriteId, position: Position) -> Option<&mut Write> {
        let Some(write) = self.writes.get_mut(&id) else {
            (self.violations).push(format!("no device of this store wrote {position}"));
            return None;
        };
        if write.position != Some(position)
            && (write.position.replace(position).is_some()
                || self.log.insert(position, id).is_some())
        {
            (self.violations).push(format!("relays disagree about position {position}"));
        }
        Some(write)
    }

    fn violated(&mut self, what: String) {
        self.violations.push(what);
    }
}

#[cfg(test)]
mod tests {
    use circlestore_protocol::{
        Composer, Identity, Intent, Keyring, Rosters, Stamp, Start, StoreFormat,
    };

    use super::*;

    /// A ledger whose author has been told that two entries are at positions 1 and 2.
    fn two_saved() -> (Ledger, [PositionedEntry; 2]) {
        let identity = &Identity::generate(&mut rand::rng());
        let composer = Composer {
            identity,
            rosters: &Rosters::new(identity.keys().store()),
            keyring: &Keyring::default(),
        };
        let found = Intent::Found {
            name: "ada".into(),
            schema: String::new(),
            start: Start::new(StoreFormat::NEWEST, false),
        };
        let first = Stamp::first(WriteId([1; 8]));
        let entry = composer
            .change(first, &found, &mut rand::rng())
            .unwrap()
            .entry;
        let mut ledger = Ledger::default();
        let entries = [first, first.followed_by(WriteId([2; 8]))].map(|stamp| {
            let (mut entry, position) = (entry.clone(), Position(stamp.number));
            entry.stamp = stamp;
            let due = Due {
                phase: Phase::Steady,
                at: Instant::now(),
            };
            ledger.note_sent(entry.clone(), due);
            ledger.note_saved(stamp.id, position);
            PositionedEntry { position, entry }
        });
        (ledger, entries)
    }

    /// Whether a device that is sent this block is current, and whether anything was wrong.
    fn verdict(mut ledger: Ledger, through: u64, entries: &[PositionedEntry]) -> (bool, bool) {
        let mut reading = Reading::default();
        ledger.note_block(
            None,
            &mut reading,
            (Position(0), Position(through)),
            entries,
        );
        (
            ledger.is_current(reading),
            !ledger.violations(&[reading]).is_empty(),
        )
    }

    #[test]
    fn a_slow_device_is_neither_current_nor_a_violation() {
        let (ledger, entries) = two_saved();
        assert_eq!(verdict(ledger, 1, &entries[..1]), (false, false));
        let (ledger, entries) = two_saved();
        assert_eq!(verdict(ledger, 2, &entries), (true, false));
    }

    #[test]
    fn a_write_that_is_skipped_moved_altered_or_from_another_store_is_a_violation() {
        let harms: [fn(&mut Vec<PositionedEntry>); 4] = [
            |entries| drop(entries.remove(0)),
            |entries| entries[1].position = Position(3),
            |entries| entries[1].entry.stamp.number = 9,
            |entries| entries[1].entry.stamp.id = WriteId([9; 8]),
        ];
        for harm in harms {
            let (ledger, entries) = two_saved();
            let mut entries = entries.to_vec();
            harm(&mut entries);
            assert!(verdict(ledger, 3, &entries).1);
        }
    }

    #[test]
    fn a_relay_that_answers_before_it_has_caught_up_is_a_violation() {
        let (mut ledger, _) = two_saved();
        ledger.note_welcome(Position(1), ledger.head());
        assert_eq!(ledger.violations(&[]).len(), 1);
    }
}
