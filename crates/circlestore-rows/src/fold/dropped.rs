//! Changes that were made before a migration dropped their table or column, and reach the log after
//! it.
//!
//! They make no part lose: outsiders could not learn that a spanning write's circle part had. The
//! rest of the write applies, and what had no effect is kept as a conflict. That is for what was meant
//! to go: a change whose values live on elsewhere has been converted, or has lost, before it gets here.

use super::{Fold, merge::RowMerge};
use crate::{
    Loss, OpenedPart, Read, Result, RowChange, Value,
    schema::{ColumnId, Table},
    state::{conflicts::Conflict, edit::RowEdit},
    value::Row,
};

impl RowMerge<'_> {
    /// Records a change to a dropped table, or to a dropped column. False if nothing is left of it.
    pub(super) fn note_dropped(&mut self, table: &Table, change: &RowChange, read: &Read) -> bool {
        let position = self.fold.position;
        let is_dropped = |id: ColumnId| !table.keeps(id, position);
        let table_is_dropped = table.past.is_dropped_at(position);
        let error = match change {
            _ if table_is_dropped => Some("TableDropped"),
            RowChange::Insert { values, .. } => {
                let mut values = table.sent_columns(position).zip(values);
                values
                    .any(|(id, value)| is_dropped(id) && !value.is_null())
                    .then_some("ColumnDropped")
            }
            RowChange::Update { values, .. } => values
                .iter()
                .any(|(id, _)| is_dropped(*id))
                .then_some("ColumnDropped"),
            RowChange::Delete { .. } => None,
        };
        let conflict =
            |error| Conflict::of_change(self.catalog.schema(), position, change, read, error);
        self.conflicts.extend(error.map(conflict));
        !table_is_dropped
    }

    /// Keeps the changes that a migration's copy lacks, since a later one may drop the original that has them.
    pub(super) fn note_missed_copies(&mut self, part: &OpenedPart) -> Result<()> {
        let (indexes, schema) = (&part.terms.additions.missed_copies, self.catalog.schema());
        if !indexes.is_sorted_by(|a, b| a < b)
            || indexes
                .last()
                .is_some_and(|&it| it as usize >= part.changes.len())
        {
            return Err(
                Loss::Malformed.because("it says that a copy lacks changes which it does not have")
            );
        }
        for index in indexes.iter().map(|&it| it as usize) {
            let (change, read) = (&part.changes[index], part.terms.reads.get(index));
            let read = read.cloned().unwrap_or_default();
            (self.conflicts).push(Conflict::of_change(
                schema,
                self.fold.position,
                change,
                &read,
                "MissedCopy",
            ));
        }
        Ok(())
    }
}

impl<'a> Fold<'a> {
    /// From format 6, the change's table if that was dropped after a migration had converted its values.
    /// A change to it is not converted, so its values cannot be judged by the table's last types.
    pub(super) fn rewritten_and_dropped(
        &self,
        audience: circlestore_protocol::Audience,
        change: &RowChange,
    ) -> Result<Option<&'a Table>> {
        let schema = self.tables.catalog().schema();
        let table = schema.table(change.table());
        let Some(table) =
            table.filter(|it| it.past.is_dropped_at(self.position) && it.can_hold(audience))
        else {
            return Ok(None);
        };
        let is_converted = schema
            .rewrites()
            .iter()
            .any(|it| it.table == table.id && it.conversion.is_some());
        Ok((is_converted && self.rules()?.converts_exactly).then_some(table))
    }

    pub(super) fn clear_dropped(&self, table: &Table, row: &mut Row) {
        (0..row.len())
            .filter(|&id| !table.keeps(id, self.position))
            .for_each(|id| row[id] = Value::Null);
    }

    /// SQLite no longer checks a column that has been dropped since. So NOT NULL is checked here
    /// for every column, and a part that breaks two rules loses by the same name before the drop
    /// and in a replay after it.
    pub(super) fn check_not_null(&self, edit: &RowEdit) -> Result<()> {
        let table = &self.tables.catalog().schema()[edit.table];
        for (id, (value, column)) in edit.new.iter().flatten().zip(&table.columns).enumerate() {
            let is_nulled =
                value.is_null() && edit.old.as_ref().is_none_or(|old| !old[id].is_null());
            if is_nulled && column.not_null && !column.generated && table.keeps(id, self.position) {
                let (table, column) = (table.name_at(self.position), column.name_at(self.position));
                return Err(Loss::CheckFailed
                    .because(format!("NOT NULL constraint failed: {table}.{column}")));
            }
        }
        Ok(())
    }
}
