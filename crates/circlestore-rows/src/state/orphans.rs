//! The parents that a set-aside row keeps, and the rows that a change names.

use circlestore_protocol::Audience;
use serde::Deserialize;
use serde_json::{Map, Value as Json};

use super::tables::Tables;
use crate::{
    RowChange,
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

impl<'a> Tables<'a> {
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
