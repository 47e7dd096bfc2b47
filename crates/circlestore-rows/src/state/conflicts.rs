//! Nothing is dropped silently: what loses or is set aside is kept, with its content.
//!
//! Conflicts are state, covered by the digest. So their text depends only on the log up to their position,
//! and never on columns or tables that a reader's newer schema has.

use circlestore_protocol::{Audience, Position, UserId, WriteId};
use rusqlite::{Connection, params_from_iter};
use serde_json::{Map, Value as Json};

use super::{
    digest::Sum,
    tables::{Place, read_row},
};
use crate::{
    Change, Loss, Part, Result, Value,
    schema::{ColumnId, Schema, Table},
    value::Row,
};

/// The write that a conflict is put down to.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Origin {
    pub(crate) position: Position,
    pub(crate) write: WriteId,
    pub(crate) author: UserId,
}

/// One change that had no effect, or one row that was removed from under its readers.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Conflict {
    error: &'static str,
    table: Option<String>,
    change: Option<&'static str>,
    content: String,
}

impl Conflict {
    /// One for each change of a lost part, and at least one.
    pub(crate) fn lost(schema: &Schema, position: Position, part: Option<&Part>, loss: Loss) -> Vec<Self> {
        let changes = part.map_or(&[][..], |part| &part.changes);
        if changes.is_empty() {
            return vec![Self { error: loss.name(), table: None, change: None, content: "{}".to_owned() }];
        }
        changes.iter().map(|change| Self::of_change(schema, position, change, loss.name())).collect()
    }

    /// An update of a row that is gone.
    pub(crate) fn row_deleted(schema: &Schema, position: Position, change: &Change) -> Self {
        Self::of_change(schema, position, change, "RowDeleted")
    }

    /// A circle's row that went with a parent in the store.
    pub(crate) fn parent_deleted(table: &Table, position: Position, row: &Row) -> Self {
        let values =
            table.sent_columns(position).map(|id| (table.columns[id].name.clone(), row[id].to_json()));
        let content = Json::Object(values.collect()).to_string();
        Self { error: "ParentDeleted", table: Some(table.name.clone()), change: Some("delete"), content }
    }

    fn of_change(schema: &Schema, position: Position, change: &Change, error: &'static str) -> Self {
        let (table, content) = content(schema, position, change);
        let table = table.map(|table| table.name.clone());
        Self { error, table, change: Some(change.kind()), content: content.to_string() }
    }
}

/// A change's table, and its values by column name. Values that fit no column are named `#0`, `#1`, ...
pub(crate) fn content<'s>(
    schema: &'s Schema,
    position: Position,
    change: &Change,
) -> (Option<&'s Table>, Json) {
    let table = schema.table(change.table()).filter(|table| table.since <= position);
    let (columns, listed, updated): (Vec<ColumnId>, _, &[_]) = match change {
        Change::Insert { values, .. } => {
            (table.iter().flat_map(|t| t.sent_columns(position)).collect(), values, &[])
        }
        Change::Update { key, values, .. } => {
            (table.iter().flat_map(|t| t.sent_key()).collect(), key, values)
        }
        Change::Delete { key, .. } => (table.iter().flat_map(|t| t.sent_key()).collect(), key, &[]),
    };
    let listed = listed.iter().enumerate().map(|(index, value)| (columns.get(index).copied(), value));
    let mut object = Map::new();
    for (index, (id, value)) in listed.chain(updated.iter().map(|(id, value)| (Some(*id), value))).enumerate()
    {
        let column = table.zip(id).and_then(|(table, id)| table.columns.get(id));
        let column = column.filter(|column| column.since <= position && !object.contains_key(&column.name));
        object.insert(
            column.map_or_else(|| format!("#{index}"), |column| column.name.clone()),
            value.to_json(),
        );
    }
    (table, Json::Object(object))
}

pub(crate) fn table_name(place: Place) -> &'static str {
    match place {
        Place::Shown => "circlestore_conflicts",
        Place::Aside => "circlestore__aside_conflicts",
    }
}

/// Stores all the conflicts that one entry causes in one audience, in an order that no reader's indexes affect.
pub(crate) fn record(
    connection: &Connection,
    place: Place,
    audience: Audience,
    origin: Origin,
    mut conflicts: Vec<Conflict>,
    digest: &mut Sum,
) -> Result<()> {
    conflicts.sort();
    for (ordinal, conflict) in (0_i64..).zip(conflicts) {
        let row: Row = vec![
            audience.to_string().into(),
            origin.position.0.cast_signed().into(),
            ordinal.into(),
            origin.write.to_string().into(),
            origin.author.to_string().into(),
            conflict.error.into(),
            conflict.table.into(),
            conflict.change.into(),
            Value::Text(conflict.content),
        ];
        let insert = format!("INSERT INTO {} VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", table_name(place));
        connection.prepare_cached(&insert)?.execute(params_from_iter(&row))?;
        digest.add_conflict(&row);
    }
    Ok(())
}

pub(crate) fn scan(
    connection: &Connection,
    place: Place,
    audience: Audience,
    mut visit: impl FnMut(Row),
) -> Result<()> {
    let mut select =
        connection.prepare(&format!("SELECT * FROM {} WHERE audience = ?", table_name(place)))?;
    select.query_and_then([audience.to_string()], read_row)?.try_for_each(|row| row.map(&mut visit))
}
