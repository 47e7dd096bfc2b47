//! Which of a device's undecided writes a new one builds on.
//!
//! If the write that inserted a row loses, a later edit of that row must lose too, and not land on
//! the winner's row of the same key.
//!
//! A delete builds on the writes that have given its row's children other parents. If one of those loses,
//! the delete would take rows that its author had moved out of its way. So does a write that gives such a row
//! another parent, whose delete would take them too.
//!
//! A restore or an undo also builds on any write that has changed what it passes over. It is worked out
//! from the rows in view, and would be incomplete if that write lost. Where it asks only whether a row is
//! there, it builds on that row's insert, and on no update of it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use circlestore_protocol::{Audience, WriteId};
use serde::{Deserialize, Serialize};

use super::Draft;
use crate::{
    Access, LossesSeen, OpenedPart, Result,
    key::Key,
    schema::Table,
    state::{lost::Losses, tables::Tables},
    value::Row,
};

/// A short hash of a row's table and primary key, which includes its audience.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Fingerprint([u8; 8]);

impl Fingerprint {
    pub(super) fn of(table: &Table, row: &Row) -> Self {
        Self::from(blake3::hash(Key::primary(table, row).as_bytes()))
    }

    /// Stands for the row's having lost a child, or a descendant, to another parent.
    pub(super) fn of_emptied(table: &Table, row: &Row) -> Self {
        Self::from(blake3::keyed_hash(
            &[0; 32],
            Key::primary(table, row).as_bytes(),
        ))
    }

    /// The same for a store row's [having lost](Self::of_emptied) a descendant in a circle.
    pub(super) fn within_a_circle(self) -> Self {
        Self::from(blake3::keyed_hash(&[1; 32], &self.0))
    }

    /// Stands for a row's having left this key.
    pub(super) fn freed(self) -> Self {
        Self::from(blake3::keyed_hash(&[2; 32], &self.0))
    }

    fn from(hash: blake3::Hash) -> Self {
        Self(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

/// The rows that one write inserts, and those from which it takes children, each as a short hash.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InsertedRows(pub(super) Vec<Fingerprint>);

/// What a restore or an undo has taken from the rows in view, and its own changes do not check. Each item
/// is what a write that changed this has in its footprint, with the audience whose part relies on it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Assumptions {
    as_shown: BTreeSet<(Audience, Access)>,
    present: BTreeSet<(Audience, Access)>,
}

impl Assumptions {
    /// Some row has this key, whatever its other values.
    pub(super) fn add_present_row(&mut self, audience: Audience, key: &Key) {
        self.present.insert((audience, Access::changing_row(key)));
    }

    /// The row with this key is as it is shown, or is absent if none is.
    pub(super) fn add_row(&mut self, audience: Audience, key: &Key) {
        self.as_shown.insert((audience, Access::changing_row(key)));
    }

    /// No row has this referenced value.
    pub(super) fn add_missing_parent(&mut self, audience: Audience, value: &Key) {
        self.as_shown
            .insert((audience, Access::changing_parent(value)));
    }
}

/// The shown rows that this device's undecided writes inserted or took children from, with those writes in order.
#[derive(Debug, Clone, Default)]
pub struct Dependencies(HashMap<Fingerprint, Vec<WriteId>>);

impl Dependencies {
    /// Call this in outbox order, for the undecided writes that are applied. One that does not hold
    /// at the moment must be left out: the row that the app sees under its key is somebody else's.
    pub fn note(&mut self, id: WriteId, inserted: &InsertedRows) {
        for &row in &inserted.0 {
            self.0.entry(row).or_default().push(id);
        }
    }

    /// The writes that have taken circles' rows from under the store's rows which the draft deletes.
    pub fn movers_in_circles(&self, draft: &Draft) -> BTreeSet<WriteId> {
        let deleted = draft.deleted.iter().filter(|it| it.0 == Audience::Store);
        let movers = deleted.filter_map(|(_, row)| self.0.get(&row.within_a_circle()));
        movers.flatten().copied().collect()
    }

    /// Sets each part's `after`. A store part uses only store rows, so it gives no circle's secret
    /// away.
    pub fn fill(&self, draft: &mut Draft) {
        for (audience, part) in &mut draft.parts {
            let used = draft.used.iter().filter(|(user, _)| user == audience);
            let inserters = used.filter_map(|(_, row)| self.0.get(row)?.last());
            let deleted = draft.deleted.iter().filter(|(of, _)| of == audience);
            let movers = deleted.filter_map(|(_, row)| self.0.get(row)).flatten();
            part.after = inserters.chain(movers).copied().collect();
            part.after.sort();
            part.after.dedup();
        }
    }
}

impl Draft {
    /// Whether it edits or references any row from before it. If not, it depends on no write.
    pub fn uses_rows(&self) -> bool {
        !self.used.is_empty()
    }

    /// Whether it is a restore or an undo that may depend on writes beyond those that [`Dependencies`] finds.
    pub fn has_assumptions(&self) -> bool {
        self.assumptions != Assumptions::default()
    }

    /// Names the undecided write `id` in each part that relies on something in its footprint.
    pub fn name_if_relied_on(&mut self, id: WriteId, written: &[Audience], footprint: &[Access]) {
        name_where_assumed(
            &mut self.parts,
            &self.assumptions.as_shown,
            id,
            written,
            footprint,
        );
    }

    /// Whether a write with this footprint may have inserted a row that this one passes over.
    pub fn passes_over_a_row_in(&self, footprint: &[Access]) -> bool {
        let present = &self.assumptions.present;
        (self.parts.keys()).any(|&audience| {
            footprint
                .iter()
                .any(|&it| present.contains(&(audience, it)))
        })
    }

    /// Names the undecided write `id` in each part that passes over a row
    /// [that it inserted](crate::UndoPlanner::rows_inserted_by).
    pub fn name_if_passed_over(&mut self, id: WriteId, written: &[Audience], inserted: &[Access]) {
        name_where_assumed(
            &mut self.parts,
            &self.assumptions.present,
            id,
            written,
            inserted,
        );
    }
}

/// A part never names a write to other circles alone, which cannot have changed its rows.
fn name_where_assumed(
    parts: &mut BTreeMap<Audience, OpenedPart>,
    assumed: &BTreeSet<(Audience, Access)>,
    id: WriteId,
    written: &[Audience],
    accesses: &[Access],
) {
    for (audience, part) in parts {
        let is_assumed = |&access| assumed.contains(&(*audience, access));
        if (written.contains(audience) || written.contains(&Audience::Store))
            && accesses.iter().any(is_assumed)
            && let Err(place) = part.after.binary_search(&id)
        {
            part.after.insert(place, id);
        }
    }
}

/// Sets `losses_seen` in each part that names earlier writes. Those must still be undecided
/// here.
pub(crate) fn note_losses_seen(tables: Tables<'_>, draft: &mut Draft) -> Result<()> {
    for (&audience, part) in draft
        .parts
        .iter_mut()
        .filter(|(_, part)| !part.after.is_empty())
    {
        part.losses_seen = losses_seen(tables, audience)?;
    }
    Ok(())
}

pub(super) fn losses_seen(tables: Tables<'_>, audience: Audience) -> Result<LossesSeen> {
    Ok(LossesSeen {
        store: Losses::new(tables).losses_seen(Audience::Store)?,
        circle: match audience {
            Audience::Store => 0,
            Audience::Circle(_) => Losses::new(tables).losses_seen(audience)?,
        },
    })
}
