//! Nulled references that are no longer the delete's doing.
//!
//! An undo sets a reference only if it has the value that the delete left. But a later write can bring that value about
//! too: by clearing the reference, even if it is NULL already, or by inserting another row under the key. Such a write takes
//! the reference out of the delete's record. So an undo need only compare values.
//!
//! Records are state, so an undecided write leaves their content alone. It marks the columns as cleared, and this
//! device plans and shows its later undos as if those were gone already. No verdict of the log reads a mark.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use circlestore_protocol::{Audience, Position};
use serde::{Deserialize, Serialize};

use super::{COLUMNS, DAMAGED, Deleted, Filing, Kind, Record, table_for};
use crate::{
    Result, RowChange, Value,
    schema::{ColumnId, LATEST, OnDelete, Reference, Schema, SideEffectKind, Table, TableId},
    state::{edit::RowEdit, sql, tables::Tables},
    value::{Row, pack},
};

/// The columns that this device's undecided writes will take out of one record.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cleared {
    audience: Audience,
    position: Position,
    ordinal: u32,
    columns: BTreeSet<ColumnId>,
}

impl Cleared {
    fn of(tables: Tables<'_>, record: &Record) -> Result<Self> {
        let mut select = tables.connection().prepare_cached(&format!(
            "SELECT cleared FROM {} WHERE audience = +? AND position = +? AND ordinal = +?",
            table_for(record.audience)
        ))?;
        let bytes: Option<Vec<u8>> = select.query_one(record.place(), |row| row.get(0))?;
        let columns = bytes.map(|it| postcard::from_bytes(&it)).transpose();
        Ok(Self {
            audience: record.audience,
            position: record.origin.position,
            ordinal: record.ordinal,
            columns: columns.or(Err(DAMAGED))?.unwrap_or_default(),
        })
    }

    /// Marks the record, unless an undecided undo has used it up. Returns whether it did.
    pub(crate) fn store(&self, tables: Tables<'_>) -> Result<bool> {
        let mut update = tables.connection().prepare_cached(&format!(
            "UPDATE {} SET cleared = ? WHERE audience = +? AND position = +? AND ordinal = +? AND NOT is_undoing",
            table_for(self.audience)
        ))?;
        let bytes = (!self.columns.is_empty()).then(|| pack(Vec::new(), &self.columns));
        let (audience, position) = (self.audience.to_string(), sql(self.position));
        Ok(update.execute((bytes, audience, position, self.ordinal))? > 0)
    }
}

/// A row as a write leaves it, and the columns that the write takes out of its records.
pub(crate) type ClearedRow<'r> = (TableId, &'r Row, BTreeSet<ColumnId>);

/// The references of one row that a write sets, and that a delete's action may have given those values already.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Reasserted {
    table: TableId,
    row: Row,
    columns: BTreeSet<ColumnId>,
}

impl Reasserted {
    /// `None` if the edit has no such reference among those that the write `sets`.
    pub(crate) fn of(
        table: &Table,
        edit: &RowEdit,
        sets: impl Fn(&Reference) -> bool,
    ) -> Option<Self> {
        let row = edit.new.as_ref()?;
        let columns = as_actions_leave(table, row, |it| sets(it) && !edit.changes_any(&it.columns));
        (!columns.is_empty()).then(|| Self {
            table: table.id,
            row: row.clone(),
            columns,
        })
    }

    pub(crate) fn as_cleared(&self) -> ClearedRow<'_> {
        (self.table, &self.row, self.columns.clone())
    }
}

impl Filing<'_> {
    /// Follows the write at this position. No row may come twice.
    pub(crate) fn supersede<'r>(
        &mut self,
        rows: impl Iterator<Item = ClearedRow<'r>>,
    ) -> Result<()> {
        let changed = (self.tables).superseded((self.audience, self.at), rows)?;
        for (record, columns) in changed {
            if let Some(rest) = record.without_columns(self.tables, &columns) {
                self.replace(&record, &rest)?;
            }
        }
        Ok(())
    }
}

impl Tables<'_> {
    /// As [`Filing::supersede`], for an undecided write. Returns the marks that it has replaced.
    pub(crate) fn mark_cleared<'r>(
        &self,
        audience: Audience,
        rows: impl Iterator<Item = ClearedRow<'r>>,
    ) -> Result<Vec<Cleared>> {
        let mut replaced = Vec::new();
        for (record, columns) in self.superseded((audience, LATEST), rows)? {
            let old = Cleared::of(*self, &record)?;
            let columns = &old.columns | &columns;
            if (Cleared { columns, ..old }).store(*self)? {
                replaced.push(old);
            }
        }
        Ok(replaced)
    }

    /// The records that [`Filing::supersede`] changes, each with the columns that its row's edit has cleared.
    pub(crate) fn superseded<'r>(
        &self,
        place: (Audience, Position),
        rows: impl Iterator<Item = ClearedRow<'r>>,
    ) -> Result<Vec<(Record, BTreeSet<ColumnId>)>> {
        let (schema, mut has_records, mut changed) =
            (self.catalog().schema(), BTreeMap::new(), Vec::new());
        for (table, row, cleared) in rows.filter(|it| !it.2.is_empty()) {
            let table = &schema[table];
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
                    if may_have_new_keys(schema, table, (record.origin.position, place.1)) {
                        continue;
                    }
                    let rest = record.without_columns(*self, &cleared);
                    changed.extend(rest.map(|_| (record, cleared.clone())));
                }
            }
        }
        Ok(changed)
    }

    /// The records of nulled references from before a position whose content starts with these bytes.
    pub(super) fn updates_starting(
        &self,
        (audience, before): (Audience, Position),
        start: Vec<u8>,
        most: usize,
    ) -> Result<Vec<Record>> {
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT {COLUMNS} FROM {} WHERE audience = +? AND change = 'update' AND content BETWEEN ? AND ? \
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
    /// As [`Self::relinked`], from what will be left of the record once the undecided writes are in the log.
    pub(crate) fn relinked_as_shown(
        &self,
        tables: Tables<'_>,
        (table, row): (&Table, &Row),
        values: &[(ColumnId, Value)],
    ) -> Result<Row> {
        let cleared = Cleared::of(tables, self)?;
        let Some(rest) = self.without_columns(tables, &cleared.columns) else {
            return self.relinked(tables, (table, row), values);
        };
        match rest.reversal(tables, LATEST)? {
            Ok(Some(RowChange::Update { values, .. })) => {
                rest.relinked(tables, (table, row), &values)
            }
            _ => Ok(row.clone()),
        }
    }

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

/// Whether a migration of format 8 between two positions has assigned to the table's key, so that an older record's
/// key may be another row's.
fn may_have_new_keys(
    schema: &Schema,
    table: &Table,
    (after, before): (Position, Position),
) -> bool {
    schema.side_effects().iter().any(|it| {
        (it.table, &it.kind) == (table.id, &SideEffectKind::KeyAssigned)
            && (after..before).contains(&it.position)
            && schema.has_read_closely(it.position)
    })
}

/// What these edits clear. Their inserts `are_new_rows`, unless they bring rows back or move them.
pub(crate) fn cleared_by<'r>(
    tables: Tables<'r>,
    edits: &'r [RowEdit],
    are_new_rows: bool,
) -> impl Iterator<Item = ClearedRow<'r>> {
    edits.iter().filter_map(move |edit| {
        let row = (edit.new.as_ref()).filter(|_| are_new_rows || edit.old.is_some())?;
        let table = &tables.catalog().schema()[edit.table];
        let columns = as_actions_leave(table, row, |it| edit.changes_any(&it.columns));
        Some((table.id, row, columns))
    })
}

/// The columns of those written references that look as a delete's action leaves them.
fn as_actions_leave(
    table: &Table,
    row: &Row,
    is_written: impl Fn(&Reference) -> bool,
) -> BTreeSet<ColumnId> {
    let references = table.references.iter().filter(|it| {
        let is_null = it.columns.iter().any(|&id| row[id].is_null());
        (it.sets_default || it.on_delete == OnDelete::SetNull && is_null) && is_written(it)
    });
    let columns = references.flat_map(|it| it.columns.iter().copied());
    columns.filter(|&id| !table.is_key(id)).collect()
}
