//! Nothing is dropped silently: what loses or is set aside is kept, with its content.
//!
//! Conflicts are state, covered by the digest. So their text depends only on the log up to their position,
//! and never on columns or tables that a reader's newer schema has.

use circlestore_protocol::{Audience, Position, UserId, WriteId};
use rusqlite::{Connection, params_from_iter};
use serde_json::Value as Json;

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
        let content = json_text(table.sent_columns(position).map(|id| (&table.columns[id].name, &row[id])));
        Self { error: "ParentDeleted", table: Some(table.name.clone()), change: Some("delete"), content }
    }

    fn of_change(schema: &Schema, position: Position, change: &Change, error: &'static str) -> Self {
        let table = schema.table(change.table()).filter(|table| table.since <= position);
        let content = json_text(named_values(table, position, change));
        Self { error, table: table.map(|table| table.name.clone()), change: Some(change.kind()), content }
    }
}

/// A change's values by column name. Those that fit no column are named by their place: `#0`, `#1`, ...
pub(crate) fn named_values<'c>(
    table: Option<&Table>,
    position: Position,
    change: &'c Change,
) -> impl Iterator<Item = (String, &'c Value)> {
    let sent_columns = table.into_iter().flat_map(|table| table.sent_columns(position));
    let sent_key = table.into_iter().flat_map(Table::sent_key);
    let (columns, listed, updated): (Vec<ColumnId>, _, &[_]) = match change {
        Change::Insert { values, .. } => (sent_columns.collect(), values, &[]),
        Change::Update { key, values, .. } => (sent_key.collect(), key, values),
        Change::Delete { key, .. } => (sent_key.collect(), key, &[]),
    };
    let listed = listed.iter().enumerate().map(move |(index, value)| (columns.get(index).copied(), value));
    let values = listed.chain(updated.iter().map(|(id, value)| (Some(*id), value)));
    values.enumerate().map(move |(index, (id, value))| {
        let column = id.and_then(|id| table?.columns.get(id)).filter(|column| column.since <= position);
        (column.map_or_else(|| format!("#{index}"), |column| column.name.clone()), value)
    })
}

/// Spells reals itself: the text is hashed, so it must not change with the version of a JSON library.
fn json_text<'v>(fields: impl Iterator<Item = (impl AsRef<str>, &'v Value)>) -> String {
    let fields = fields.map(|(name, value)| match (Json::from(name.as_ref()), value) {
        (name, Value::Real(real)) if real.is_finite() => format!("{name}:{real:?}"),
        (name, _) => format!("{name}:{}", value.to_json()),
    });
    format!("{{{}}}", fields.collect::<Vec<_>>().join(","))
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
        insert(connection, place, &row, digest)?;
    }
    Ok(())
}

/// Takes a row of `circlestore_conflicts`.
pub(crate) fn insert(connection: &Connection, place: Place, row: &Row, digest: &mut Sum) -> Result<()> {
    let insert = format!("INSERT INTO {} VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", table_name(place));
    connection.prepare_cached(&insert)?.execute(params_from_iter(row))?;
    digest.add_conflict(row);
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
