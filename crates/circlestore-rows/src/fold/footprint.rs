//! What the fold of one write has read and changed, and so which other writes it commutes with.
//!
//! Two writes whose footprints do not overlap have the same verdicts and leave the same rows in
//! either order. So a write can be folded *beneath* undecided writes while they stay in the tables,
//! and only those that it overlaps have to be taken off first.
//!
//! Every access of the fold to the app's tables and to conflicts must be noted here. A footprint may
//! be larger than the truth, which only costs time, but never smaller.

use std::cell::{Cell, RefCell};

use circlestore_protocol::{Audience, Position, WriteId};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{Fold, Undo};
use crate::{
    Result,
    key::Key,
    schema::{KeyColumn, Table},
    state::{edit::RowEdit, tables::Tables},
    value::{Row, pack},
};

/// How a write uses something.
#[derive(Clone, Copy)]
enum Mode {
    /// It relies on it. This overlaps the other two modes.
    Read = 0,
    /// It claims a unique value. Two claims need not overlap, since SQLite refuses the second.
    Claim = 1,
    /// This overlaps every mode.
    Change = 2,
}

/// The bits of an [`Access`] that hold its mode.
const MODE_BITS: u64 = 0b11;

/// What a write can use.
#[derive(Serialize)]
enum Subject<'a> {
    /// The row with this primary key, and its version.
    Row(&'a Key),
    /// That some row has this value for others to reference.
    Parent(&'a Key),
    /// A value of the table's unique key with this index.
    Unique(usize, &'a Key),
    /// The conflicts and the records of deleted rows that one write left in one audience.
    Conflicts(Audience, Position),
    /// Whether an earlier write of this device holds.
    Outcome(WriteId),
    /// The list of all conflicts. A write that takes some away only reads it, so that two such writes commute.
    AllConflicts,
    /// Whether a hand-over has been settled.
    Handover(crate::HandoverId),
}

/// One use of one thing, as a short hash of the thing and the mode.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Access(u64);

impl Access {
    /// How many bits its [number](Self::number) has. Among four million, a given access shares its
    /// hash with another once in 70,000 times, and a write is then needlessly applied again.
    pub const BITS: u32 = 40;

    fn new(subject: &Subject<'_>, mode: Mode) -> Self {
        let hash = blake3::hash(&pack(Vec::with_capacity(96), subject));
        let hash = u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]));
        Self(hash >> (u64::BITS - Self::BITS)).in_mode(mode)
    }

    fn in_mode(self, mode: Mode) -> Self {
        Self(self.0 & !MODE_BITS | mode as u64)
    }

    fn is(self, mode: Mode) -> bool {
        self.0 & MODE_BITS == mode as u64
    }

    /// What overlaps the writes that build on the write `id`.
    pub fn to_outcome_of(id: WriteId) -> Self {
        Self::new(&Subject::Outcome(id), Mode::Change)
    }

    /// What a write has if it may have changed the row with this primary key.
    pub(crate) fn changing_row(primary_key: &Key) -> Self {
        Self::new(&Subject::Row(primary_key), Mode::Change)
    }

    /// What a write has if it may have inserted or deleted the row with this referenced value.
    pub(crate) fn changing_parent(value: &Key) -> Self {
        Self::new(&Subject::Parent(value), Mode::Change)
    }

    /// A number that stands for it, for an index.
    pub fn number(self) -> u64 {
        self.0
    }

    /// The accesses that overlap this one.
    pub fn overlapping(self) -> impl Iterator<Item = Self> {
        let commutes = move |other: &Self| *other == self && !self.is(Mode::Change);
        [Mode::Read, Mode::Claim, Mode::Change]
            .map(|mode| self.in_mode(mode))
            .into_iter()
            .filter(move |other| !commutes(other))
    }
}

/// The undecided writes that are in the tables, and come after the write that is being folded.
pub trait LaterWrites {
    /// Takes off each one that overlaps any of the accesses. Returns whether there was one.
    fn make_way(&self, rows: ShownRows<'_>, accesses: &[Access]) -> Result<bool>;
}

/// The app's tables, as far as they are needed to take undecided writes off in the middle of a
/// fold.
#[derive(Clone, Copy)]
pub struct ShownRows<'a>(pub(super) Tables<'a>);

impl ShownRows<'_> {
    /// The connection, for the caller's own tables.
    pub fn connection(&self) -> &Connection {
        self.0.connection()
    }

    /// Takes a tentative write off. The later ones that overlap it must be off already.
    pub fn undo(&self, undo: &Undo) -> Result<()> {
        undo.take_off(self.0)
    }
}

/// The accesses of a fold that is under way.
pub(super) struct WriteFootprint<'a> {
    accesses: RefCell<Vec<Access>>,
    /// No later write overlaps the first so many.
    cleared: Cell<usize>,
    later: Option<&'a dyn LaterWrites>,
}

impl<'a> WriteFootprint<'a> {
    pub(super) fn new(later: Option<&'a dyn LaterWrites>) -> Self {
        Self {
            accesses: RefCell::default(),
            cleared: Cell::new(0),
            later,
        }
    }

    /// The write does not hold, so its claims are not in the tables for SQLite to defend. Another
    /// write's claim of the same value could still change the reason for which it loses.
    pub(super) fn note_claims_taken_back(&self) {
        let mut accesses = self.accesses.borrow_mut();
        let claims = accesses.iter().filter(|it| it.is(Mode::Claim));
        let reads: Vec<_> = claims.map(|claim| claim.in_mode(Mode::Read)).collect();
        accesses.extend(reads);
    }

    pub(super) fn into_accesses(self) -> Vec<Access> {
        let mut accesses = self.accesses.into_inner();
        accesses.sort_unstable();
        accesses.dedup();
        accesses
    }
}

impl Fold<'_> {
    fn note(&self, subject: Subject<'_>, mode: Mode) {
        if let Some(footprint) = self.footprint {
            let access = Access::new(&subject, mode);
            footprint.accesses.borrow_mut().push(access);
        }
    }

    /// Takes off the later writes that overlap what has been noted since the last call. If this
    /// returns true, what the fold has read since then may be wrong, and it must read it again.
    pub(super) fn make_way(&self) -> Result<bool> {
        let Some((footprint, later)) = self.footprint.and_then(|it| Some((it, it.later?))) else {
            return Ok(false);
        };
        let accesses = footprint.accesses.borrow();
        let new = &accesses[footprint.cleared.replace(accesses.len())..];
        Ok(!new.is_empty() && later.make_way(ShownRows(self.tables), new)?)
    }

    /// The fold has looked up a row, in order to change it.
    pub(super) fn note_row(&self, primary_key: &Key) {
        self.note(Subject::Row(primary_key), Mode::Change);
    }

    /// The fold has asked whether a referenced value exists.
    pub(super) fn note_parent(&self, value: &Key) {
        self.note(Subject::Parent(value), Mode::Read);
    }

    /// The fold has listed the rows that reference a value. Each write that adds to that list or
    /// takes from it has read the value, so to count this as a change makes the two overlap.
    pub(super) fn note_children(&self, value: &Key) {
        self.note(Subject::Parent(value), Mode::Change);
    }

    pub(super) fn note_conflicts(&self, audience: Audience, position: Position) {
        self.note(Subject::Conflicts(audience, position), Mode::Change);
        self.note(Subject::AllConflicts, Mode::Read);
    }

    /// The fold has asked whether there are any conflicts.
    pub(super) fn note_all_conflicts(&self) {
        self.note(Subject::AllConflicts, Mode::Change);
    }

    pub(super) fn note_handover(&self, id: crate::HandoverId) {
        self.note(Subject::Handover(id), Mode::Change);
    }

    pub(super) fn note_dependency(&self, earlier: WriteId) {
        self.note(Subject::Outcome(earlier), Mode::Read);
    }

    /// Notes what edits do beyond their own rows, which were noted when they were looked up.
    pub(super) fn note_edits(&self, edits: &[RowEdit]) {
        for edit in edits.iter().filter(|_| self.footprint.is_some()) {
            let table = &self.tables.catalog().schema()[edit.table];
            let rows = || edit.old.iter().chain(&edit.new);
            if edit.old.is_none() || edit.new.is_none() {
                for value in
                    rows().flat_map(|row| self.tables.catalog().referenced_values(table.id, row))
                {
                    self.note(Subject::Parent(&value), Mode::Change);
                }
            }
            for reference in table.references.iter() {
                if edit.changes_any(&reference.columns) {
                    for values in rows().filter_map(|row| reference.values(row)) {
                        self.note_parent(&Key::referenced(reference, &values));
                    }
                }
            }
            // To give a value up relies on having had it, and overlaps another write's claim.
            self.note_uniques(table, edit, edit.old.as_ref(), Mode::Read);
            self.note_uniques(table, edit, edit.new.as_ref(), Mode::Claim);
        }
    }

    /// SQLite has refused the edits. That may be due to another write's claim, or may be for a
    /// reason that such a claim would come before.
    pub(super) fn note_refusal(&self, edits: &[RowEdit]) {
        for edit in edits.iter().filter(|_| self.footprint.is_some()) {
            let table = &self.tables.catalog().schema()[edit.table];
            self.note_uniques(table, edit, edit.new.as_ref(), Mode::Read);
        }
    }

    fn note_uniques(&self, table: &Table, edit: &RowEdit, row: Option<&Row>, mode: Mode) {
        let Some(row) = row else { return };
        for (index, unique) in table.uniques.iter().enumerate() {
            // Only SQLite knows the values of expressions and generated columns, so all the rows
            // that agree in the other columns count as having one value.
            let is_stored = |key: &KeyColumn| !table.columns[key.column].generated;
            let known: Vec<_> = unique.columns.iter().copied().filter(is_stored).collect();
            if edit.changes_any(&unique.inputs) && !known.iter().any(|it| row[it.column].is_null())
            {
                let value = Key::of(table.id, &known, row);
                self.note(Subject::Unique(index, &value), mode);
            }
        }
    }
}
