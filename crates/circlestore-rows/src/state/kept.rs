//! Reading a conflict back as the change that restores it.
//!
//! The fold does this for the conflicts that a restore names. So the change depends only on the
//! conflict and on the schema as it was at the restore's position, never on a later migration that
//! this reader happens to have.

use std::{collections::BTreeMap, ops::Range};

use circlestore_protocol::{Audience, Position, UserId};
use serde_json::{Map, Value as Json};

use super::{catalog::Catalog, position_at, sql, tables::Tables};
use crate::{
    Error, Result, RowChange, Value,
    schema::{ColumnId, Table},
    sum::Number,
};

const COLUMNS: &str =
    "audience, position, ordinal, error, table_name, change, content, parts, author";

/// A row of `circlestore_conflicts`.
pub(crate) struct Kept {
    pub(crate) audience: Audience,
    pub(crate) position: Position,
    pub(crate) ordinal: u32,
    /// In how many audiences the same write's conflicts must be restored with it.
    pub(crate) parts: usize,
    is_by_a_migration: bool,
    error: String,
    table: Option<String>,
    change: Option<String>,
    content: String,
}

/// The content does not fit the schema. It may come from a dishonest writer.
pub(crate) struct Unreadable;

/// A change that restores a conflict.
pub(crate) struct Redo {
    pub(crate) change: RowChange,
    /// The `sum` columns for which an update holds an amount to add, as if its author had read
    /// zero.
    pub(crate) amounts: Vec<ColumnId>,
}

impl Tables<'_> {
    /// The audience's conflicts at `position` that have these ordinals, in order.
    pub(crate) fn kept(
        &self,
        audience: Audience,
        position: Position,
        ordinals: &Range<u32>,
    ) -> Result<Vec<Kept>> {
        let select = format!(
            "SELECT {COLUMNS} FROM circlestore_conflicts WHERE audience = ? AND position = ? AND ordinal >= ? AND ordinal < ? ORDER BY ordinal"
        );
        let parameters = (
            audience.to_string(),
            sql(position),
            ordinals.start,
            ordinals.end,
        );
        let read = |row: &rusqlite::Row<'_>| {
            Ok(Kept {
                audience: row
                    .get::<_, String>(0)?
                    .parse()
                    .map_err(|_| Error::Damaged("record of conflicts"))?,
                position: position_at(row, 1)?,
                ordinal: row.get(2)?,
                error: row.get(3)?,
                table: row.get(4)?,
                change: row.get(5)?,
                content: row.get(6)?,
                parts: usize::try_from(row.get::<_, i64>(7)?).unwrap_or(usize::MAX),
                is_by_a_migration: row.get::<_, String>(8)?.parse().ok() == Some(UserId::default()),
            })
        };
        self.connection()
            .prepare_cached(&select)?
            .query_and_then(parameters, read)?
            .collect()
    }
}

impl Kept {
    /// Whether it is a row that went with its parent, and not a change that had no effect.
    pub(crate) fn is_set_aside(&self) -> bool {
        self.error == "ParentDeleted"
    }

    /// Whether it is a row that a delete or a migration has taken out of its table. Any other holds
    /// only what some writer claimed.
    pub(crate) fn is_a_former_row(&self) -> bool {
        self.is_set_aside() || self.is_by_a_migration
    }

    /// The change that restores it at `now`. There is none if all that it would bring back has been
    /// dropped.
    pub(crate) fn redo(
        &self,
        catalog: &Catalog,
        now: Position,
    ) -> Result<Option<Redo>, Unreadable> {
        // Such a change applied, but for its dropped columns.
        if self.error == "ColumnDropped" {
            return Ok(None);
        }
        let kind = if self.is_set_aside() {
            "insert"
        } else {
            self.change.as_deref().ok_or(Unreadable)?
        };
        let content = Content {
            audience: self.audience,
            position: self.position,
            table: self.table.as_deref().ok_or(Unreadable)?,
            columns: &serde_json::from_str(&self.content).map_err(|_| Unreadable)?,
        };
        content.redo(kind, catalog, now)
    }
}

/// A row or a change as JSON, under the names that held at its position.
pub(crate) struct Content<'a> {
    pub(crate) audience: Audience,
    pub(crate) position: Position,
    pub(crate) table: &'a str,
    pub(crate) columns: &'a Map<String, Json>,
}

impl Content<'_> {
    /// It as an `insert`, an `update` or a `delete` at `now`, without what has been dropped by
    /// then.
    pub(crate) fn redo(
        &self,
        kind: &str,
        catalog: &Catalog,
        now: Position,
    ) -> Result<Option<Redo>, Unreadable> {
        let table = catalog
            .schema()
            .table_named_at(self.table, self.position)
            .ok_or(Unreadable)?;
        if table.past.is_dropped_at(now) {
            return Ok(None);
        }
        if !table.can_hold(self.audience) {
            return Err(Unreadable);
        }
        let (mut values, amounts) = self.values(table, now, kind == "update")?;
        let mut key = || {
            table
                .sent_key()
                .map(|id| values.remove(&id).ok_or(Unreadable))
                .collect::<Result<_, _>>()
        };
        let change = match kind {
            "delete" => RowChange::Delete {
                table: table.id,
                key: key()?,
            },
            // The key only finds the row. Its collation or its lack of affinity may let the row
            // spell it differently.
            "update" => {
                let key = key()?;
                if values.is_empty() {
                    return Ok(None);
                }
                RowChange::Update {
                    table: table.id,
                    key,
                    values: values.into_iter().collect(),
                }
            }
            "insert" => {
                let defaults = catalog.defaults(table.id);
                let value = |id| match values.remove(&id) {
                    Some(value) => value,
                    None if table.keeps(id, now) => defaults[id].clone(),
                    None => Value::Null,
                };
                RowChange::Insert {
                    table: table.id,
                    values: table.sent_columns(now).map(value).collect(),
                }
            }
            _ => return Err(Unreadable),
        };
        // A migration since then may have converted the table's values.
        let rewrites = catalog.schema().rewrites();
        let seen = rewrites.partition_point(|it| it.position <= self.position) as u32;
        let translated = catalog.translate(self.audience, &change, (seen, now), None);
        let change = translated.map_err(|_| Unreadable)?.unwrap_or(change);
        Ok(Some(Redo { change, amounts }))
    }

    /// The values of the columns that remain at `now`, and which of them are amounts.
    fn values(
        &self,
        table: &Table,
        now: Position,
        may_add: bool,
    ) -> Result<(BTreeMap<ColumnId, Value>, Vec<ColumnId>), Unreadable> {
        let (mut values, mut amounts) = (BTreeMap::new(), Vec::new());
        for (name, json) in self.columns {
            let id = table
                .column_named_at(name, self.position)
                .ok_or(Unreadable)?;
            let column = &table.columns[id];
            // Content must not be able to choose its audience.
            if column.generated || table.is_audience_column(id) {
                return Err(Unreadable);
            }
            if !table.keeps(id, now) {
                continue;
            }
            let value = match json
                .get("add")
                .filter(|_| may_add && column.merge.is_kept_as_amount())
            {
                Some(amount) => {
                    amounts.push(id);
                    let amount = Value::from_json(amount).as_ref().and_then(Number::of);
                    amount.and_then(|amount| amount.stored_as(column.affinity))
                }
                None => Value::from_json(json),
            };
            values.insert(id, value.ok_or(Unreadable)?);
        }
        Ok((values, amounts))
    }
}
