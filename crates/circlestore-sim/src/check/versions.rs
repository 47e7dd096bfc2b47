//! Which writes have changed each row, found by comparing the oracle's rows before and after every
//! write.
//!
//! Tables and columns have the numbers that parts give them. A table keeps versions if it has had a
//! column `first_…`.

use std::collections::BTreeMap;

use circlestore::{Audience, Value, WriteId};
use circlestore_rows::{OpenedPart, RowChange};
use serde_json::Value as Json;

use super::{
    expected::ExpectedState,
    identities::Place,
    numbering::{Numbered, Numbering},
};
use crate::catalog::ModelRow;

/// A write's id, and the columns that it changed.
type Changed = (i64, Vec<usize>);

/// For each row, the writes that have changed it from its insert on.
#[derive(Default)]
pub struct ModelVersions(BTreeMap<Place, Vec<Changed>>);

impl ModelVersions {
    /// A key's version goes on through a replacement.
    pub fn follow(
        &mut self,
        numbering: &Numbering,
        write: WriteId,
        before: &ExpectedState,
        after: &ExpectedState,
    ) {
        for row in after.rows.difference(&before.rows) {
            let Some((number, table)) = numbering.named(&row.table) else {
                continue;
            };
            let (old, new) = (
                before.rows.iter().find(|it| it.key() == row.key()),
                cells(table, row),
            );
            let place = (number, row.audience, row.id.clone());

            let changes = self.0.entry(place).or_default();
            let old = old.map(|old| cells(table, old)).unwrap_or_else(|| {
                changes.clear();
                BTreeMap::new()
            });
            let columns = new
                .keys()
                .copied()
                .filter(|column| old.get(column) != new.get(column));
            changes.push((i64::from_le_bytes(write.0), columns.collect()));
        }
    }

    /// Whether the part insists on a row or a column that has changed since its author read it.
    pub fn is_stale(
        &self,
        (numbering, state): (&Numbering, &ExpectedState),
        (audience, part): (Audience, &OpenedPart),
        is_guarded: bool,
        is_another: impl Fn(&Place) -> bool,
    ) -> bool {
        part.changes_and_reads().any(|(change, read)| {
            let (number, (key, values)) = match change {
                RowChange::Insert { .. } => return false,
                RowChange::Update { table, key, values } => {
                    (usize::from(table.0), (key, &values[..]))
                }
                RowChange::Delete { table, key } => (usize::from(table.0), (key, &[][..])),
            };
            let Some(table) = numbering
                .numbered(number)
                .filter(|it| it.has_had_a_first_column())
            else {
                return false;
            };
            let id = key
                .first()
                .and_then(Value::as_text)
                .map(|id| format!("'{id}'"))
                .unwrap_or_default();
            let row = state
                .rows
                .iter()
                .find(|row| row.key() == (audience, &table.table.name, &id));
            let place = (number, audience, id);
            let row = row.filter(|_| !is_another(&place));
            let changes = self.0.get(&place).into_iter().flatten();
            let was_read = |column: usize, version: i64| {
                read.iter()
                    .find(|it| it.0 == column)
                    .map_or(version == 0, |it| it.1 == version.into())
            };
            if part.terms.strict {
                return !is_guarded
                    && !was_read(0, changes.fold(0, |sum, it| it.0.wrapping_add(sum)));
            }
            let written = |number: usize| values.iter().any(|it| it.0 == number);
            let mut firsts = table
                .kept_columns()
                .filter(|it| written(it.0) && it.1.name.starts_with("first_"));
            firsts.any(|(number, column)| {
                let Some(row) = row else { return !is_guarded };
                if matches!(part.terms.purpose, circlestore_rows::WritePurpose::Undo(_)) {
                    return false;
                }
                let nulling = table
                    .table
                    .references
                    .iter()
                    .filter(|it| it.on_delete == "SET NULL");
                let is_nulled = cells(table, row)[&number].is_null()
                    && nulling.clone().any(|it| it.column == column.name);
                let last = changes
                    .clone()
                    .rfind(|it| it.1.contains(&number))
                    .map_or(0, |it| it.0);
                !(was_read(number, last) || is_guarded && is_nulled)
            })
        })
    }
}

fn cells(table: &Numbered, row: &ModelRow) -> BTreeMap<usize, Json> {
    let values: Vec<Json> = serde_json::from_str(&row.values).unwrap_or_default();
    table
        .kept_columns()
        .map(|(number, _)| number)
        .zip(values)
        .collect()
}
