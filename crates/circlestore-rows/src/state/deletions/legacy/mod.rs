//! Deletes from before format 7.
//!
//! Each device noted those for itself, so their records differ between devices, and no verdict may depend on them.
//! They are kept and forgotten with the others, outside the digest. An undo spells their rows out, as plain inserts
//! and updates. An earlier library kept them as JSON, which is still read.

pub(crate) mod vacated;

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position};
use serde_json::{Map, Value as Json};

use super::{Deleted, Filing, Kind, Record, Records};
use crate::{
    Result, Value,
    key::Key,
    schema::{ColumnId, LATEST, Schema, Table, TableId},
    state::{edit::RowEdit, formats, sql, tables::Tables},
    value::Row,
};

/// The folder's conversion adds this member to a missed delete's JSON, if this device had found it rightful.
const JUDGED: &str = "#judged";

pub(super) fn from_json(schema: &Schema, record: &Record, json: &str) -> Option<Deleted> {
    let as_of = record.origin.position;
    let table = schema.table_named_at(&record.table_name, as_of)?;
    let mut columns: Map<String, Json> = serde_json::from_str(json).ok()?;
    let is_judged = columns.remove(JUDGED).is_some();
    let value = |(name, json): (&String, &Json)| {
        table
            .column_named_at(name, as_of)
            .zip(Value::from_json(json))
    };
    let mut values: Vec<_> = columns.iter().map(value).collect::<Option<_>>()?;
    values.sort_by_key(|it| it.0);
    Some(Deleted {
        table: table.id,
        as_of,
        values,
        defaults: Vec::new(),
        identity: None,
        roles: is_judged.then_some((true, true)),
    })
}

/// The row's columns that `SET DEFAULT` may have changed and that have their defaults. JSON does not say what a
/// delete left there.
pub(crate) fn defaults_in(
    tables: Tables<'_>,
    table: &Table,
    row: &Row,
) -> Result<Vec<(ColumnId, Value)>> {
    let mut found = Vec::new();
    let references = table.references.iter().filter(|it| it.sets_default);
    for &id in references.flat_map(|it| &it.columns) {
        if let Some(default) = &table.columns[id].default {
            // The column's affinity may have turned a number into text, or the reverse.
            let same = format!(
                "SELECT ?1 IS ({default}) OR CAST(?1 AS TEXT) IS CAST(({default}) AS TEXT)"
            );
            let is_same: bool =
                (tables.connection()).query_one(&same, [&row[id]], |it| it.get(0))?;
            found.extend(is_same.then(|| (id, row[id].clone())));
        }
    }
    Ok(found)
}

impl<'a> Tables<'a> {
    /// The audience's records from before format 7 that meet an SQL condition.
    fn legacy_records(&self, audience: Audience, condition: &str) -> Result<Records<'a>> {
        let formats = formats::recorded(self.connection())?;
        let raise = formats
            .iter()
            .find(|it| it.1.rules().deleted_rows_are_state);
        let end = raise.map_or(formats.first().map_or(0, |_| i64::MAX), |it| sql(it.0));
        Ok(Records {
            last: (end, -1),
            ..self.records_where(audience, &format!("NOT is_state AND {condition}"))
        })
    }

    /// The keys of the rows that have been back since the write at `position`, as far as this device's records
    /// show: an earlier library has noted so, or they have been deleted again.
    pub(crate) fn keys_seen_again(
        &self,
        audience: Audience,
        position: Position,
    ) -> Result<BTreeSet<Key>> {
        let later = format!(
            "position > {} AND change IN ('delete', 'returned')",
            sql(position)
        );
        let mut keys = BTreeSet::new();
        for record in self.records_where(audience, &later) {
            let found = self.row_of_record(&record?, LATEST)?;
            keys.extend(found.map(|(table, row)| Key::primary(table, &row)));
        }
        Ok(keys)
    }
}

impl Filing<'_> {
    /// Follows a restore or an undo that has spelled out these edits. It spends the newest record under each key.
    pub(crate) fn spend_legacy(&mut self, edits: &[RowEdit]) -> Result<()> {
        let (tables, mut newest) = (self.tables, BTreeMap::new());
        let schema = tables.catalog().schema();
        let changed = |it: &RowEdit| {
            let key = Key::primary(&schema[it.table], it.new.as_ref()?);
            Some((key, it.old.is_none()))
        };
        let changed: BTreeSet<_> = edits.iter().filter_map(changed).collect();
        for record in tables.legacy_records(self.audience, "change IN ('delete', 'update')")? {
            let record = record?;
            if let Some((table, row)) = tables.row_of_record(&record, self.at)? {
                let change = (Key::primary(table, &row), record.kind == Kind::Delete);
                if changed.contains(&change) {
                    newest.insert(change, record);
                }
            }
        }
        (newest.values()).try_for_each(|it| self.replace(it, &it.emptied(Kind::Spent)))
    }

    /// Erases what the schema's latest migration has dropped. A device that passes over the migration in a
    /// checkpoint is not sent these records again.
    pub(crate) fn erase_dropped_legacy(&mut self) -> Result<BTreeSet<TableId>> {
        let latest = self.tables.catalog().schema().latest_position();
        let records = self
            .tables
            .legacy_records(self.audience, "content NOT NULL")?;
        self.erase_among(records, latest)
    }

    /// No vouch covers such a record. Any member can publish a circle's, and could have another insert rows under
    /// her own name by making them up. So a circle's count only for tables in which anyone may write anything.
    pub(super) fn load_legacy(&mut self, mut record: Record) -> Result<()> {
        let (tables, position) = (self.tables, record.origin.position);
        let schema = tables.catalog().schema();
        if tables.rules_at(position)?.deleted_rows_are_state {
            return Ok(());
        }
        // An earlier library noted a missed delete as that of the whole row.
        let is_set_aside = "SELECT 1 FROM circlestore_conflicts \
            WHERE audience = +? AND error = 'ParentDeleted' AND position < ? AND content = +?";
        let row = (self.audience.to_string(), sql(position), &record.content);
        if record.kind == Kind::Delete
            && (tables.connection().prepare_cached(is_set_aside)?).exists(row)?
        {
            record.kind = Kind::Missed;
        }
        let loaded = match record.deleted(schema) {
            _ if record.kind == Kind::TooLong => record.emptied(Kind::TooLong),
            Some(deleted) => {
                let rules = schema[deleted.table].rules();
                let is_believed = self.audience == Audience::Store
                    || matches!(record.kind, Kind::Missed | Kind::Returned)
                    || !(rules.admins_write || rules.author.is_some());
                if !is_believed {
                    return Ok(());
                }
                let roles = None;
                record.without_dropped(tables, Deleted { roles, ..deleted }, LATEST)
            }
            None => return Ok(()),
        };
        let ordinal = self.next_ordinal(position)?;
        self.insert(&Record { ordinal, ..loaded })
    }
}
