//! The older rows that a rebuilt table cannot take while a delta checkpoint is loaded. Such a row breaks a new
//! constraint until the checkpoint has changed it, or has changed the row that holds its unique value.
//!
//! It leaves the digest, and waits outside its table. If the checkpoint has a record of its key, that takes it from
//! there. If not, it is put back at the end.

use rusqlite::OptionalExtension;

use super::{edit::RowEdit, tables::Tables};
use crate::{
    Error, Result, Value,
    order::SortKey,
    schema::{Column, Table, TableId},
    value::{Row, pack},
};

impl Tables<'_> {
    pub(crate) fn keep_displaced(&self, table: &Table, row: Row) -> Result<()> {
        let insert = "REPLACE INTO circlestore__displaced VALUES (?, ?, ?)";
        let key = SortKey::new(table.sort_columns(), &row);
        (self.connection().prepare_cached(insert)?).execute((
            table.id.0,
            key.as_bytes(),
            pack(Vec::new(), &row),
        ))?;
        Ok(())
    }

    pub(crate) fn has_displaced(&self) -> Result<bool> {
        Ok(self
            .connection()
            .prepare_cached("SELECT 1 FROM circlestore__displaced")?
            .exists([])?)
    }

    /// The key of the table's first one after `key`.
    pub(crate) fn displaced_after(&self, table: &Table, key: &SortKey) -> Result<Option<SortKey>> {
        let select = "SELECT min(key) FROM circlestore__displaced WHERE table_id = ? AND key > ?";
        let mut select = self.connection().prepare_cached(select)?;
        let found: Option<_> = select.query_one((table.id.0, key.as_bytes()), |row| row.get(0))?;
        Ok(found.map(SortKey::from_bytes))
    }

    /// Takes the one that has this key, with the columns that its table has now.
    pub(crate) fn take_displaced(&self, table: &Table, key: &SortKey) -> Result<Option<Row>> {
        let delete =
            "DELETE FROM circlestore__displaced WHERE table_id = ? AND key = ? RETURNING row";
        let mut delete = self.connection().prepare_cached(delete)?;
        let found = delete.query_row((table.id.0, key.as_bytes()), |row| row.get::<_, Vec<u8>>(0));
        let Some(bytes) = found.optional()? else {
            return Ok(None);
        };
        let mut row: Row =
            postcard::from_bytes(&bytes).or(Err(Error::Damaged("record of an import")))?;
        row.extend(
            self.catalog()
                .defaults(table.id)
                .iter()
                .skip(row.len())
                .cloned(),
        );
        Ok(Some(as_stored(table, &row)))
    }

    /// Takes any one, as its insert.
    pub(crate) fn take_any_displaced(&self) -> Result<Option<RowEdit>> {
        let mut select = self
            .connection()
            .prepare_cached("SELECT table_id, key FROM circlestore__displaced")?;
        let Some((id, key)) = select.query_row([], |row| row.try_into()).optional()? else {
            return Ok(None);
        };
        let table = self
            .catalog()
            .schema()
            .table(TableId(id))
            .ok_or(Error::Damaged("record of an import"))?;
        let new = self.take_displaced(table, &SortKey::from_bytes(key))?;
        Ok(Some(RowEdit {
            table: table.id,
            old: None,
            new,
        }))
    }
}

/// An older row without the values that its rebuilt table does not store.
pub(crate) fn as_stored(table: &Table, old: &Row) -> Row {
    let value = |(value, column): (&Value, &Column)| match column.is_stored() {
        true => value.clone(),
        false => Value::Null,
    };
    old.iter().zip(&table.columns).map(value).collect()
}
