//! Writing the records of one table's rows.

use std::collections::BTreeSet;

use circlestore_protocol::Audience;

use super::{births::Births, block::Shape, export::Room};
use crate::{
    Error, Result, Value,
    order::SortKey,
    schema::{LATEST, Table},
    state::tables::Tables,
    value::Row,
};

/// Each of its calls fills the room, or finishes the table.
pub(super) struct TableRecords<'a> {
    pub tables: Tables<'a>,
    pub table: &'a Table,
    pub audience: Audience,
    pub births: Option<&'a mut Births>,
    pub room: &'a mut Room,
}

impl TableRecords<'_> {
    /// Writes the rows that follow the key of `after`. Returns the last, unless it has finished.
    pub(super) fn write_all(&mut self, after: Option<&Row>) -> Result<Option<Row>> {
        let (tables, mut last_deleted) = (self.tables, None);
        let last = tables.scan_in_order(self.table, self.audience, after, |row| {
            last_deleted = self.write_deleted_before(Some(row));
            if last_deleted.is_none() {
                self.push(Shape::default(), row);
            }
            Ok(!self.room.is_full())
        })?;
        Ok(last_deleted
            .or(last)
            .or_else(|| self.write_deleted_before(None)))
    }

    /// A key that was born and is gone needs a record for its birth. Returns the last such, if they fill the room.
    fn write_deleted_before(&mut self, row: Option<&Row>) -> Option<Row> {
        let column = self.table.sort_columns().next()?.column;
        loop {
            let key = self
                .births
                .as_ref()?
                .key_before(self.table.id, row.map(|it| &it[column]))?;
            let like = self.row_with([key]);
            self.push(Shape::plain(true), &like);
            if self.room.is_full() {
                return Some(like);
            }
        }
    }

    /// Takes keys out of `changed`, and writes their rows.
    pub(super) fn write_changed(&mut self, changed: &mut BTreeSet<SortKey>) -> Result<()> {
        while !self.room.is_full()
            && let Some(key) = changed.pop_first()
        {
            let like = self.row_with(key.values().ok_or(Error::Damaged("record of changes"))?);
            match self.tables.row(self.table, &like)? {
                Some(row) => self.push(Shape::default(), &row),
                None => self.push(Shape::plain(true), &like),
            }
        }
        Ok(())
    }

    /// A row that has only its key.
    fn row_with(&self, key: impl IntoIterator<Item = Value>) -> Row {
        let mut like = vec![Value::Null; self.table.columns.len()];
        if let Some(audience) = self.table.audience {
            like[audience.column] = self.audience.to_string().into();
        }
        (self.table.sort_columns().zip(key)).for_each(|(key, value)| like[key.column] = value);
        like
    }

    fn push(&mut self, shape: Shape, row: &Row) {
        let births = self.births.as_mut().zip(self.table.sort_columns().next());
        let births = births.and_then(|(births, key)| births.take(self.table.id, &row[key.column]));
        let (key_start, positions) = births.unwrap_or_default();
        let shape = Shape {
            births: positions.len() as u32,
            key_start: key_start.into(),
            ..shape
        };
        let values = self.table.sent_columns(LATEST).map(|id| &row[id]);
        self.room.block.push_shaped(shape, &positions, values);
    }
}
