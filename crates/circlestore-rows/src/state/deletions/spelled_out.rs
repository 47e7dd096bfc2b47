//! What keeps a delete from [before format 7](super::legacy) from being undone twice.
//!
//! Readers disagree about its records, so its undo cannot use those up. That undo spells its changes out, and files a
//! record of each instead. Those are state, so every reader makes a second undo of the same row or reference lose.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};

use super::{Deleted, Kind};
use crate::{
    OpenedPart, Result, RowChange, Value, WritePurpose,
    key::Key,
    schema::{ColumnId, Table},
    state::{edit::RowEdit, tables::Tables},
};

/// The rows and the references that have been back since the store was raised. A whole row has no column.
#[derive(Default)]
pub(crate) struct BroughtBack(BTreeSet<(Key, Option<ColumnId>)>);

impl BroughtBack {
    /// Whether the change, to the row with this key, would bring one of them back again.
    pub(crate) fn has(&self, key: &Key, change: &RowChange) -> bool {
        let has = |column| self.0.contains(&(key.clone(), column));
        match change {
            RowChange::Update { values, .. } => values.iter().any(|it| has(Some(it.0))),
            RowChange::Insert { .. } | RowChange::Delete { .. } => has(None),
        }
    }
}

impl Deleted {
    /// The content of the record that such an undo files for one of its edits.
    pub(crate) fn brought_back(table: &Table, at: Position, edit: &RowEdit) -> Option<Self> {
        let new = edit.new.as_ref()?;
        let is_set = |&id: &ColumnId| edit.old.as_ref().is_some_and(|old| old[id] != new[id]);
        let set = table.changeable_columns(at).filter(is_set);
        Some(Self {
            defaults: set.map(|id| (id, Value::Null)).collect(),
            ..Self::of(table, at, new, table.sent_key())
        })
    }
}

impl Tables<'_> {
    /// The position of the delete, if the part undoes one from before format 7.
    pub(crate) fn legacy_delete_undone_by(&self, part: &OpenedPart) -> Result<Option<Position>> {
        let WritePurpose::Undo(undone) = &part.terms.purpose else {
            return Ok(None);
        };
        let is_legacy = !self.rules_at(undone.position)?.deleted_rows_are_state;
        Ok(is_legacy.then_some(undone.position))
    }

    /// A row that has been deleted since the raise has been back too, in whatever way.
    pub(crate) fn brought_back(&self, audience: Audience, now: Position) -> Result<BroughtBack> {
        let mut all = BTreeSet::new();
        for record in self.records_where(audience, "is_state AND change IN ('undone', 'delete')") {
            let record = record?;
            let Some((table, row)) = self.row_of_record(&record, now)? else {
                continue;
            };
            let key = Key::primary(table, &row).compact();
            let undone =
                (record.kind == Kind::Undone).then(|| record.deleted(self.catalog().schema()));
            match undone.flatten().filter(|it| !it.defaults.is_empty()) {
                Some(it) => all.extend(it.defaults.iter().map(|it| (key.clone(), Some(it.0)))),
                None => drop(all.insert((key, None))),
            }
        }
        Ok(BroughtBack(all))
    }

    /// Whether the records that would stop an undo of the delete at `position` may have been forgotten.
    pub(crate) fn has_forgotten(&self, audience: Audience, position: Position) -> Result<bool> {
        Ok(self
            .mark(audience)?
            .is_some_and(|it| position <= it.kept_from))
    }
}
