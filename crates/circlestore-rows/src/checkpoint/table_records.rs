//! Writing the records of one table's rows.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position};

use super::{
    births::Births,
    block::Shape,
    borns::BornColumn,
    export::Room,
    short_keys::{self, KeyFinder},
};
use crate::{
    Error, Result, Value,
    order::SortKey,
    schema::Table,
    state::{changes::ChangedColumns, tables::Tables},
    value::Row,
};

/// Each of its calls fills the room, or finishes the table.
pub(super) struct TableRecords<'a> {
    pub tables: Tables<'a>,
    pub table: &'a Table,
    pub audience: Audience,
    pub columns_at: Position,
    pub births: Option<&'a mut Births>,
    pub borns: BornColumn<'a>,
    pub room: &'a mut Room,
}

impl TableRecords<'_> {
    /// Writes the rows that follow the key of `after`. Returns the last, unless it has finished.
    pub(super) fn write_all(&mut self, after: Option<&Row>) -> Result<Option<Row>> {
        let (tables, mut last_deleted) = (self.tables, None);
        let last = tables.scan_in_order(self.table, self.audience, after, |row| {
            last_deleted = self.write_deleted_before(Some(row))?;
            if last_deleted.is_none() {
                self.push(Shape::default(), row)?;
            }
            Ok(!self.room.is_full())
        })?;
        match last_deleted.or(last) {
            None => self.write_deleted_before(None),
            last => Ok(last),
        }
    }

    /// A key that was born and is gone needs a record for its birth. Returns the last such, if they fill the room.
    fn write_deleted_before(&mut self, row: Option<&Row>) -> Result<Option<Row>> {
        while let Some((births, key)) = self.births.as_ref().zip(self.table.sort_columns().next())
            && let Some(key) = births.key_before(self.table.id, row.map(|it| &it[key.column]))
        {
            let like = self.row_with([key]);
            self.push(Shape::plain(true), &like)?;
            if self.room.is_full() {
                return Ok(Some(like));
            }
        }
        Ok(None)
    }

    /// Takes keys out of `changed`, and writes their rows. Unless they `must_be_whole`, one that has only been updated
    /// has only its changed columns.
    pub(super) fn write_changed(
        &mut self,
        changed: &mut BTreeMap<SortKey, ChangedColumns>,
        must_be_whole: bool,
    ) -> Result<()> {
        let finder = KeyFinder::new(
            self.table,
            &self.tables.statements(self.table).name,
            self.audience,
        );
        while !self.room.is_full()
            && let Some((key, columns)) = changed.pop_first()
        {
            let like = self.row_with(key.values().ok_or(Error::Damaged("record of changes"))?);
            match self.tables.row(self.table, &like)? {
                None => self.push(Shape::plain(true), &like)?,
                Some(row) if must_be_whole || columns == ChangedColumns::WHOLE_ROW => {
                    self.push(Shape::default(), &row)?
                }
                Some(mut row) => {
                    let mut shape = self.shape_with_only(columns);
                    // The next record may be that of a deleted row whose key starts alike, and must sort after this one.
                    if let Some(finder) = &finder
                        && let Some(start) =
                            finder.shorten(self.tables.connection(), &row[finder.column])?
                        && changed
                            .keys()
                            .next()
                            .is_none_or(|next| Some(next) > short_keys::end_of(&start).as_ref())
                    {
                        row[finder.column] = start;
                        shape.is_short = true;
                    }
                    self.push(shape, &row)?;
                }
            }
        }
        Ok(())
    }

    fn shape_with_only(&self, columns: ChangedColumns) -> Shape {
        let mut unchanged = vec![0; self.table.columns.len().div_ceil(8)];
        for (place, id) in self.table.sent_columns(self.columns_at).enumerate() {
            unchanged[place / 8] |=
                u8::from(!self.table.is_key(id) && !columns.has(id)) << (place % 8);
        }
        Shape {
            unchanged,
            ..Shape::default()
        }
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

    fn push(&mut self, shape: Shape, row: &Row) -> Result<()> {
        let born = (self.borns).value((self.tables, self.audience), self.table, row)?;
        // A short key may spell another row's whole one.
        let born = born.map(|it| if shape.is_short { Value::Null } else { it });
        let births = self.births.as_mut().zip(self.table.sort_columns().next());
        let births = births.and_then(|(births, key)| births.take(self.table.id, &row[key.column]));
        let (key_start, positions) = births.unwrap_or_default();
        let shape = Shape {
            births: positions.len() as u32,
            key_start: key_start.into(),
            ..shape
        };
        let values = self.table.sent_columns(self.columns_at).map(|id| &row[id]);
        self.room
            .block
            .push_shaped(shape, &positions, values, born.as_ref());
        Ok(())
    }
}
