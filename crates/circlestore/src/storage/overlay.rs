//! Which undecided writes are in the app's tables, and taking them off.
//!
//! Between transactions all of them are on: the tables hold the confirmed rows, with each write
//! applied in the outbox's order. Within a transaction some may be off. Each write that is still on
//! then has the outcome that it would have if those were not in the outbox. That stays true because
//! a write comes off only together with every later write that overlaps its footprint.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
};

use circlestore_protocol::codec::decode;
use circlestore_rows::{Access, Error, LaterWrites, Result, ShownRows};
use rusqlite::Connection;
use serde::de::DeserializeOwned;

use super::{Item, Outbox, footprint_index::FootprintIndex, stored_undo};

/// The state of the undecided writes in the open transaction.
#[derive(Default)]
pub(super) struct Overlay {
    off: Off,
    /// It is built when a fold first needs it, so a device that only queues writes never has one.
    index: Option<FootprintIndex>,
    /// The migration that has met the very rows on which the writes were last shown, while they are off.
    pub met_by: Option<circlestore_protocol::Position>,
    /// What the writes that have been converted for it so far had changed.
    pub earlier_edits: circlestore_rows::EarlierEdits,
}

enum Off {
    /// The writes with these `seq`s.
    Some(BTreeSet<i64>),
    All,
}

impl Default for Off {
    fn default() -> Self {
        Self::Some(BTreeSet::new())
    }
}

/// The writes that come after one place in the outbox, for a fold to take off.
pub(super) struct WritesAfter<'a> {
    overlay: RefCell<&'a mut Overlay>,
    outbox: &'a Outbox,
    seq: i64,
    /// How often the fold has had to read again, and how many accesses it had made for nothing.
    repeats: Cell<u32>,
    wasted: Cell<usize>,
}

/// A fold may read again so many times at any cost. An ordinary one needs no more.
const FREE_REPEATS: u32 = 2;

impl LaterWrites for WritesAfter<'_> {
    fn make_way(&self, rows: ShownRows<'_>, accesses: &[Access]) -> Result<bool> {
        let mut overlay = self.overlay.borrow_mut();
        if !overlay.take_off_overlapping(rows, self.outbox, self.seq, accesses)? {
            return Ok(false);
        }
        self.repeats.update(|count| count + 1);
        self.wasted.update(|count| count + accesses.len());
        // A fold stops at its first broken rule, so each repeat may find only one more write in its
        // way. Once the repeats have cost as much as putting every write back, all are taken off.
        if self.repeats.get() > FREE_REPEATS && self.wasted.get() > self.outbox.accesses() {
            overlay.take_off_all_after(rows, self.outbox, self.seq)?;
        }
        Ok(true)
    }
}

impl Overlay {
    /// Whether the item is a write that is on. That includes one that does not hold, and so has
    /// changed no row.
    pub fn is_on(&self, item: &Item) -> bool {
        match &self.off {
            Off::Some(off) => item.task.is_write() && !off.contains(&item.seq),
            Off::All => false,
        }
    }

    pub fn has_writes_off(&self) -> bool {
        !matches!(&self.off, Off::Some(off) if off.is_empty())
    }

    /// `None` if no write after the item `seq` can be on.
    pub fn writes_after<'a>(&'a mut self, outbox: &'a Outbox, seq: i64) -> Option<WritesAfter<'a>> {
        let has_later = outbox.items().back().is_some_and(|last| last.seq > seq);
        (has_later && matches!(self.off, Off::Some(_))).then(|| WritesAfter {
            overlay: RefCell::new(self),
            outbox,
            seq,
            repeats: Cell::new(0),
            wasted: Cell::new(0),
        })
    }

    pub fn take_all_off(&mut self, rows: ShownRows<'_>, outbox: &Outbox) -> Result<()> {
        if matches!(self.off, Off::Some(_)) {
            for item in outbox.items().iter().rev().filter(|it| self.is_on(it)) {
                undo(rows, item)?;
            }
            self.note_all_off();
        }
        Ok(())
    }

    pub fn note_all_off(&mut self) {
        (self.off, self.index) = (Off::All, None);
    }

    /// Takes a write off, if it is on, after the later ones that overlap it.
    pub fn take_off(&mut self, rows: ShownRows<'_>, outbox: &Outbox, item: &Item) -> Result<()> {
        match self.is_on(item) {
            true => self.take_off_with_followers(rows, outbox, BTreeSet::from([item.seq])),
            false => Ok(()),
        }
    }

    /// Takes off the writes after `seq` that overlap the accesses. Returns whether there was one.
    pub fn take_off_overlapping(
        &mut self,
        rows: ShownRows<'_>,
        outbox: &Outbox,
        seq: i64,
        accesses: &[Access],
    ) -> Result<bool> {
        let found = self.find_overlapping(rows.connection(), outbox, seq, accesses)?;
        let is_any = !found.is_empty();
        self.take_off_with_followers(rows, outbox, found)?;
        Ok(is_any)
    }

    /// Notes that a write's rows stay in the tables as confirmed ones.
    pub fn note_confirmed(&mut self, seq: i64) {
        self.note_off(seq);
    }

    /// The next write to put back after the item `seq`. It may have left the outbox.
    pub fn next_to_put_back(&mut self, outbox: &Outbox, seq: i64) -> Option<i64> {
        let next = match &mut self.off {
            Off::Some(off) => off.pop_first(),
            Off::All => outbox.item_after(seq).map(|item| item.seq),
        };
        if next.is_none() {
            self.off = Off::default();
            self.index.take_if(|index| index.is_stale(outbox));
        }
        next
    }

    pub fn note_put_back(&mut self, seq: i64, footprint: &[Access]) {
        if let Some(index) = &mut self.index {
            index.add_again(seq, footprint);
        }
    }

    fn take_off_all_after(&mut self, rows: ShownRows<'_>, outbox: &Outbox, seq: i64) -> Result<()> {
        for item in outbox.items().iter().rev().take_while(|it| it.seq > seq) {
            if self.is_on(item) {
                undo(rows, item)?;
                self.note_off(item.seq);
            }
        }
        Ok(())
    }

    pub fn note_off(&mut self, seq: i64) {
        if let Off::Some(off) = &mut self.off {
            off.insert(seq);
        }
    }

    fn take_off_with_followers(
        &mut self,
        rows: ShownRows<'_>,
        outbox: &Outbox,
        mut due: BTreeSet<i64>,
    ) -> Result<()> {
        let mut shown = Vec::new();
        while let Some(seq) = due.pop_first() {
            self.note_off(seq);
            // A write that does not hold has changed nothing that a later one could have used.
            if let Some(item) = outbox.item_at(seq).filter(|item| item.showing.is_shown()) {
                let footprint: Vec<Access> = stored(rows.connection(), "footprint", seq)?;
                due.extend(self.find_overlapping(rows.connection(), outbox, seq, &footprint)?);
                shown.push(item);
            }
        }
        shown
            .into_iter()
            .rev()
            .try_for_each(|item| undo(rows, item))
    }

    /// The caller must take off all that this returns, since the index has forgotten the overlaps.
    fn find_overlapping(
        &mut self,
        connection: &Connection,
        outbox: &Outbox,
        seq: i64,
        accesses: &[Access],
    ) -> Result<BTreeSet<i64>> {
        if matches!(self.off, Off::All) || outbox.item_after(seq).is_none() {
            return Ok(BTreeSet::new());
        }
        self.index.take_if(|index| !index.has_room_for(outbox));
        let index = self
            .index
            .get_or_insert_with(|| FootprintIndex::new(outbox));
        index.catch_up(outbox, |seq| stored(connection, "footprint", seq))?;
        let mut found = index.take_overlapping(seq, accesses);
        found.retain(|&seq| outbox.item_at(seq).is_some_and(|item| self.is_on(item)));
        Ok(found)
    }
}

fn undo(rows: ShownRows<'_>, item: &Item) -> Result<()> {
    match item.showing.is_shown() {
        true => rows.undo(&stored_undo::load(rows.connection(), item.seq)?),
        false => Ok(()),
    }
}

/// Decodes one of the large columns of a queued write.
pub(super) fn stored<T: DeserializeOwned>(
    connection: &Connection,
    column: &str,
    seq: i64,
) -> Result<T> {
    let sql = format!("SELECT {column} FROM circlestore__queue WHERE seq = ?");
    let decoded = connection
        .prepare_cached(&sql)?
        .query_row([seq], |row| Ok(decode(row.get_ref(0)?.as_blob()?)))?;
    decoded.map_err(|_| Error::Damaged("outbox"))
}
