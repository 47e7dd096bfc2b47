//! Bringing back more deleted store rows than one write can carry.
//!
//! Only a circle's conflicts keep the parents of its rows, so for the store's other readers a
//! restore must spell them out. When they are too many they go ahead in writes of their own, on
//! which the restore then depends. A parent that is there again is left as it is, so it does no
//! harm if those writes apply and the restore has to be repeated.

use std::{collections::BTreeMap, sync::Arc};

use circlestore_protocol::{Audience, WriteId};

use super::{
    Draft,
    deferring::Deferred,
    dependencies::Assumptions,
    other_rows::{Onto, OtherRows},
    restore::{self, Restoration},
    splitting::{fits_in_one_write, in_order, in_writes},
    undeleting::Recorded,
};
use crate::{
    Error, Result, WritePurpose,
    key::Key,
    part::brief,
    state::{catalog::Catalog, edit::RowEdit, tables::Tables},
    value::{Row, pack},
};

/// One of the writes that go ahead of a restore, or that undo a delete.
#[derive(Debug)]
pub struct RestoreStep(Step, Arc<(Assumptions, Recorded)>);

/// One step for each list of edits.
pub(super) fn steps_to_edit(
    writes: Vec<Vec<RowEdit>>,
    basis: (Assumptions, Recorded),
) -> Vec<RestoreStep> {
    sharing(writes.into_iter().map(Step::Edits), basis)
}

fn sharing(steps: impl Iterator<Item = Step>, basis: (Assumptions, Recorded)) -> Vec<RestoreStep> {
    let basis = Arc::new(basis);
    steps.map(|it| RestoreStep(it, basis.clone())).collect()
}

/// The writes that make these inserts, and then fill in what was left out of them.
pub(super) fn steps_to_insert(
    catalog: &Catalog,
    inserts: Vec<RowEdit>,
    deferred: Vec<Deferred>,
    basis: (Assumptions, Recorded),
) -> Vec<RestoreStep> {
    let sized = |it: Deferred| (pack(Vec::new(), &(&it.inserted, &it.value)).len(), vec![it]);
    let fills = in_writes(deferred.into_iter().map(sized))
        .into_iter()
        .map(Step::Fill);
    let weigh = |group: Vec<RowEdit>| {
        (
            group.iter().map(|it| Recorded::room_for(catalog, it)).sum(),
            group,
        )
    };
    let inserts = in_writes(in_order(catalog, inserts).into_iter().map(weigh));
    sharing(inserts.into_iter().map(Step::Edits).chain(fills), basis)
}

#[derive(Debug)]
enum Step {
    /// Edits that fit in one write, and reference no row that comes later.
    Edits(Vec<RowEdit>),
    /// Values that were left out of them.
    Fill(Vec<Deferred>),
    /// The next piece of one that is longer than a write.
    Append(Deferred),
}

/// Plans and drafts the steps of a restore that is too large for one write.
pub struct RestorePlanner<'a> {
    tables: Tables<'a>,
    onto: Onto,
}

impl<'a> RestorePlanner<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self {
            tables,
            onto: Onto::default(),
        }
    }

    /// For a restore that may reach these rows.
    pub fn onto(self, onto: Onto) -> Self {
        Self { onto, ..self }
    }

    /// The parents that must be queued, in this order, before the restore of `write` is drafted.
    /// There are none if the restore can carry them itself.
    pub fn plan_parents(
        &self,
        write: WriteId,
        audience: Option<Audience>,
    ) -> Result<Vec<RestoreStep>> {
        let (position, audiences) =
            restore::find_conflicts(self.tables.connection(), write, audience)?;
        let tables = self.tables;
        // The values to leave out are chosen as if no parent were there, so that they are the same
        // on every try. An earlier one may have inserted a row and got no further.
        let others = OtherRows::at(tables, (position, &audiences), self.onto)?;
        let mut restoration = Restoration::of_kept_parents(tables, others);
        restoration.bring_back_parents(position, &audiences)?;
        let (kept, assumptions) = restoration.finish()?;
        let mut recorded = Recorded::rows_at(tables, Audience::Store, position)?;
        recorded.arrivals = restoration.arrivals;
        let (kept, deferred) = recorded.make_fit(tables, kept)?;

        let present = |table, row: &Row| tables.row(&self.tables.catalog().schema()[table], row);
        let (mut inserts, mut fills) = (Vec::new(), Vec::new());
        for edit in kept {
            if let Some(row) = &edit.new
                && present(edit.table, row)?.is_none()
            {
                inserts.push(edit);
            }
        }
        let mut appends = Vec::new();
        for mut it in deferred {
            let pieces = it.split_off_pieces();
            let held = present(it.table, &it.inserted)?.map(|mut row| row.swap_remove(it.column));
            let appended = match held.filter(|held| *held != it.inserted[it.column]) {
                Some(held) => it.pieces_in(&held, &pieces).unwrap_or(pieces.len()),
                None => {
                    fills.push(it.clone());
                    0
                }
            };
            let step = |value| {
                Step::Append(Deferred {
                    value,
                    inserted: it.inserted.clone(),
                    ..it
                })
            };
            appends.extend(pieces.into_iter().skip(appended).map(step));
        }
        // A part that restores the store's own conflicts cannot also name deleted rows.
        let must_go_ahead = audiences.contains(&Audience::Store)
            && inserts.iter().any(|it| recorded.has(tables, it));
        if fills.is_empty()
            && appends.is_empty()
            && fits_in_one_write(tables.catalog(), &inserts)
            && !must_go_ahead
        {
            return Ok(Vec::new());
        }
        let appends = sharing(
            appends.into_iter(),
            (assumptions.clone(), Recorded::default()),
        );
        let mut steps = steps_to_insert(tables.catalog(), inserts, fills, (assumptions, recorded));
        steps.extend(appends);
        Ok(steps)
    }

    /// The write for a step. Those before them must be shown already.
    pub fn draft_step(&self, RestoreStep(step, basis): RestoreStep) -> Result<Draft> {
        let (edits, purpose) = match step {
            Step::Edits(edits) => (edits, WritePurpose::Restore(None)),
            // An undo that is repeated passes over the row, so one of these that loses must keep its content.
            Step::Fill(deferred) => {
                let edits = self.filling(deferred)?;
                // The values may be another user's, so they must not pass for an edit of this one's.
                (edits, WritePurpose::Refill)
            }
            Step::Append(piece) => {
                let column = piece.column;
                let mut edits = self.filling(vec![piece])?;
                // The change must be sent even if the piece is the same as the value so far.
                let so_far = edits[0]
                    .old
                    .as_mut()
                    .map(|row| std::mem::take(&mut row[column]));
                (
                    edits,
                    WritePurpose::Append(brief(&so_far.unwrap_or_default()).into_owned()),
                )
            }
        };
        let tables = self.tables;
        let mut draft = Draft::new(tables, edits, &basis.1.arrivals, false)?;
        draft.assumptions = basis.0.clone();
        for part in draft.parts.values_mut() {
            part.terms.purpose = purpose.clone();
        }
        basis.1.name_in(tables, &mut draft);
        Ok(draft)
    }

    fn filling(&self, deferred: Vec<Deferred>) -> Result<Vec<RowEdit>> {
        let mut edits = BTreeMap::new();
        for it in deferred {
            let table = &self.tables.catalog().schema()[it.table];
            let old = self.tables.row(table, &it.inserted)?;
            let unchanged = RowEdit {
                table: it.table,
                new: old.clone(),
                old,
            };
            let key = Key::primary(table, &it.inserted);
            let row = edits.entry(key).or_insert(unchanged).new.as_mut();
            row.ok_or(Error::CannotRestore("a parent that it needs is gone"))?[it.column] =
                it.value;
        }
        Ok(edits.into_values().collect())
    }
}
