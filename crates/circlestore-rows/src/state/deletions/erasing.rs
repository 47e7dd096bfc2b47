//! What a migration's drops do to records.
//!
//! A dropped value must not outlive its drop in a deleted row. But the row's new columns may be made from it, so a
//! whole row is converted first. If a migration has copied values elsewhere in a way that cannot be
//! repeated for one row, what it copied was not meant to go, and stays listed until the copy may have been dropped.
//!
//! Where an erasure takes what a migration had drawn on, a record with no content stays. No undo can reverse that
//! one, so each counts it as left.

use std::collections::BTreeSet;

use circlestore_protocol::Position;

use super::{Deleted, Filing, Kind, Record, Records};
use crate::{
    Result, Value,
    schema::{ColumnId, Schema, SideEffectKind, Table, TableId},
    state::{converting::Since, tables::Tables},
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
        let (schema, mut erased) = (self.tables.catalog().schema(), BTreeSet::new());
        let cut: BTreeSet<_> = schema.cut_at(at).map(|it| it.id).collect();
        if cut.is_empty() {
            return Ok(erased);
        }
        for record in records {
            let record = record?;
            let Some(deleted) = record.deleted(schema) else {
                continue;
            };
            let table = &schema[deleted.table];
            let has_lost_a_copy = (table.past.is_dropped_at(at) || schema.has_read_closely(at))
                && (deleted.values.iter()).any(|it| !record.may_hold(schema, (table, it.0), at));
            if cut.contains(&table.id) || has_lost_a_copy {
                erased.insert(table.id);
                self.erase_from(&record, deleted, at)?;
            }
        }
        Ok(erased)
    }

    fn erase_from(&mut self, record: &Record, deleted: Deleted, at: Position) -> Result<()> {
        let tables = self.tables;
        let converts_parents = tables.catalog().schema().has_read_closely(at);
        if (matches!(record.kind, Kind::Delete | Kind::Retired)
            || record.kind == Kind::Parent && converts_parents)
            && record.is_state
            && let Some((table, row)) = tables.row_of_record(record, at)?
        {
            let converted = Deleted::row(table, at, &row).named(deleted.identity);
            let converted = record.holding(tables, record.kind, &converted);
            return self.replace(record, &converted);
        }
        // Nothing else has the row, so it keeps what the migration has failed to convert.
        if record.kind == Kind::Retired {
            let (table, mut deleted) = (&tables.catalog().schema()[deleted.table], deleted);
            let missed = tables.missed_since(self.audience, deleted.as_of, at, table)?;
            let may_stay = |id| {
                record.may_hold(tables.catalog().schema(), (table, id), at)
                    || missed.has_drawn_on(id)
            };
            deleted.values.retain(|it| may_stay(it.0));
            return self.replace(
                record,
                &match deleted.values.is_empty() {
                    true => record.emptied(Kind::Erased),
                    false => record.holding(tables, record.kind, &deleted),
                },
            );
        }
        let stays_as_left = Record {
            table_name: record.table_name.clone(),
            content: Value::Null,
            ..*record
        };
        let loss = record.unnoticed_loss(tables, &deleted, at)?;
        if loss == Some(Share::All) {
            return self.replace(record, &stays_as_left);
        }
        let rest = record.without_dropped(tables, deleted, at);
        if loss.is_none() {
            return self.replace(record, &rest);
        }
        // An undo that is on its way names the first of the two, and must lose rather than apply by half.
        let (first, second) = match tables.catalog().schema().has_read_closely(at) {
            true => (stays_as_left, rest),
            false => (rest, stays_as_left),
        };
        self.replace(record, &first)?;
        self.insert(&Record {
            ordinal: self.next_ordinal(record.origin.position)?,
            ..second
        })
    }
}

/// How much an erasure takes of what a record would bring back.
#[derive(PartialEq)]
enum Share {
    All,
    Part,
}

impl Record {
    /// Whether it may still hold a column's value at `at`.
    fn may_hold(&self, schema: &Schema, (table, id): (&Table, ColumnId), at: Position) -> bool {
        let drops = [table.past.dropped, table.columns[id].past.dropped];
        // One such reference would keep an undo from setting the record's others.
        let dropped = (drops.into_iter().flatten().min()).filter(|_| self.kind.is_a_whole_row());
        stays(schema, table, id, at)
            || dropped
                .is_some_and(|it| lives_on(schema, (table, id), (self.origin.position, it), at))
    }

    /// It without the values that are gone at `at`.
    pub(super) fn without_dropped(
        &self,
        tables: Tables<'_>,
        mut deleted: Deleted,
        at: Position,
    ) -> Self {
        let schema = tables.catalog().schema();
        let table = &schema[deleted.table];
        deleted
            .values
            .retain(|it| self.may_hold(schema, (table, it.0), at));
        deleted
            .defaults
            .retain(|it| self.may_hold(schema, (table, it.0), at));
        match deleted.values.is_empty() {
            true => self.emptied(Kind::Erased),
            false => self.holding(tables, self.kind, &deleted),
        }
    }

    /// `None` unless the erasure takes something that a migration has carried on for the rows that were there, and
    /// the rest of the record would not show that. The rest of a whole row does, by the columns that it lacks.
    fn unnoticed_loss(
        &self,
        tables: Tables<'_>,
        deleted: &Deleted,
        at: Position,
    ) -> Result<Option<Share>> {
        let schema = tables.catalog().schema();
        let table = &schema[deleted.table];
        let is_dropped = table.past.is_dropped_at(at);
        if is_dropped && !was_read(schema, table, self.origin.position, at) {
            return Ok(None);
        }
        let columns = deleted.values.iter().map(|it| it.0);
        let (kept, lost): (Vec<_>, Vec<_>) =
            columns.partition(|&id| self.may_hold(schema, (table, id), at));
        Ok(match self.kind {
            Kind::Delete => kept.is_empty().then_some(Share::All),
            Kind::Update => {
                let since = Since {
                    tables,
                    audience: self.audience,
                    seen: schema.rewrites_through(deleted.as_of),
                    first_seen: None,
                    now: at,
                    is_a_verdict: self.is_state,
                };
                let missed = since.missed(table)?;
                let is_a_reference = |id: &ColumnId| !table.is_key(*id);
                let mut lost = lost.into_iter().filter(is_a_reference);
                match (
                    lost.any(|id| missed.has_drawn_on(id)),
                    kept.iter().any(is_a_reference),
                ) {
                    (true, false) => Some(Share::All),
                    // No reference of a dropped table can be set again, so the rest counts as left.
                    (true, true) if !is_dropped => Some(Share::Part),
                    _ => None,
                }
            }
            _ => None,
        })
    }
}

/// Whether a migration after `after` and up to `through` may have taken the table's values to another.
fn was_read(schema: &Schema, table: &Table, after: Position, through: Position) -> bool {
    schema.side_effects().iter().any(|it| {
        let takes = matches!(
            it.kind,
            SideEffectKind::Carried { .. } | SideEffectKind::Copied { .. }
        ) || matches!(it.kind, SideEffectKind::Read(_))
            && !schema.has_read_closely(it.position);
        takes && it.table == table.id && after < it.position && it.position <= through
    })
}

/// Whether a migration after a row was `deleted`, and before its column was `dropped`, has carried the other rows' values to
/// tables that have lost nothing else since.
fn lives_on(
    schema: &Schema,
    (table, id): (&Table, ColumnId),
    (deleted, dropped): (Position, Position),
    at: Position,
) -> bool {
    let mut own = (schema.side_effects().iter())
        .filter(|it| it.table == table.id && deleted < it.position && it.position <= dropped);
    own.any(|effect| {
        let SideEffectKind::Carried { columns, into } = &effect.kind else {
            return false;
        };
        let is_intact = |&copy: &TableId| {
            let mut drops = schema.migrations_between(Position(effect.position.0 - 1), at);
            drops.retain(|&it| copy != table.id || it != dropped || table.past.is_dropped_at(it));
            !drops
                .into_iter()
                .any(|it| schema.cut_at(it).any(|it| it.id == copy))
        };
        columns.contains(&id) && into.iter().all(is_intact)
    })
}

/// Whether a record may still hold a column's value at `at`. If the table has been dropped, that migration must
/// have copied the column, and no copy may have been dropped since.
fn stays(schema: &Schema, table: &Table, id: ColumnId, at: Position) -> bool {
    let Some(dropped) = table.past.dropped.filter(|it| *it <= at) else {
        return table.keeps(id, at);
    };
    let effects = schema.side_effects().iter();
    let mut own = effects.filter(|it| it.table == table.id && it.position == dropped);
    table.keeps(id, at)
        && own.any(|it| match &it.kind {
            // Nothing says where the values went, so any later drop may be theirs.
            SideEffectKind::Read(columns) if !schema.has_read_closely(dropped) => {
                let mut later = schema.migrations_between(dropped, at).into_iter();
                columns.contains(&id) && later.all(|it| schema.cut_at(it).next().is_none())
            }
            SideEffectKind::Copied { into, conversion } => {
                let mut copies = (conversion.outputs.iter()).filter(|it| it.inputs.contains(&id));
                conversion.inputs.contains(&id)
                    && copies.all(|it| stays(schema, &schema[*into], it.column, at))
            }
            _ => false,
        })
}
