//! The conflicts that a delete can cause in a circle, as values and not as text: a row that was set aside,
//! and an update that found no row. In this form they can be compared between two logs, and filed again.

use circlestore_protocol::{Audience, UserId, WriteId};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value as Json};

use super::{
    kept::{Content, Kept, Redoing},
    tables::{Tables, read_row},
};
use crate::{
    Error, Read, Result, RowChange, Value,
    key::Key,
    schema::{LATEST, Table},
    value::Row,
};

/// One of the store rows in a conflict's `parents`.
#[derive(Deserialize)]
pub(crate) struct Parent {
    pub(crate) table: String,
    pub(crate) content: Map<String, Json>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Orphan {
    /// The write that it is filed under.
    pub(crate) write: WriteId,
    pub(crate) author: UserId,
    /// An insert of the row, or the update.
    pub(crate) change: RowChange,
    /// Zero for each `sum` column to which the update adds its value.
    pub(crate) read: Read,
    /// Inserts of the deleted store rows that it keeps, which may be for others of its write.
    pub(crate) parents: Vec<RowChange>,
}

/// A row of `circlestore_conflicts`, as far as it can be read.
pub(crate) struct Filed {
    pub(crate) kept: Kept,
    pub(crate) write: WriteId,
    /// The key of the row that it concerns.
    pub(crate) key: Option<Key>,
    /// `None` for another kind of conflict, and for any that a migration has left.
    pub(crate) orphan: Option<Orphan>,
}

impl<'a> Tables<'a> {
    /// All of an audience's conflicts.
    pub(crate) fn filed(&self, audience: Audience) -> Result<Vec<Filed>> {
        let select =
            "SELECT * FROM circlestore_conflicts WHERE audience = ? ORDER BY position, ordinal";
        let mut select = self.connection().prepare_cached(select)?;
        let rows = select.query_and_then([audience.to_string()], read_row)?;
        rows.map(|row| self.read_filed(&row?, Redoing::Drafting))
            .collect()
    }

    pub(crate) fn read_filed(&self, row: &Row, by: Redoing) -> Result<Filed> {
        let text = |column: usize| row.get(column).and_then(Value::as_text);
        let parsed = || {
            Some((
                Kept::of(row)?,
                text(3)?.parse().ok()?,
                text(4)?.parse().ok()?,
            ))
        };
        let (kept, write, author) = parsed().ok_or(Error::Damaged("record of conflicts"))?;
        let redo = kept.redo(*self, by)?.ok().flatten();
        let key = (redo.as_ref()).and_then(|it| self.key_named_by(kept.audience, &it.change));
        let parents = self.read_parents(text(9), kept.position, by)?;
        let orphan = redo.filter(|_| kept.is_an_orphan()).map(|redo| Orphan {
            write,
            author,
            change: redo.change,
            read: (redo.amounts.iter().map(|&id| (id, Value::Integer(0)))).collect(),
            parents,
        });
        Ok(Filed {
            kept,
            write,
            key,
            orphan,
        })
    }

    /// The inserts of those parents in the lists that still fit the schema.
    pub(crate) fn read_parents<'l>(
        &self,
        lists: impl IntoIterator<Item = &'l str>,
        position: circlestore_protocol::Position,
        by: Redoing,
    ) -> Result<Vec<RowChange>> {
        let parse = |list| serde_json::from_str::<Vec<Parent>>(list).unwrap_or_default();
        let mut inserts = Vec::new();
        for parent in lists.into_iter().flat_map(parse) {
            let content = Content {
                audience: Audience::Store,
                position,
                table: &parent.table,
                columns: &parent.content,
                is_a_whole_row: true,
            };
            let redo = content.redo("insert", *self, by)?.ok().flatten();
            inserts.extend(redo.map(|it| it.change));
        }
        Ok(inserts)
    }

    /// The change's table, and a row with its key. For an insert that is the whole row, with the defaults
    /// of the columns that it lacks. `None` if the audience has no such table.
    pub(crate) fn row_named_by(
        &self,
        audience: Audience,
        change: &RowChange,
    ) -> Option<(&'a Table, Row)> {
        let catalog = self.catalog();
        let table = (catalog.schema().table(change.table())).filter(|it| it.can_hold(audience))?;
        let mut row = catalog.blank_row(table, audience);
        let (columns, values): (Vec<_>, _) = match change {
            RowChange::Insert { values, .. } => (table.sent_columns(LATEST).collect(), values),
            RowChange::Update { key, .. } | RowChange::Delete { key, .. } => {
                (table.sent_key().collect(), key)
            }
        };
        (columns.into_iter().zip(values)).for_each(|(id, value)| row[id] = value.clone());
        Some((table, row))
    }

    pub(crate) fn key_named_by(&self, audience: Audience, change: &RowChange) -> Option<Key> {
        let (table, row) = self.row_named_by(audience, change)?;
        Some(Key::primary(table, &row))
    }
}

/// The insert of a row, without the values of dropped columns.
pub(crate) fn insert_of(table: &Table, row: &Row) -> RowChange {
    let value = |id: usize| match table.keeps(id, LATEST) {
        true => row[id].clone(),
        false => Value::Null,
    };
    RowChange::Insert {
        table: table.id,
        values: table.sent_columns(LATEST).map(value).collect(),
    }
}
