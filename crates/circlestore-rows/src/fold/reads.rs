//! Merge rules and strict writes: what a change does if its row is no longer as its author read it.
//!
//! A `first` column is judged by its [version](crate::state::versions). A strict write is judged by
//! its rows' values, and by their versions too where their tables keep them.

use std::{borrow::Cow, collections::BTreeMap};

use circlestore_protocol::Audience;

use super::merge::RowMerge;
use crate::{
    Error, Loss, Result, RowChange, Value,
    key::Key,
    merge_rule::{ColumnUpdate, MergeFailure},
    part::{Read, brief, value_read},
    schema::{ColumnId, OnDelete, Table},
    value::Row,
};

impl RowMerge<'_> {
    /// Refuses a change that insists on a row, or on values, that are no longer there.
    pub(super) fn check_read(
        &self,
        table: &Table,
        change: &RowChange,
        read: &Read,
        stored: Option<&Row>,
    ) -> Result<()> {
        let insisted: Vec<ColumnId> = match change {
            RowChange::Insert { .. } => return Ok(()),
            _ if self.is_undisputed => return Ok(()),
            _ if self.strict => table.changeable_columns(self.fold.position).collect(),
            RowChange::Update { values, .. } => values
                .iter()
                .map(|(id, _)| *id)
                .filter(|&id| {
                    table.columns[id].merge.insists_on_version()
                        && table.keeps(id, self.fold.position)
                })
                .collect(),
            RowChange::Delete { .. } => Vec::new(),
        };
        let Some(stored) = stored else {
            let may_be_gone = self.bears_store_deletes() || (insisted.is_empty() && !self.strict);
            let gone = || {
                Loss::ChangedSinceRead
                    .because(format!("the row of {} has been deleted", table.name))
            };
            return if may_be_gone { Ok(()) } else { Err(gone()) };
        };
        let was_nulled = |id| self.was_nulled(table, id, stored);
        if insisted.is_empty() && !self.strict {
            return Ok(());
        }
        let version = self.fold.tables.version(self.audience, table, stored)?;
        let held = |id: ColumnId| {
            if self.strict {
                brief(&stored[id])
            } else {
                Cow::Owned(version.of_column(id))
            }
        };
        let was_restated = |id| !self.strict && self.restated_by.contains(&version.set_by(id));
        let changed = |&id: &ColumnId| {
            *held(id) != *self.as_read(table, id, read) && !was_nulled(id) && !was_restated(id)
        };
        if let Some(id) = insisted.into_iter().find(changed) {
            return Err(changed_since_read(table, id));
        }
        let is_as_read = version.of_row() == *self.as_read(table, table.version_column(), read);
        // A row's version is a sum, in which no restating write can be told from the others.
        let is_as_read = is_as_read || !self.restated_by.is_empty();
        match self.strict && !is_as_read && !self.bears_store_deletes() {
            true => Err(Loss::ChangedSinceRead.because(format!(
                "the row of {} has changed since it was read",
                table.name
            ))),
            false => Ok(()),
        }
    }

    /// Refuses a converted change whose row has other values than those from which it was worked out.
    pub(super) fn check_expected(&self, change: &RowChange, expected: &Read) -> Result<()> {
        let table = self.catalog.schema().table(change.table());
        if expected.is_empty() || table.is_some_and(|it| it.past.is_dropped_at(self.fold.position))
        {
            return Ok(());
        }
        let (table, row) = self.fold.check_shape(self.audience, change)?;
        let edit = self.rows.get(&Key::primary(table, &row));
        let Some(stored) = edit.and_then(|it| it.old.as_ref()) else {
            let gone = format!("it was converted for a row of {} that is gone", table.name);
            let is_missed =
                matches!(change, RowChange::Update { .. }) && !self.bears_store_deletes();
            return if is_missed {
                Err(Loss::SchemaChanged.because(gone))
            } else {
                Ok(())
            };
        };
        let position = self.fold.position;
        let mut columns = table.sent_columns(position).chain([table.version_column()]);
        let expected: BTreeMap<_, _> = expected.iter().map(|(id, value)| (*id, value)).collect();
        let has_changed = |&id: &ColumnId| {
            expected
                .get(&id)
                .is_some_and(|it| *brief(&stored[id]) != **it)
                && table.keeps(id, position)
                && !self.was_nulled(table, id, stored)
        };
        match columns.find(has_changed) {
            Some(id) => Err(Loss::SchemaChanged.because(format!(
                "it was converted for another value of {}.{}",
                table.name, table.columns[id].name
            ))),
            None => Ok(()),
        }
    }

    /// Whether a delete in the store may have nulled a column, and the part must bear that.
    fn was_nulled(&self, table: &Table, id: ColumnId, stored: &Row) -> bool {
        let mut nulling = table
            .references
            .iter()
            .filter(|it| it.on_delete == OnDelete::SetNull && it.holds_at(self.fold.position));
        self.bears_store_deletes()
            && stored[id].is_null()
            && nulling.any(|it| it.columns.contains(&id))
    }

    /// What a column holds after a write of `written` to it.
    pub(super) fn merged_value(
        &self,
        table: &Table,
        id: ColumnId,
        read: &Read,
        stored: &Value,
        written: &Value,
    ) -> Result<Value> {
        let column = &table.columns[id];
        let update = ColumnUpdate {
            affinity: column.affinity,
            stored,
            read: self.as_read(table, id, read),
            written,
        };
        (column.merge.merge(update)).map_err(|failure| failed_merge(table, id, failure))
    }

    /// Whether an insert is merged into a row that has its key. One whose key the library made has a
    /// `read`, and was never meant to meet a row.
    pub(super) fn merges_insert(&self, table: &Table, read: &Read) -> Result<bool> {
        Ok(table.merges_inserts && (read.is_empty() || !self.fold.rules()?.only_edits_merge))
    }

    /// The row after an insert of its key, in a table that merges those. The insert carries `count`
    /// values, and says nothing of a column that was added after it was made.
    pub(super) fn merged_insert(
        &self,
        table: &Table,
        stored: &Row,
        (inserted, count): (&Row, usize),
    ) -> Result<Row> {
        let (mut row, position) = (stored.clone(), self.fold.position);
        let carried = table.sent_columns(position).take(count);
        for id in carried.filter(|&id| !table.is_key(id) && table.keeps(id, position)) {
            let column = &table.columns[id];
            if column.immutable && stored[id] != inserted[id] {
                return Err(Loss::DuplicateKey.because(format!(
                    "{} has a row with this key, whose {} is referenced and cannot change",
                    table.name, column.name
                )));
            }
            row[id] = (column.merge)
                .merge_insert(column.affinity, &stored[id], &inserted[id])
                .map_err(|failure| failed_merge(table, id, failure))?;
        }
        Ok(row)
    }

    /// A spanning write's guard keeps other writes to the circle away, but not the store's deletes,
    /// and outsiders could not learn of a loss. So the part applies as if it had come just before
    /// such a delete.
    fn bears_store_deletes(&self) -> bool {
        self.fold.orphan_rule && self.audience != Audience::Store
    }

    fn as_read<'r>(&'r self, table: &Table, id: ColumnId, read: &'r Read) -> &'r Value {
        let unread = if self.strict {
            &self.catalog.defaults(table.id)[id]
        } else {
            &Value::Null
        };
        value_read(read, id).unwrap_or(unread)
    }
}

fn failed_merge(table: &Table, id: ColumnId, failure: MergeFailure) -> Error {
    match failure {
        MergeFailure::ChangedSinceRead => changed_since_read(table, id),
        MergeFailure::Overflow => Loss::CheckFailed.because(format!(
            "the sum in {}.{} overflows",
            table.name, table.columns[id].name
        )),
    }
}

fn changed_since_read(table: &Table, id: ColumnId) -> Error {
    Loss::ChangedSinceRead.because(format!(
        "{}.{} has changed since it was read",
        table.name, table.columns[id].name
    ))
}
