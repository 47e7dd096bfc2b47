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
        LARGEST_ROW_BYTES, RELINKED, RETURNED, reinsertion, relinking, reversals_within, table_for,
    },
    edit::RowEdit,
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
/// this much. Where a smaller value is missing, the row is taken for another with the same key.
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
    pub(crate) fn note_returns(
        &self,
        audience: Audience,
        origin: Origin,
        terms: &PartConditions,
        edits: &[RowEdit],
        unix_ms: impl Fn() -> u64,
    ) -> Result<()> {
        let fills_in = terms.purpose == WritePurpose::Refill;
        if terms.restates || !(fills_in || terms.purpose == WritePurpose::Restore(None)) {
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
        self.note_records(audience, origin, records, None, unix_ms)
    }

    pub(crate) fn returns_after(&self, audience: Audience, position: Position) -> Result<Returns> {
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT DISTINCT position FROM {} WHERE audience = ? AND position > ? AND change IN ('{RETURNED}', '{RELINKED}')",
            table_for(audience)
        ))?;
        let mut returns = Returns::default();
        for at in select.query_map((audience.to_string(), sql(position)), |row| {
            position_at(row, 0)
        })? {
            let changes = reversals_within(
                *self,
                audience,
                at?,
                i64::MIN..=i64::MAX,
                &[RETURNED, RELINKED],
            )?;
            returns.add(*self, audience, changes.into_iter().flatten());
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
