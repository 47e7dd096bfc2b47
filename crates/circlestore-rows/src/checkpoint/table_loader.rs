//! What the records of a table's rows do to it.

use circlestore_protocol::Audience;
use rusqlite::OptionalExtension;

use super::{
    borns,
    load::{MISSHAPEN, SectionLoader, blame},
    section::SectionRecord,
    short_keys::KeyFinder,
};
use crate::{
    Error, Loss, LossDetail, Result, Rows, Value,
    fold::check_value,
    key::Key,
    order::SortKey,
    schema::{ColumnId, LATEST, Reference, Table, TableId},
    state::{edit::RowEdit, recent_changes::key_hash, tables::Tables},
    value::{Row, pack},
};

/// What one step knows of the table whose records it is loading.
pub(super) struct TableInHand {
    id: TableId,
    finder: Option<KeyFinder>,
    has_displaced: bool,
    /// A row with only the audience and the defaults.
    blank: Row,
}

impl TableInHand {
    /// As [`StoredKeys`](super::merge::StoredKeys).
    pub(super) fn key_after(
        &self,
        rows: &Rows,
        start: &str,
        after: &SortKey,
    ) -> Result<Option<SortKey>> {
        let (finder, text) = self
            .finder
            .as_ref()
            .zip(after.text_bytes())
            .ok_or(MISSHAPEN)?;
        let stored = finder.next(rows.connection(), start, &text)?;
        let displaced = match self.has_displaced {
            true => rows
                .tables()
                .displaced_after(&rows.catalog().schema()[self.id], after)?,
            false => None,
        };
        Ok(stored
            .map(|it| SortKey::of_binary(&it.into()))
            .into_iter()
            .chain(displaced)
            .min())
    }
}

impl SectionLoader {
    pub(super) fn take_in_hand(&mut self, rows: &Rows, id: TableId) -> Result<TableInHand> {
        self.held_through()?;
        (self.tally).aim_at((rows.catalog().clone(), self.through, self.audience));
        let table = self
            .catalog_in(rows.catalog())
            .schema()
            .table(id)
            .ok_or(MISSHAPEN)?;
        Ok(TableInHand {
            id,
            blank: (self.catalog_in(rows.catalog())).blank_row(table, self.audience),
            finder: KeyFinder::new(table, &self.indexes.name_of(table), self.audience),
            has_displaced: self.audience == Audience::Store && rows.tables().has_displaced()?,
        })
    }

    /// Takes the records of one key, oldest first.
    pub(super) fn apply_row(
        &mut self,
        rows: &mut Rows,
        in_hand: &TableInHand,
        records: Vec<SectionRecord>,
    ) -> Result<()> {
        let mut target = rows.load_target();
        let tables = Tables::new(
            target.tables().connection(),
            self.catalog_in(target.tables().catalog()),
        );
        let (table, is_full) = (
            &tables.catalog().schema()[in_hand.id],
            self.has_full_checkpoint(),
        );
        let mut records = records.into_iter();
        let Some(mut first) = records.next() else {
            return Ok(());
        };
        let (deleted, partial) = (
            first.shape.deleted,
            (!first.shape.is_whole()).then(|| first.clone()),
        );
        let (born, is_passed_over) = (first.born.take(), is_full && (deleted || partial.is_some()));
        if is_passed_over && born.is_none() {
            return Ok(());
        }
        let row = row_of(table, &in_hand.blank, first)?;
        let born = born.map(|it| match is_full && !is_passed_over {
            true => borns::NewBorn::of(it),
            false => Err(it),
        });
        if let Some(Err(value)) = &born {
            let key = Key::primary(table, &row);
            (self.tally).add_revision(borns::set(tables.connection(), self.audience, &key, value)?);
        }
        if is_passed_over {
            return Ok(());
        }
        let key = |row: &Row| SortKey::new(table.sort_columns(), row);
        // Even if the row ends as it began, a write may have changed it from what it was in between.
        if !is_full {
            let hash = std::iter::once_with(|| key_hash(table.id, &key(&row)));
            (target.recent_changes()).note((self.audience, self.through), hash);
        }
        let old = match is_full {
            true => None,
            false => self.indexes.row(tables, table, &row)?,
        };
        let displaced = match old.is_none() && in_hand.has_displaced {
            true => tables.take_displaced(table, &key(&row))?,
            false => None,
        };
        // SQLite finds the row 1 by the key '1' too. That sorts elsewhere, so a row could come twice.
        if deleted && old.as_ref().is_some_and(|old| key(old) != key(&row)) {
            return Err(MISSHAPEN);
        }
        // Changed columns find no row if a short key has met a deleted one. The digest decides whether that is right.
        let mut new = match partial {
            Some(_) => old.clone().or(displaced),
            None => (!deleted).then_some(row),
        };
        if let Some(row) = &mut new {
            (partial.into_iter().chain(records)).try_for_each(|it| set_values(table, row, it))?;
            check_values(tables, table, row)?;
            self.check_references(table, row)?;
        }
        let edit = RowEdit {
            table: table.id,
            old,
            new,
        };
        if edit.old == edit.new {
            return Ok(());
        }
        if is_full {
            return self
                .indexes
                .insert(tables, &mut self.tally, (edit, born.and_then(Result::ok)));
        }
        let owed = match self.indexes.write(tables, &edit) {
            Err(Error::Rule(LossDetail {
                loss: Loss::UniqueTaken,
                ..
            })) => lift(tables, edit.clone()).map(|()| None),
            outcome => outcome,
        };
        self.tally.add_edit((edit, None), owed?);
        Ok(())
    }

    /// As [`DeferredIndexes::insert_waiting`](super::indexes::DeferredIndexes::insert_waiting).
    pub(super) fn insert_waiting(&mut self, rows: &Rows) -> Result<()> {
        let tables = Tables::new(rows.connection(), self.catalog_in(rows.catalog()));
        (self.indexes.insert_waiting(tables, &mut self.tally)).map_err(blame)
    }

    fn check_references(&self, table: &Table, row: &Row) -> Result<()> {
        let strays = |reference: &Reference| {
            reference.holds_at(self.through)
                && reference.parent_audience(row, self.audience).is_none()
                && reference.values(row).is_some()
        };
        match table.references.iter().any(strays) {
            true => Err(Error::BadCheckpoint("a row references another audience")),
            false => Ok(()),
        }
    }

    /// Puts back up to `limit` displaced or lifted rows. True once there are none.
    pub(super) fn put_back(&self, rows: &mut Rows, limit: usize) -> Result<bool> {
        let mut target = rows.load_target();
        let (connection, latest) = (target.tables().connection(), target.tables().catalog());
        let tables = Tables::new(connection, self.catalog_in(latest));
        let mut pop = connection.prepare_cached(
            "DELETE FROM circlestore__lifted WHERE rowid = (SELECT min(rowid) FROM circlestore__lifted) RETURNING edit",
        )?;
        for _ in 0..limit {
            if self.audience == Audience::Store
                && let Some(insert) = tables.take_any_displaced()?
            {
                // A later migration may have left the row no place. The digest decides whether that is right.
                match put_back_displaced(tables, &insert) {
                    Ok(()) => target
                        .digest(self.audience)
                        .follow(tables.catalog(), &insert),
                    Err(Error::Rule(_)) => {}
                    Err(error) => return Err(error),
                }
                continue;
            }
            let Some(edit) = pop
                .query_row([], |row| row.get::<_, Vec<u8>>(0))
                .optional()?
            else {
                return Ok(true);
            };
            let edit =
                postcard::from_bytes(&edit).map_err(|_| Error::Damaged("record of an import"))?;
            tables.write_one(&edit).map_err(blame)?;
        }
        Ok(false)
    }
}

/// A record from before a column was added leaves it as it is.
fn set_values(table: &Table, row: &mut Row, record: SectionRecord) -> Result<()> {
    let mut columns = table.sent_columns(LATEST);
    for (place, value) in record.values.into_iter().enumerate() {
        let id = columns.next().ok_or(MISSHAPEN)?;
        if !record.shape.leaves_out(place) {
            row[id] = value;
        }
    }
    complete(table, row, columns.next())
}

/// The same for a blank row. It takes over the record's memory, so this thread allocates none for most rows.
fn row_of(table: &Table, blank: &Row, record: SectionRecord) -> Result<Row> {
    let (mut row, count) = (record.values, table.columns.len());
    let (mut sent, given) = (table.sent_columns(LATEST).peekable(), row.len());
    let (mut place, mut first_missing) = (0, None);
    for (id, blank) in blank.iter().enumerate() {
        match sent.next_if_eq(&id) {
            Some(_) if place < given => {
                if record.shape.leaves_out(place) {
                    row[id].clone_from(blank);
                }
                place += 1;
            }
            missing => {
                first_missing = first_missing.or(missing);
                row.insert(id, blank.clone());
            }
        }
    }
    match row.len() == count {
        true => complete(table, &mut row, first_missing).map(|()| row),
        false => Err(MISSHAPEN),
    }
}

/// Follows a record's values. `missing` is the first column for which it had none.
fn complete(table: &Table, row: &mut Row, missing: Option<ColumnId>) -> Result<()> {
    for (value, column) in row.iter_mut().zip(&table.columns) {
        if column.place.is_none() {
            *value = Value::Null;
        }
    }
    let too_short = missing.is_some_and(|id| table.columns[id].since == table.since);
    match too_short || table.sort_columns().any(|key| row[key.column].is_null()) {
        true => Err(MISSHAPEN),
        false => Ok(()),
    }
}

fn check_values(tables: Tables<'_>, table: &Table, row: &Row) -> Result<()> {
    (table.sent_columns(LATEST)).try_for_each(|id| check_value(tables, table, id, &row[id]))
}

fn put_back_displaced(tables: Tables<'_>, insert: &RowEdit) -> Result<()> {
    let table = &tables.catalog().schema()[insert.table];
    if table.past.dropped.is_some() {
        return Err(Loss::SchemaChanged.because("its table has been dropped"));
    }
    (insert.new.iter()).try_for_each(|row| check_values(tables, table, row))?;
    tables.write_one(insert)
}

/// A row may claim a value that a row later in key order has yet to give up, so it waits outside
/// the table.
fn lift(tables: Tables<'_>, RowEdit { table, old, new }: RowEdit) -> Result<()> {
    tables.write_one(&RowEdit {
        table,
        old,
        new: None,
    })?;
    let mut insert = tables
        .connection()
        .prepare_cached("INSERT INTO circlestore__lifted VALUES (?)")?;
    insert.execute([pack(
        Vec::new(),
        &RowEdit {
            table,
            old: None,
            new,
        },
    )])?;
    Ok(())
}
