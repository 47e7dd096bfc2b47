//! What a migration's drops do to records.
//!
//! A dropped value must not outlive its drop in a deleted row. But the row's new columns may be made from it, so a
//! whole row is converted first. If a migration has copied a table's rows to another in a way that cannot be
//! repeated for one row, what it copied was not meant to go, and stays listed.

use std::collections::BTreeSet;

use circlestore_protocol::Position;

use super::{Deleted, Filing, Kind, Record, Records};
use crate::{
    Result,
    schema::{ColumnId, SideEffectKind, Table, TableId},
    state::tables::Tables,
};

impl Filing<'_> {
    /// Erases what the migration at this position has dropped. Returns the tables whose records have changed.
    pub(crate) fn erase_dropped(&mut self) -> Result<BTreeSet<TableId>> {
        let records = self.tables.records_where(self.audience, "content NOT NULL");
        self.erase_among(records, self.at)
    }

    /// The same for these records, and for the drops at `at`.
    pub(super) fn erase_among(
        &mut self,
        records: Records<'_>,
        at: Position,
    ) -> Result<BTreeSet<TableId>> {
        let (tables, mut erased) = (self.tables, BTreeSet::new());
        let schema = tables.catalog().schema();
        let cut: BTreeSet<_> = schema.cut_at(at).map(|it| it.id).collect();
        if cut.is_empty() {
            return Ok(erased);
        }
        for record in records {
            let record = record?;
            let Some(deleted) = record.deleted(schema).filter(|it| cut.contains(&it.table)) else {
                continue;
            };
            erased.insert(deleted.table);
            let converted = match record.kind == Kind::Delete && record.is_state {
                true => tables.row_of_record(&record, at)?,
                false => None,
            };
            let new = match converted {
                Some((table, row)) => {
                    record.holding(tables, record.kind, &Deleted::row(table, at, &row))
                }
                None => record.without_dropped(tables, deleted, at),
            };
            self.replace(&record, &new)?;
        }
        Ok(erased)
    }
}

impl Record {
    /// It without the values that are gone at `at`.
    pub(super) fn without_dropped(
        &self,
        tables: Tables<'_>,
        mut deleted: Deleted,
        at: Position,
    ) -> Self {
        let table = &tables.catalog().schema()[deleted.table];
        let is_dropped = table.past.is_dropped_at(at);
        let copied = is_dropped.then(|| copied_columns(tables, table));
        let stays = |(id, _): &(ColumnId, _)| {
            table.keeps(*id, at) && copied.as_ref().is_none_or(|it| it.contains(id))
        };
        deleted.values.retain(stays);
        deleted.defaults.retain(stays);
        match deleted.values.is_empty() {
            true => self.emptied(Kind::Erased),
            false => self.holding(tables, self.kind, &deleted),
        }
    }
}

/// The columns of a dropped table that the migration which dropped it has taken elsewhere.
fn copied_columns(tables: Tables<'_>, table: &Table) -> BTreeSet<ColumnId> {
    let effects = tables.catalog().schema().side_effects().iter();
    let own = effects.filter(|it| it.table == table.id && Some(it.position) == table.past.dropped);
    own.flat_map(|it| match &it.kind {
        SideEffectKind::Read(columns) => Vec::from_iter(columns.iter().copied()),
        SideEffectKind::Copied { conversion, .. } => {
            Vec::from_iter(conversion.inputs.iter().copied())
        }
        _ => Vec::new(),
    })
    .collect()
}
