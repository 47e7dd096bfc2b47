//! Nothing is dropped silently: what loses or is set aside is kept, with its content.
//!
//! Conflicts are state, covered by the digest. So their text depends only on the log up to their
//! position, and never on the columns, tables or names that a reader's newer schema has.

use std::{borrow::Cow, collections::BTreeMap};

use circlestore_protocol::{Audience, Position, UserId, WriteId};
use rusqlite::{Connection, params_from_iter};
use serde::{Deserialize, Serialize};

use super::{
    digest::Sum,
    tables::{Tables, read_row},
};
use crate::{
    Error, KeptIdentity, Loss, OpenedPart, Read, Result, RowChange, Value,
    schema::{Affinity, ColumnId, Schema, Table},
    sum::Number,
    value::Row,
};

/// For a conflict's content and parents together. SQLite holds 10^9 bytes in a row.
const MOST_TEXT_BYTES: usize = 999_999_000;

/// The write that a conflict is put down to.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Origin {
    pub(crate) position: Position,
    pub(crate) write: WriteId,
    pub(crate) author: UserId,
}

impl Origin {
    /// A circle that is replayed knows of a migration only its position. Conflicts are restored and
    /// dismissed by their write, so that stands for the id.
    pub(crate) fn of_migration(position: Position) -> Self {
        Self {
            position,
            write: WriteId(position.0.to_be_bytes()),
            author: UserId::default(),
        }
    }
}

/// The conflicts that one write has left in one audience.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NewConflicts {
    /// Where they are.
    pub audience: Audience,
    /// The write's place in the log.
    pub position: Position,
    /// The write.
    pub write: WriteId,
    /// How many rows of `circlestore_conflicts` they are.
    pub rows: usize,
}

/// One change that had no effect, or one row that was removed from under its readers.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Conflict {
    pub(super) error: Cow<'static, str>,
    pub(super) table: Option<String>,
    pub(super) change: Option<Cow<'static, str>>,
    pub(super) content: String,
    /// In how many audiences the write's conflicts must be restored together.
    pub(super) parts: usize,
    /// The rows that it means. From format 9 that is [filed beside it](super::deletions).
    #[serde(skip)]
    pub(crate) identity: Option<KeptIdentity>,
}

impl Conflict {
    /// It, for this row and these parents.
    pub(crate) fn meaning(self, identity: Option<impl Into<KeptIdentity>>) -> Self {
        let identity = identity.map(Into::into);
        Self { identity, ..self }
    }

    /// The length of its content, in bytes.
    pub(crate) fn size(&self) -> usize {
        self.content.len()
    }

    /// One for each change of a lost edit, and at least one.
    pub(crate) fn lost(
        schema: &Schema,
        position: Position,
        part: Option<&OpenedPart>,
        loss: Loss,
        parts: usize,
    ) -> Vec<Self> {
        if part.is_some_and(|part| !part.terms.purpose.keeps_what_loses()) {
            return Vec::new();
        }
        let mut conflicts = part.map_or(Vec::new(), |it| Self::of_part(schema, position, it, loss));
        if conflicts.is_empty() {
            conflicts.push(Self {
                error: loss.name().into(),
                table: None,
                change: None,
                content: "{}".to_owned(),
                parts,
                identity: None,
            });
        }
        conflicts.iter_mut().for_each(|it| it.parts = parts);
        conflicts
    }

    /// One for each change that a part's author made herself.
    pub(crate) fn of_part(
        schema: &Schema,
        position: Position,
        part: &OpenedPart,
        loss: Loss,
    ) -> Vec<Self> {
        let own = part
            .own_changes()
            .map(|(change, read)| Self::of_change(schema, position, change, read, loss.name()));
        let meant = part.meant_changes().map(|(change, read)| {
            let table = schema
                .table(change.table())
                .filter(|it| it.since <= position);
            Self {
                content: spelled(table, position, (change, read), true),
                ..Self::of_change(schema, position, change, read, loss.name())
            }
        });
        let tables = (part.own_changes().chain(part.meant_changes())).map(|it| it.0.table());
        let identities = tables
            .zip(part.identities_as_meant())
            .map(|(table, identity)| {
                let table = schema.table(table).filter(|it| it.since <= position)?;
                Some(identity?.within(schema, table, position))
            });
        let conflicts = own.chain(meant).zip(identities);
        conflicts
            .map(|(it, identity)| it.meaning(identity))
            .collect()
    }

    /// An update of a row that is gone.
    pub(crate) fn row_deleted(
        schema: &Schema,
        position: Position,
        change: &RowChange,
        read: &Read,
    ) -> Self {
        Self::of_change(schema, position, change, read, "RowDeleted")
    }

    /// A circle's row that went with a parent in the store.
    pub(crate) fn parent_deleted(table: &Table, position: Position, row: &Row) -> Self {
        let content = row_content(table, position, row);
        Self {
            error: "ParentDeleted".into(),
            table: Some(table.name_at(position).into()),
            change: Some("delete".into()),
            content,
            parts: 1,
            identity: None,
        }
    }

    /// A row that cannot stay as a migration would have it. Restoring it inserts it.
    pub(crate) fn set_aside(
        schema: &Schema,
        table: &Table,
        position: Position,
        row: &Row,
        loss: Loss,
    ) -> Self {
        let insert = RowChange::Insert {
            table: table.id,
            values: table
                .sent_columns(position)
                .map(|id| row[id].clone())
                .collect(),
        };
        Self::of_change(schema, position, &insert, &Read::new(), loss.name())
    }

    /// A change that had no effect, for this reason.
    pub(crate) fn of_change(
        schema: &Schema,
        position: Position,
        change: &RowChange,
        read: &Read,
        error: &'static str,
    ) -> Self {
        let table = schema
            .table(change.table())
            .filter(|table| table.since <= position);
        let content = content(table, position, change, read);
        Self {
            error: error.into(),
            table: table.map(|table| table.name_at(position).into()),
            change: Some(change.kind().into()),
            content,
            parts: 1,
            identity: None,
        }
    }
}

/// A whole row as a JSON object of columns.
pub(crate) fn row_content(table: &Table, position: Position, row: &Row) -> String {
    let columns = table
        .sent_columns(position)
        .filter(|&id| table.keeps(id, position));
    let mut object = JsonObject::new();
    for id in columns {
        object.add(&table.columns[id].name_at(position), &row[id]);
    }
    object.finish()
}

/// Some of a row's values as a JSON object of columns.
pub(crate) fn values_content(
    table: &Table,
    position: Position,
    values: &[(ColumnId, Value)],
) -> String {
    let mut object = JsonObject::new();
    for (id, value) in values {
        object.add(&table.columns[*id].name_at(position), value);
    }
    object.finish()
}

/// A change as a JSON object of columns. Values that fit no column are named by their place: `#0`,
/// `#1`, ...
pub(crate) fn content(
    table: Option<&Table>,
    position: Position,
    change: &RowChange,
    read: &Read,
) -> String {
    spelled(table, position, (change, read), false)
}

/// If the change `may_update_its_key`, such a column is `{"from": OLD, "to": NEW}`.
pub(crate) fn spelled(
    table: Option<&Table>,
    position: Position,
    (change, read): (&RowChange, &Read),
    may_update_its_key: bool,
) -> String {
    let sent_columns = table
        .into_iter()
        .flat_map(|table| table.sent_columns(position));
    let sent_key = table.into_iter().flat_map(Table::sent_key);
    let (columns, listed, updated): (Vec<ColumnId>, _, &[_]) = match change {
        RowChange::Insert { values, .. } => (sent_columns.collect(), values, &[]),
        RowChange::Update { key, values, .. } => (sent_key.collect(), key, values),
        RowChange::Delete { key, .. } => (sent_key.collect(), key, &[]),
    };
    let column = |id: ColumnId| {
        table?
            .columns
            .get(id)
            .filter(|column| column.since <= position)
    };
    let is_dropped = |id| column(id).is_some_and(|column| column.past.is_dropped_at(position));
    let listed = listed
        .iter()
        .enumerate()
        .map(|(index, value)| (columns.get(index).copied(), value));
    let listed = listed.filter(|(id, value)| !(value.is_null() && id.is_some_and(is_dropped)));
    let listed = listed.map(|(id, value)| (id, value, None));
    // Both lists may be a dishonest writer's, and a million long. A column's first read counts.
    let read: BTreeMap<_, _> = read.iter().rev().map(|(id, it)| (*id, it)).collect();
    let is_a_new_key = |id: &ColumnId| may_update_its_key && columns.contains(id);
    let new_keys = updated.iter().filter(|it| is_a_new_key(&it.0));
    let new_keys: BTreeMap<_, _> = new_keys.map(|(id, value)| (*id, value)).collect();
    let updated = updated.iter().filter(|it| !is_a_new_key(&it.0));
    let updated = updated.map(|(id, value)| {
        let sums = column(*id).filter(|column| column.merge.is_kept_as_amount());
        (
            Some(*id),
            value,
            sums.and_then(|_| amount(read.get(id).copied(), value)),
        )
    });
    let mut object = JsonObject::new();
    for (index, (id, value, amount)) in listed.chain(updated).enumerate() {
        let name = id.and_then(column).map(|column| column.name_at(position));
        let name = name.unwrap_or_else(|| format!("#{index}").into());
        match (amount, id.and_then(|id| new_keys.get(&id))) {
            (Some(amount), _) => object.add_amount(&name, &amount),
            (None, Some(new)) => object.add_new_key(&name, value, new),
            (None, None) => object.add(&name, value),
        }
    }
    object.finish()
}

/// What an update adds to a `sum` column.
fn amount(read: Option<&Value>, written: &Value) -> Option<Value> {
    Number::between(read.unwrap_or(&Value::Null), written)?.stored_as(Affinity::Numeric)
}

/// The text of a JSON object of columns. Every local commit writes one, so it is built in place.
struct JsonObject(Vec<u8>);

impl JsonObject {
    fn new() -> Self {
        let mut text = Vec::with_capacity(512);
        text.push(b'{');
        Self(text)
    }

    fn add(&mut self, name: &str, value: &Value) {
        self.put_name(name);
        self.put_value(value);
    }

    fn add_amount(&mut self, name: &str, amount: &Value) {
        self.put_name(name);
        self.0.extend(br#"{"add":"#);
        self.put_value(amount);
        self.0.push(b'}');
    }

    fn add_new_key(&mut self, name: &str, old: &Value, new: &Value) {
        self.put_name(name);
        self.0.extend(br#"{"from":"#);
        self.put_value(old);
        self.0.extend(br#","to":"#);
        self.put_value(new);
        self.0.push(b'}');
    }

    fn finish(mut self) -> String {
        self.0.push(b'}');
        String::from_utf8(self.0).expect("JSON is UTF-8")
    }

    fn put_name(&mut self, name: &str) {
        if self.0.len() > 1 {
            self.0.push(b',');
        }
        self.put(name);
        self.0.push(b':');
    }

    /// Spells reals itself: the text is hashed, so it must not change with the version of a JSON
    /// library.
    fn put_value(&mut self, value: &Value) {
        match value {
            Value::Real(real) if real.is_finite() => self.0.extend(format!("{real:?}").bytes()),
            Value::Text(text) => self.put(&**text),
            Value::Null | Value::Integer(_) | Value::Real(_) | Value::Blob(_) => {
                self.put(&value.to_json())
            }
        }
    }

    fn put(&mut self, value: &(impl Serialize + ?Sized)) {
        serde_json::to_writer(&mut self.0, value).expect("strings and JSON values always serialise")
    }
}

/// Stores conflicts that one entry causes in one audience, in an order that no reader's
/// indexes affect. The first of them keep the lists of deleted `parents` of all, one list each.
///
/// Returns the ordinal of the first, and their identities in that order.
pub(crate) fn record(
    connection: &Connection,
    audience: Audience,
    origin: Origin,
    (mut conflicts, parents): (Vec<Conflict>, Vec<String>),
    digest: &mut Sum,
) -> Result<(u32, Vec<Option<KeptIdentity>>)> {
    conflicts.sort();
    if conflicts.is_empty() {
        return Ok(Default::default());
    }
    // A migration records its conflicts a slice at a time.
    let next = "SELECT coalesce(max(ordinal) + 1, 0) FROM circlestore_conflicts WHERE audience = +? AND position = +?";
    let place = (audience.to_string(), origin.position.0.cast_signed());
    let first: u32 = connection
        .prepare_cached(next)?
        .query_one(place, |row| row.get(0))?;
    let (mut parents, mut identities) = (parents.into_iter(), Vec::new());
    for (ordinal, mut conflict) in (i64::from(first)..).zip(conflicts) {
        // A lost insert comes back as the row that it would have been, which its author's later writes name.
        if let Some(it) =
            (conflict.identity.as_mut()).filter(|_| conflict.change.as_deref() == Some("insert"))
        {
            it.identity.born.get_or_insert(origin.write.into());
        }
        identities.push(conflict.identity);
        let content = storable(conflict.content)?;
        let parents = parents
            .next()
            .filter(|it| it.len() + content.len() <= MOST_TEXT_BYTES);
        let row: Row = vec![
            audience.to_string().into(),
            origin.position.0.cast_signed().into(),
            ordinal.into(),
            origin.write.to_string().into(),
            origin.author.to_string().into(),
            conflict.error.into_owned().into(),
            conflict.table.into(),
            conflict.change.map(Cow::into_owned).into(),
            Value::Text(content),
            parents.into(),
            (conflict.parts as i64).into(),
        ];
        insert(connection, &row, digest)?;
    }
    Ok((first, identities))
}

/// The content, with NULL for its longest values if SQLite could not store it. Only a row that was grown
/// in format 5 can be so large, and to fail on it would stop its circle's readers for good.
fn storable(content: String) -> Result<String> {
    if content.len() <= MOST_TEXT_BYTES {
        return Ok(content);
    }
    let mut columns: serde_json::Map<_, _> =
        serde_json::from_str(&content).map_err(|_| Error::Damaged("record of conflicts"))?;
    let share = MOST_TEXT_BYTES / 2 / columns.len().max(1);
    for value in columns
        .values_mut()
        .filter(|it| it.to_string().len() > share)
    {
        value.take();
    }
    Ok(serde_json::Value::from(columns).to_string())
}

/// Gives the conflicts from after `kept` the names of tables and columns that held there.
pub(crate) fn take_back_names(
    tables: Tables<'_>,
    audience: Audience,
    kept: Position,
    digest: &mut Sum,
) -> Result<()> {
    let mut select = tables.connection().prepare(
        "SELECT DISTINCT position FROM circlestore_conflicts WHERE audience = +? AND position > ?",
    )?;
    let place = (audience.to_string(), super::sql(kept));
    let positions = select.query_map(place, |row| super::position_at(row, 0))?;
    for position in positions.collect::<Result<Vec<_>, _>>()? {
        for mut row in tables.take_conflicts(audience, position)? {
            digest.remove_conflict(&row);
            if let [.., Value::Text(table), _, Value::Text(content), _, _] = &mut row[..]
                && let Some(found) = tables.catalog().schema().table_named_at(table, position)
                && let Some(renamed) = with_names_at(found, content, (position, kept))
            {
                (*table, *content) = (found.name_at(kept).into(), renamed);
            }
            insert(tables.connection(), &row, digest)?;
        }
    }
    Ok(())
}

/// A conflict's content under the names of another position, unless it does not fit its table.
fn with_names_at(table: &Table, content: &str, (from, to): (Position, Position)) -> Option<String> {
    let columns: BTreeMap<String, serde_json::Value> = serde_json::from_str(content).ok()?;
    let (mut object, mut is_renamed) = (JsonObject::new(), false);
    for (name, json) in &columns {
        let new = table.columns[table.column_named_at(name, from)?].name_at(to);
        is_renamed |= new != *name;
        match ["add", "from", "to"].map(|it| json.get(it).and_then(Value::from_json)) {
            [Some(amount), ..] => object.add_amount(&new, &amount),
            [_, Some(old), Some(key)] => object.add_new_key(&new, &old, &key),
            _ => object.add(&new, &Value::from_json(json)?),
        }
    }
    Some(if is_renamed {
        object.finish()
    } else {
        content.into()
    })
}

/// Takes a row of `circlestore_conflicts`.
pub(crate) fn insert(connection: &Connection, row: &Row, digest: &mut Sum) -> Result<()> {
    digest.add_conflict(row);
    store(connection, row)
}

/// The same, for a row that the digest has already.
pub(crate) fn store(connection: &Connection, row: &Row) -> Result<()> {
    let insert = "INSERT INTO circlestore_conflicts VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
    let row = super::deleted_parents::store_list(connection, row)?;
    connection
        .prepare_cached(insert)?
        .execute(params_from_iter(&*row))?;
    Ok(())
}

pub(crate) fn scan(
    connection: &Connection,
    audience: Audience,
    mut visit: impl FnMut(Row),
) -> Result<()> {
    let mut select =
        connection.prepare("SELECT * FROM circlestore_conflicts WHERE audience = +?")?;
    select
        .query_and_then([audience.to_string()], read_row)?
        .try_for_each(|row| row.map(&mut visit))
}

pub(crate) fn write_at(
    connection: &Connection,
    audience: Audience,
    position: Position,
) -> Result<Option<WriteId>> {
    let select =
        "SELECT write FROM circlestore_conflicts WHERE audience = +? AND position = +? LIMIT 1";
    let mut select = connection.prepare_cached(select)?;
    let mut found = select.query_map((audience.to_string(), super::sql(position)), |row| {
        row.get::<_, String>(0)
    })?;
    Ok(found.next().transpose()?.and_then(|it| it.parse().ok()))
}

pub(crate) fn position_of(
    connection: &Connection,
    audience: Audience,
    write: WriteId,
) -> Result<Option<Position>> {
    let select =
        "SELECT position FROM circlestore_conflicts WHERE audience = +? AND write = +? LIMIT 1";
    let mut select = connection.prepare_cached(select)?;
    let mut found = select.query_map((audience.to_string(), write.to_string()), |row| {
        super::position_at(row, 0)
    })?;
    Ok(found.next().transpose()?)
}

/// Where the rows are that a delete has set aside in a circle. An undo that brings back only some moves the others.
pub(crate) fn position_of_set_aside(
    connection: &Connection,
    circle: Audience,
    delete: Origin,
) -> Result<Option<Position>> {
    let select = "SELECT position FROM circlestore_conflicts WHERE audience = +? AND write = +? AND author = +? AND position >= ? \
                  AND error = 'ParentDeleted' ORDER BY position LIMIT 1";
    let Origin {
        position,
        write,
        author,
    } = delete;
    let place = (
        circle.to_string(),
        write.to_string(),
        author.to_string(),
        super::sql(position),
    );
    let mut select = connection.prepare_cached(select)?;
    let mut found = select.query_map(place, |row| super::position_at(row, 0))?;
    Ok(found.next().transpose()?)
}
