//! The older rows that a rebuilt table cannot take while a delta checkpoint is loaded, because two of them have
//! one value under a new UNIQUE constraint. Either may be the row that is to stay.
//!
//! The one that is displaced leaves the digest and waits among the rows that the load has lifted, as an edit
//! that deletes it. It is forgotten if the checkpoint has a record of its key, and put back if not.

use super::{edit::RowEdit, tables::Tables};
use crate::{
    Error, Result, Value,
    key::Key,
    schema::{Column, Table},
    value::{Row, pack},
};

impl Tables<'_> {
    pub(crate) fn keep_displaced(&self, table: &Table, row: Row) -> Result<()> {
        let insert = "REPLACE INTO circlestore__lifted (rowid, edit) VALUES (?, ?)";
        let rowid = rowid_of(table, &row);
        let edit = RowEdit {
            table: table.id,
            old: Some(row),
            new: None,
        };
        (self.connection().prepare_cached(insert)?).execute((rowid, pack(Vec::new(), &edit)))?;
        Ok(())
    }

    /// Forgets the one that has the primary key of `like`, if there is one.
    pub(crate) fn forget_displaced(&self, table: &Table, like: &Row) -> Result<()> {
        let delete = "DELETE FROM circlestore__lifted WHERE rowid = ?";
        (self.connection().prepare_cached(delete)?).execute([rowid_of(table, like)])?;
        Ok(())
    }

    /// Returns the insert, unless a later migration has left the row no place. The digest decides if that is right.
    pub(crate) fn put_back_displaced(
        &self,
        table: &Table,
        mut row: Row,
    ) -> Result<Option<RowEdit>> {
        if table.past.dropped.is_some() {
            return Ok(None);
        }
        row.extend(
            self.catalog()
                .defaults(table.id)
                .iter()
                .skip(row.len())
                .cloned(),
        );
        let insert = RowEdit {
            table: table.id,
            old: None,
            new: Some(as_stored(table, &row)),
        };
        match self.write_one(&insert) {
            Err(Error::Rule(_)) => Ok(None),
            written => written.map(|()| Some(insert)),
        }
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

/// A hash of its key, so that it can be found. If two ever had the same, the load would fail by its digest.
fn rowid_of(table: &Table, row: &Row) -> i64 {
    let hash = blake3::hash(Key::primary(table, row).as_bytes());
    i64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])) | i64::MIN
}
