//! Erasing what a migration has dropped.
//!
//! It is a step in each audience's fold, at the migration's position. A circle that is replayed
//! later still needs the values for the writes before that position, so it erases them when it gets
//! there. The erasures are edits like any others, and so reach digests and delta checkpoints.

use circlestore_protocol::{Audience, Position};

use super::{Folding, confirmed::Confirmed, rebirths::Rebirths};
use crate::{
    Error, Result, Value,
    schema::Table,
    state::{
        catalog::{Catalog, can_cross},
        conflicts::Origin,
        edit::RowEdit,
        reference_history::{Gone, ReferenceHistory},
    },
    value::Row,
};

/// How many rows are held in memory at a time.
pub(super) const ROWS_IN_A_SLICE: usize = 4096;

impl Folding<'_> {
    /// Erases what the migration at `position` dropped, in one audience that has been folded up to there.
    pub(super) fn erase(&mut self, audience: Audience, position: Position) -> Result<()> {
        let (catalog, mut deaths) = (self.tables.catalog(), Vec::new());
        let origin = Origin::of_migration(position);
        // A rebuild has left out the columns that it dropped.
        let has_values = |table: &Table| {
            let mut stored = table.columns.iter().filter(|it| it.is_stored());
            table.past.is_dropped_at(position) || stored.any(|it| it.past.dropped == Some(position))
        };
        let tables = catalog.at(position).schema().cut_at(position);
        for table in tables.filter(|table| table.can_hold(audience) && has_values(table)) {
            if self
                .confirmed(origin, false, false)
                .erase(audience, table, &mut deaths)?
            {
                self.erased.insert(table.id);
            }
        }
        let mut confirmed = self.confirmed(origin, false, false);
        let erased = confirmed.filing(audience).erase_dropped()?;
        self.erased.extend(erased);
        ReferenceHistory(self.tables.connection()).record(origin, &[], &deaths, std::iter::empty())
    }
}

impl Confirmed<'_> {
    /// Returns whether there was anything to erase.
    fn erase(&mut self, audience: Audience, table: &Table, deaths: &mut Vec<Gone>) -> Result<bool> {
        let (tables, position) = (self.fold.tables, self.fold.position);
        let mut has_erased =
            table.past.is_dropped_at(position) && self.forget_retired_key(table)?;
        let mut last = None;
        loop {
            let mut edits = Vec::new();
            last = tables.scan_in_order(table, audience, last.as_ref(), |row| {
                edits.extend(erasure(tables.catalog(), table, row, position));
                Ok(edits.len() < ROWS_IN_A_SLICE)
            })?;
            // The schema rules let nothing object to an erasure.
            super::verdict(tables.write(&edits))?.map_err(|_| Error::Damaged("schema"))?;
            self.account_for(audience, &edits)?;
            if let Some(mut rebirths) = Rebirths::new(tables, audience, position)? {
                (edits.iter()).for_each(|it| rebirths.note_erasure(it));
                self.record_rebirths(rebirths)?;
            }
            // A column's erasure is no change that a strict write could have minded.
            if table.past.is_dropped_at(position) {
                self.revise(audience, &edits)?;
                let rows = edits
                    .iter()
                    .flat_map(|edit| &edit.old)
                    .filter(|_| audience == Audience::Store);
                rows.for_each(|row| note_deaths(tables.catalog(), table, row, deaths));
            }
            has_erased |= !edits.is_empty();
            if last.is_none() {
                return Ok(has_erased);
            }
        }
    }
}

/// A column that was added and never written holds only the schema's default, and its row can stay
/// as it is.
fn erasure(catalog: &Catalog, table: &Table, row: &Row, position: Position) -> Option<RowEdit> {
    let mut new = (!table.past.is_dropped_at(position)).then(|| row.clone());
    for (id, value) in new.iter_mut().flatten().enumerate() {
        if !table.keeps(id, position) && *value != catalog.defaults(table.id)[id] {
            *value = Value::Null;
        }
    }
    (new.as_ref() != Some(row)).then(|| RowEdit {
        table: table.id,
        old: Some(row.clone()),
        new,
    })
}

/// No reference to a dropped table holds any more. But a circle that is replayed later must learn
/// from the reference history that the parents of its older rows existed.
fn note_deaths(catalog: &Catalog, table: &Table, row: &Row, deaths: &mut Vec<Gone>) {
    for key in catalog.referenced_keys(table.id) {
        let Some(values) = key.values(row) else {
            continue;
        };
        let crossing = key
            .references
            .iter()
            .find(|&&id| can_cross(catalog.schema(), id));

        deaths.extend(crossing.map(|&reference| Gone { reference, values }));
    }
}
