//! Nulled references that are no longer the delete's doing.
//!
//! An undo sets a reference only if it has the value that the delete left. But a later write can bring that value about
//! too: by clearing a reference that had been set again, or by inserting another row under the key. Such a write takes
//! the reference out of the delete's record. So an undo need only compare values.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use circlestore_protocol::{Audience, Position};

use super::{COLUMNS, Deleted, Filing, Kind, Record, table_for};
use crate::{
    Result,
    schema::{ColumnId, OnDelete, Table},
    state::{edit::RowEdit, sql, tables::Tables},
    value::pack,
};

impl Filing<'_> {
    /// Follows the edits of the write at this position. Its inserts `are_new_rows`, unless it brings rows back or moves them.
    pub(crate) fn supersede(&mut self, edits: &[RowEdit], are_new_rows: bool) -> Result<()> {
        let changed = (self.tables).superseded((self.audience, self.at), edits, are_new_rows)?;
        (changed.iter()).try_for_each(|(old, new)| self.replace(old, new))
    }
}

impl Tables<'_> {
    /// The records that [`Filing::supersede`] changes, each with what is left of it.
    pub(crate) fn superseded(
        &self,
        place: (Audience, Position),
        edits: &[RowEdit],
        are_new_rows: bool,
    ) -> Result<Vec<(Record, Record)>> {
        let (schema, mut has_records, mut changed) =
            (self.catalog().schema(), BTreeMap::new(), Vec::new());
        for edit in edits.iter().filter(|it| are_new_rows || it.old.is_some()) {
            let table = &schema[edit.table];
            let cleared = cleared_by(table, edit);
            let Some(row) = edit.new.as_ref().filter(|_| !cleared.is_empty()) else {
                continue;
            };
            // Most tables have no such record, and then cost a write one lookup.
            let has_any = match has_records.entry(table.id) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => *new.insert(
                    !self
                        .updates_starting(place, pack(Vec::new(), &table.id), 1)?
                        .is_empty(),
                ),
            };
            for start in Deleted::starts_of_updates(table, row).take_while(|_| has_any) {
                for record in self.updates_starting(place, start, usize::MAX)? {
                    let rest = record.without_columns(*self, &cleared);
                    changed.extend(rest.map(|rest| (record, rest)));
                }
            }
        }
        Ok(changed)
    }

    /// The records of nulled references from before a position whose content starts with these bytes.
    fn updates_starting(
        &self,
        (audience, before): (Audience, Position),
        start: Vec<u8>,
        most: usize,
    ) -> Result<Vec<Record>> {
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT {COLUMNS} FROM {} WHERE audience = ? AND change = 'update' AND content BETWEEN ? AND ? \
             AND is_state AND +position < ?",
            table_for(audience)
        ))?;
        // A small number follows the start, and none has so many bytes.
        let end = [&start[..], &[u8::MAX; 4]].concat();
        let parameters = (audience.to_string(), start, end, sql(before));
        let records = select.query_and_then(parameters, |row| Record::read(audience, row))?;
        records.take(most).collect()
    }
}

impl Record {
    /// `None` if it has none of these columns.
    fn without_columns(&self, tables: Tables<'_>, columns: &BTreeSet<ColumnId>) -> Option<Self> {
        let schema = tables.catalog().schema();
        let mut deleted = self.deleted(schema)?;
        deleted.values.iter().find(|it| columns.contains(&it.0))?;
        deleted.values.retain(|it| !columns.contains(&it.0));
        deleted.defaults.retain(|it| !columns.contains(&it.0));
        let table = &schema[deleted.table];
        Some(match deleted.values.iter().all(|it| table.is_key(it.0)) {
            true => self.emptied(Kind::Erased),
            false => self.holding(tables, self.kind, &deleted),
        })
    }
}

/// The columns of the references that the edit may have made look as a delete's action leaves them.
fn cleared_by(table: &Table, edit: &RowEdit) -> BTreeSet<ColumnId> {
    let references = table.references.iter().filter(|it| {
        let is_null = (edit.new.iter()).any(|row| it.columns.iter().any(|&id| row[id].is_null()));
        (it.sets_default || it.on_delete == OnDelete::SetNull && is_null)
            && edit.changes_any(&it.columns)
    });
    let columns = references.flat_map(|it| it.columns.iter().copied());
    columns.filter(|&id| !table.is_key(id)).collect()
}
