//! Showing retired rows under today's schema.
//!
//! An archive's file never changes, so its rows are taken through the later migrations each time that they are read, as an
//! undo would take them. What has been dropped is not shown. A row that cannot be converted keeps the values of its day.

use std::collections::{BTreeMap, btree_map::Entry};

use circlestore_protocol::{Audience, Position};

use super::{ArchiveContent, Archives, content::NULLED};
use crate::{
    Archive, ArchivedRow, Error, Read, Result, RowChange, Value,
    schema::{LATEST, Past, Table},
    state::{conflicts::values_content, converting::Missed},
};

/// A retired row for another system.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NamedRow {
    /// Its table, or `circlestore_nulled` if it tells of references that were nulled.
    pub table: String,
    /// Each column with its value.
    pub values: Vec<(String, Value)>,
}

/// The last position at which a table or a column was there.
pub(super) fn last_position(past: &Past) -> Position {
    past.dropped.map_or(LATEST, |it| Position(it.0 - 1))
}

/// The name that a column has today, or had when it or its table was dropped.
pub(super) fn last_name(table: &Table, id: usize) -> String {
    let column = &table.columns[id];
    column
        .name_at(last_position(&column.past).min(last_position(&table.past)))
        .into()
}

impl<'a> Archives<'a> {
    /// The rows as they are to be shown, each with its time. A row may have come to another table.
    pub(super) fn shown_rows(self, content: ArchiveContent) -> Result<Vec<(ArchivedRow, i64)>> {
        let (schema, audience, as_of) = (
            self.schema(),
            content.audience,
            content.as_of(self.schema()),
        );
        if content.migrations == schema.migrations_through(LATEST) {
            return Ok(content.rows);
        }
        let (mut all_missed, mut shown) = (BTreeMap::new(), Vec::new());
        for (mut row, time) in content.rows {
            let table = &schema[row.table];
            let missed = match all_missed.entry(table.id) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => {
                    new.insert(self.tables.missed_since(audience, as_of, LATEST, table)?)
                }
            };
            let converted = match row.is_nulled {
                true => None,
                false => self.converted((audience, as_of), missed, &row)?,
            };
            // Its values may be all that there is of what the other rows have in another column or table.
            let keeps_originals = converted.is_none() && !row.is_nulled;
            row = converted.unwrap_or(row);
            let table = &schema[row.table];
            row.values.retain(|&(id, _)| {
                table.has_today(id as usize) || keeps_originals && missed.has_drawn_on(id as usize)
            });
            shown.extend(
                (!row.values.is_empty() || table.past.dropped.is_none()).then_some((row, time)),
            );
        }
        Ok(shown)
    }

    fn converted(
        self,
        (audience, as_of): (Audience, Position),
        missed: &Missed<'_>,
        row: &ArchivedRow,
    ) -> Result<Option<ArchivedRow>> {
        let (tables, table) = (self.tables, &self.schema()[row.table]);
        let value = |id: usize| match table.columns[id].since > as_of {
            true => tables.catalog().defaults(table.id)[id].clone(),
            false => row.value(id).clone(),
        };
        let values = table
            .sent_columns(last_position(&table.past))
            .map(value)
            .collect();
        let mut insert = RowChange::Insert {
            table: table.id,
            values,
        };
        if !missed.is_nothing() {
            insert = match missed.convert(&insert, (&Read::new(), &Read::new()), None) {
                Err(Error::Rule(_)) => return Ok(None),
                converted => converted?.change,
            };
        }
        let Some((into, values)) = tables.row_changed_by(audience, LATEST, &insert) else {
            return Ok(None);
        };
        let of_the_copy =
            (into.id != table.id).then(|| tables.missed_since(audience, as_of, LATEST, into));
        let of_the_copy = of_the_copy.transpose()?;
        // A default would pass for the value that a backfill has given the other rows.
        let unknown = Vec::from_iter(of_the_copy.as_ref().unwrap_or(missed).passed_over(&values));
        let is_known = |&id: &usize| !unknown.contains(&id) || into.columns[id].since <= as_of;
        let values = into
            .sent_columns(LATEST)
            .filter(is_known)
            .map(|id| (id, values[id].clone()));
        Ok(Some(ArchivedRow::new(into.id, false, values)))
    }

    /// The values that a person is shown of a nulled reference.
    pub(super) fn nulled(self, row: &ArchivedRow, at: Position) -> [Value; 2] {
        let table = &self.schema()[row.table];
        let values = Vec::from_iter(
            row.values
                .iter()
                .map(|(id, value)| (*id as usize, value.clone())),
        );
        [
            table.name_at(at).into_owned().into(),
            values_content(table, at, &values).into(),
        ]
    }

    /// An archive's rows for another system, under today's names.
    pub fn named_rows(self, content: ArchiveContent) -> Result<Vec<NamedRow>> {
        let audience = content.audience;
        let named = |(row, _): (ArchivedRow, i64)| {
            if row.is_nulled {
                let names = ["table_name", "content"].map(String::from).into_iter();
                return NamedRow {
                    table: NULLED.into(),
                    values: names.zip(self.nulled(&row, LATEST)).collect(),
                };
            }
            let table = &self.schema()[row.table];
            let columns = table
                .audience
                .map(|it| it.column)
                .into_iter()
                .chain(table.sent_columns(LATEST));
            let columns = columns.filter(|&id| table.has_today(id) || !row.value(id).is_null());
            let values = columns
                .map(|id| (last_name(table, id), row.value_in(audience, table, id)))
                .collect();
            NamedRow {
                table: table.name_at(last_position(&table.past)).into(),
                values,
            }
        };
        Ok(self.shown_rows(content)?.into_iter().map(named).collect())
    }

    /// A number that rises with each migration that drops or converts something of the archive's tables.
    pub fn revision_of(self, archive: &Archive) -> u32 {
        let (schema, tables) = (self.schema(), &archive.offer.tables);
        // The rows of a table that has been dropped may live on in any other.
        let has_moved = tables
            .iter()
            .any(|&id| schema.table(id).is_none_or(|it| it.past.dropped.is_some()));
        let is_concerned = |id| has_moved || tables.contains(&id);
        let later = schema.migrations().skip(archive.offer.migrations as usize);
        let changes_them = |&(at, _): &(Position, &str)| {
            let converted = schema.rewrites_at(at).filter(|it| it.conversion.is_some());
            (converted.map(|it| it.table))
                .chain(schema.cut_at(at).map(|it| it.id))
                .any(is_concerned)
        };
        later.filter(changes_them).count() as u32
    }
}

impl Table {
    pub(super) fn has_today(&self, column: usize) -> bool {
        self.past.dropped.is_none() && self.keeps(column, LATEST)
    }
}

impl ArchivedRow {
    /// Also that of the audience column, which it does not hold.
    pub(super) fn value_in(&self, audience: Audience, table: &Table, id: usize) -> Value {
        match table.is_audience_column(id) {
            true => audience.to_string().into(),
            false => self.value(id).clone(),
        }
    }
}
