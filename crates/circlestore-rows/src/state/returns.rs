//! What undos have brought back, so that a repeated undo does not reverse what has been done to it since.
//!
//! A row that is missing may never have come back, or may have been deleted again or moved to another audience.
//! So each reader notes what an undo inserts and relinks, among the [deletions](super::deletions). Those records
//! are newer than the delete's own, and are [renewed](super::renewals) with them. No verdict depends on them,
//! but a device withdraws an unsent undo that they show to have been [overtaken](crate::UndoPlanner::is_overtaken).
//!
//! A key alone would not do: an app may have used it for another row meanwhile, and that row may be the one
//! that has come back.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position};

use super::{
    conflicts::Origin,
    deletions::{
        DAMAGED, DELETE, LARGEST_ROW_BYTES, RELINKED, RETURNED, Record, UPDATE, reinsertion,
        relinking, table_for, text_of,
    },
    edit::RowEdit,
    kept::{Content, Redoing},
    position_at, sql,
    tables::Tables,
};
use crate::{
    PartConditions, Result, RowChange, Value, WritePurpose,
    key::Key,
    schema::{ColumnId, LATEST, OnDelete, Table},
    value::{Row, bytes_in},
};

/// An undo leaves out the largest values of a row that does not fit in a write. Even with 2,000 columns those take
/// this much. Where a smaller value is missing, only the record of the delete shows that it is the same row.
const LEAST_DEFERRED_BYTES: u64 = 1000;

/// What has come back to an audience since one position, under today's schema and by primary key.
#[derive(Default)]
pub(crate) struct Returns {
    rows: BTreeMap<Key, Vec<Row>>,
    /// The references that have been set again, and the values that were filled in after their rows.
    values: BTreeMap<Key, Vec<(ColumnId, Value)>>,
}

impl Returns {
    /// Counts the rows of these inserts, and the values of these updates, as having come back.
    pub(crate) fn add(
        &mut self,
        tables: Tables<'_>,
        audience: Audience,
        changes: impl IntoIterator<Item = RowChange>,
    ) {
        for change in changes {
            let Some((table, row)) = tables.row_named_by(audience, &change) else {
                continue;
            };
            let key = Key::primary(table, &row);
            match change {
                RowChange::Insert { .. } => self.rows.entry(key).or_default().push(row),
                RowChange::Update { values, .. } => {
                    self.values.entry(key).or_default().extend(values)
                }
                RowChange::Delete { .. } => {}
            }
        }
    }

    pub(crate) fn has_rows(&self) -> bool {
        !self.rows.is_empty()
    }

    /// Whether any of what another undo's change would bring back has come back. That undo may have left out
    /// references as well, and large values.
    pub(crate) fn covers(
        &self,
        tables: Tables<'_>,
        audience: Audience,
        change: &RowChange,
    ) -> bool {
        let Some((table, row)) = tables.row_named_by(audience, change) else {
            return false;
        };
        match change {
            RowChange::Insert { .. } => self.has_row_like(table, &row, |id, other| {
                row[id].is_null() && may_be_nulled(table, id) || may_be_deferred(&row[id], other)
            }),
            RowChange::Update { values, .. } => {
                let key = Key::primary(table, &row);
                values.iter().any(|it| self.has_value(&key, it))
            }
            RowChange::Delete { .. } => false,
        }
    }

    /// Whether a deleted row has come back.
    pub(crate) fn has_row(&self, table: &Table, row: &Row) -> bool {
        self.has_row_like(table, row, |_, _| false)
    }

    /// An undo may have left out the references that can be nulled, and may have filled in other values afterwards.
    /// `may_lack` says which of its values the given row may be without.
    fn has_row_like(
        &self,
        table: &Table,
        row: &Row,
        may_lack: impl Fn(ColumnId, &Value) -> bool,
    ) -> bool {
        let key = Key::primary(table, row);
        let is_same = |other: &Row| {
            (table.sent_columns(LATEST)).all(|id| {
                row[id] == other[id]
                    // The records have lost such a value, and an unsent write has not.
                    || table.columns[id].past.dropped.is_some()
                    || other[id].is_null() && may_be_nulled(table, id)
                    || may_lack(id, &other[id])
                    || self.has_value(&key, &(id, row[id].clone()))
            })
        };
        (self.rows.get(&key)).is_some_and(|it| it.iter().any(is_same))
    }

    pub(crate) fn has_value(&self, key: &Key, value: &(ColumnId, Value)) -> bool {
        (self.values.get(key)).is_some_and(|it| it.contains(value))
    }
}

impl Tables<'_> {
    /// Notes the edits of a part, if it belongs to an undo or brings back the parents that a restore needs.
    /// Restated rows may stand for an undo that was lost with a relay.
    pub(crate) fn note_returns(
        &self,
        audience: Audience,
        origin: Origin,
        terms: &PartConditions,
        edits: &[RowEdit],
        unix_ms: impl Fn() -> u64,
    ) -> Result<()> {
        let fills_in = terms.purpose == WritePurpose::Refill;
        if !(terms.restates || fills_in || terms.purpose == WritePurpose::Restore(None)) {
            return Ok(());
        }
        let records = edits.iter().filter_map(|edit| {
            let (table, new) = (&self.catalog().schema()[edit.table], edit.new.as_ref()?);
            match &edit.old {
                None if bytes_in(new) > LARGEST_ROW_BYTES => None,
                None => Some((reinsertion(table, new, origin.position), RETURNED)),
                Some(old) if fills_in => Some((filling(table, old, new), RELINKED)),
                Some(old) => Some((relinking(table, new, old)?, RELINKED)),
            }
        });
        if terms.restates {
            let records = self.reversing_a_delete(audience, origin.position, records)?;
            return self.note_records(audience, origin, records, None, unix_ms);
        }
        self.note_records(audience, origin, records, None, unix_ms)
    }

    /// Those of these records that repeat what a delete has noted. Noting any other would keep its content
    /// for the retention, and show it to those who join after it has been overwritten.
    fn reversing_a_delete(
        &self,
        audience: Audience,
        position: Position,
        records: impl Iterator<Item = Record>,
    ) -> Result<Vec<Record>> {
        let mut unmatched = BTreeMap::new();
        for record in records {
            let table = &self.catalog().schema()[record.0.table()];
            if let Some(content) = text_of(table, position, &record.0)? {
                unmatched.insert((table.name_at(position).to_string(), content), record);
            }
        }
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT table_name, content FROM {} WHERE audience = ? AND position < ? AND change IN ('{DELETE}', '{UPDATE}')",
            table_for(audience)
        ))?;
        let mut deleted = select.query((audience.to_string(), sql(position)))?;
        let mut matched = Vec::new();
        while !unmatched.is_empty()
            && let Some(row) = deleted.next()?
        {
            matched.extend(unmatched.remove(&<(String, String)>::try_from(row)?));
        }
        Ok(matched)
    }

    pub(crate) fn returns_after(&self, audience: Audience, position: Position) -> Result<Returns> {
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT table_name, change, content, position FROM {} \
             WHERE audience = ? AND position > ? AND change IN ('{RETURNED}', '{RELINKED}')",
            table_for(audience)
        ))?;
        let mut records = select.query((audience.to_string(), sql(position)))?;
        let mut returns = Returns::default();
        while let Some(record) = records.next()? {
            let (table, kind, columns): (String, String, String) = record.try_into()?;
            let is_a_whole_row = kind == RETURNED;
            let content = Content {
                audience,
                position: position_at(record, 3)?,
                table: &table,
                columns: &serde_json::from_str(&columns).map_err(|_| DAMAGED)?,
                is_a_whole_row,
            };
            let kind = if is_a_whole_row { "insert" } else { "update" };
            // What is left of a record that cannot be converted may fit another row, whose last copy is an unsent undo.
            if let Ok(redo) = content.redo(kind, *self, Redoing::Drafting)? {
                returns.add(*self, audience, redo.map(|it| it.change));
            }
        }
        Ok(returns)
    }
}

fn may_be_nulled(table: &Table, column: ColumnId) -> bool {
    let mut references = table.references.iter();
    references.any(|it| it.on_delete == OnDelete::SetNull && it.columns.contains(&column))
}

/// Whether an undo may have inserted this in the place of a value that it fills in afterwards.
fn may_be_deferred(inserted: &Value, value: &Value) -> bool {
    let is_empty = match inserted {
        Value::Null => true,
        Value::Text(text) => text.is_empty(),
        Value::Blob(blob) => blob.is_empty(),
        Value::Integer(_) | Value::Real(_) => false,
    };
    is_empty && bytes_in([value]) >= LEAST_DEFERRED_BYTES
}

fn filling(table: &Table, old: &Row, new: &Row) -> RowChange {
    let changed = (0..new.len()).filter(|&id| new[id] != old[id] && !table.columns[id].generated);
    RowChange::Update {
        table: table.id,
        key: table.sent_key().map(|id| new[id].clone()).collect(),
        values: changed.map(|id| (id, new[id].clone())).collect(),
    }
}
