//! Which of this device's entries are known to be in the log. Receipts can come out of order, and with gaps.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Position, Stamp, WriteId, message::EntryReceipt};

#[derive(Default)]
pub(in crate::sync) struct Receipts {
    /// Own entries known to be in the log, by number, while an earlier one is not yet known.
    ahead: BTreeMap<u64, Stamp>,
    /// The ids of the own entries heard of before `Welcome`.
    listed: BTreeSet<WriteId>,
    /// Where the latest of them is.
    latest_listed: Position,
    listing_ended: bool,
    /// An own entry that the device has not heard of may lie before its data cursor.
    lacks_receipts: bool,
}

impl Receipts {
    pub fn for_next_session(&self) -> Self {
        Self {
            lacks_receipts: self.lacks_receipts,
            ..Self::default()
        }
    }

    /// Moves `last` on, but never past an entry that the device has not heard of. Roster changes
    /// are read ahead of writes, and a write that was passed over would look unsent, and be saved
    /// twice.
    pub fn note(&mut self, EntryReceipt { stamp, position }: EntryReceipt, last: &mut Stamp) {
        if !self.listing_ended {
            self.listed.insert(stamp.id);
            self.latest_listed = self.latest_listed.max(position);
        }
        if stamp.number > last.number {
            self.ahead.insert(stamp.number, stamp);
        }
        // After a restart, a roster change may skip numbers.
        let follows = |last: Stamp, next: &Stamp| {
            next.number == last.number.saturating_add(1) || next.previous == last.id
        };
        while let Some(next) = self
            .ahead
            .first_entry()
            .filter(|it| follows(*last, it.get()))
        {
            *last = next.remove();
        }
    }

    /// Whether an entry is known to be in the log, while an earlier one is not.
    pub fn has_gap(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// If the relay no longer has the receipts of some own entries, `last` moves past them, and this
    /// returns how many they are, and the ids of the entries that follow the last of them.
    pub fn close_gap_in_receipts(&mut self, last: &mut Stamp) -> Option<(u64, BTreeSet<WriteId>)> {
        let ahead = std::mem::take(&mut self.ahead);
        let before = std::mem::replace(last, *ahead.values().next_back()?);
        let forgotten = (last.number).saturating_sub(before.number + ahead.len() as u64);
        // Audiences are trimmed at different times, so some receipts may be left between those that are gone.
        let numbers = (0..=last.number).rev();
        let following = numbers.map_while(|number| Some(ahead.get(&number)?.id));
        Some((forgotten, following.collect()))
    }

    pub fn was_listed(&self, id: WriteId) -> bool {
        self.listed.contains(&id)
    }

    /// The position of the latest own entry that was heard of before `Welcome`.
    pub fn latest_listed(&self) -> Position {
        self.latest_listed
    }

    pub fn has_ended_listing(&self) -> bool {
        self.listing_ended
    }

    /// Makes greetings ask for all receipts, until one has brought them.
    pub fn note_lack_of_receipts(&mut self) {
        self.lacks_receipts = true;
    }

    pub fn lacks_receipts(&self) -> bool {
        self.lacks_receipts
    }

    pub fn end_listing(&mut self) {
        self.lacks_receipts = false;
        (self.listed, self.listing_ended) = (BTreeSet::new(), true);
    }
}
