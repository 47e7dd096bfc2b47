//! What each record of a checkpoint does to the state.
//!
//! The digest's check comes last, and a dishonest publisher can state any digest. So a record is
//! refused here if holding it could later stop the fold: a wrong type, a position from the future,
//! a broken constraint.

use circlestore_protocol::{Audience, Position};
use rusqlite::OptionalExtension;
use serde::{Deserialize, Serialize};

use super::{
    ImportMode, PublishedNumbers,
    births::{self, ReadBirths},
    indexes::DeferredIndexes,
    section::{Section, SectionRecord},
    versions,
};
use crate::{
    Error, Loss, LossDetail, Result, Rows, Value,
    fold::check_value,
    key::Key,
    order::SortKey,
    schema::{LATEST, Schema, Table, TableId, TextRules},
    state::{
        catalog::Catalog,
        conflicts,
        edit::RowEdit,
        lost::{Ends, LossLink, LossPoint, Lost, name_of_loss},
        reference_history::{HistoryPage, PageChain, ReferenceHistory},
        sql,
        tables::Tables,
    },
    value::{Row, pack},
};

pub(super) const MISSHAPEN: Error =
    Error::BadCheckpoint("a record does not have its section's shape");

#[derive(Serialize, Deserialize)]
pub(super) struct SectionLoader {
    pub(super) audience: Audience,
    pub(super) mode: ImportMode,
    pub(super) through: Position,
    /// Where the reference history starts, once the load plan has turned out to have a full
    /// checkpoint.
    full_checkpoint: Option<Position>,
    pub(super) indexes: DeferredIndexes,
}

impl SectionLoader {
    pub(super) fn new(audience: Audience, mode: ImportMode, through: Position) -> Self {
        Self {
            audience,
            mode,
            through,
            full_checkpoint: None,
            indexes: DeferredIndexes::default(),
        }
    }

    pub(super) fn has_full_checkpoint(&self) -> bool {
        self.full_checkpoint.is_some()
    }

    pub(super) fn is_whole_store(&self) -> bool {
        self.audience == Audience::Store && self.full_checkpoint.is_some()
    }

    pub(super) fn is_complete(&self, rows: &Rows) -> bool {
        self.held_through().is_ok() && !rows.catalog().schema().history().is_empty()
    }

    pub(super) fn apply(
        &mut self,
        rows: &mut Rows,
        section: Section,
        record: SectionRecord,
    ) -> Result<()> {
        match section {
            Section::Table(id) => self.apply_row(rows, id, record).map_err(blame),
            Section::Versions => self
                .held_through()
                .and_then(|_| versions::apply(rows, self.audience, &record)),
            _ if record.shape.deleted => Err(MISSHAPEN),
            _ => self.apply_history(rows, section, record.values),
        }
    }

    /// The position up to which the device already has the audience's conflicts and lost parts.
    fn held_through(&self) -> Result<Position> {
        match (self.full_checkpoint, self.mode) {
            (Some(_), _) => Ok(Position::START),
            (None, ImportMode::Advance(from)) => Ok(from),
            (None, _) => Err(Error::BadCheckpoint("it has no full checkpoint")),
        }
    }

    fn apply_history(
        &mut self,
        rows: &mut Rows,
        section: Section,
        mut values: Vec<Value>,
    ) -> Result<()> {
        use Value::{Blob, Integer, Null, Text};
        let [
            Integer(position @ 0..),
            Integer(ordinal @ 0..),
            ref rest @ ..,
        ] = values[..]
        else {
            return Err(MISSHAPEN);
        };
        let (position, is_store) = (
            Position(position.cast_unsigned()),
            self.audience == Audience::Store,
        );
        if position > self.through {
            return Err(Error::BadCheckpoint(
                "a record comes after the checkpoint's position",
            ));
        }
        match (section, rest) {
            (
                Section::FullCheckpoint,
                [
                    Blob(hash),
                    Integer(pruned @ 0..),
                    Integer(length @ 0..),
                    Blob(pruned_hash),
                ],
            ) if self.full_checkpoint.is_none() => {
                let last = LossPoint {
                    position: Position(pruned.cast_unsigned()),
                    length: length.cast_unsigned(),
                };
                let reference_history_start = PageChain {
                    position,
                    hash: whole_hash(hash)?,
                };
                self.start_afresh(
                    rows,
                    reference_history_start,
                    LossLink {
                        last,
                        hash: whole_hash(pruned_hash)?,
                    },
                )
            }
            (Section::Schema, [Text(definitions), original @ (Blob(_) | Null)]) if is_store => {
                extend_schema(rows, position, definitions)?;
                rows.originals().load_original(position, original)
            }
            (Section::ReferenceHistory, [Blob(body)]) if is_store => {
                self.extend_reference_history(rows, (position, ordinal), body)
            }
            (Section::Conflicts | Section::Lost, _) if position <= self.held_through()? => Ok(()),
            (Section::Deletions, _) => {
                let (held_through, unix_ms) = (self.held_through()?, rows.unix_ms());
                let mut target = rows.load_target();
                (target.filing(self.audience, self.through)).load(values, held_through, unix_ms)
            }
            (Section::Lost, _)
                if position
                    <= Lost(rows.connection())
                        .ends(self.audience)?
                        .head
                        .last
                        .position =>
            {
                Ok(())
            }
            (
                Section::Conflicts,
                [
                    Text(_),
                    Text(_),
                    Text(_),
                    Text(_) | Null,
                    Text(_) | Null,
                    Text(_),
                    Text(_) | Null,
                    Integer(0..),
                ],
            ) => {
                values.insert(0, self.audience.to_string().into());
                let mut target = rows.load_target();
                conflicts::insert(
                    target.tables().connection(),
                    &values,
                    target.digest(self.audience),
                )
            }
            (Section::Numbers, _) => {
                let PublishedNumbers { numbers, made, .. } =
                    PublishedNumbers::of_record(&values).ok_or(MISSHAPEN)?;
                let times = [made.cast_signed(); 2];
                (rows.sequences()).set_sequence_numbers(
                    self.audience,
                    position,
                    numbers,
                    times,
                    self.through,
                )
            }
            (Section::Resolved, []) => {
                let mut target = rows.load_target();
                let tables = target.tables();
                tables
                    .resolve(
                        self.audience,
                        Position(ordinal.cast_unsigned()),
                        target.digest(self.audience),
                    )
                    .map(drop)
            }
            (Section::Lost, [Integer(length @ 0..), Blob(_), Blob(_), Text(loss)])
                if ordinal == 0 && name_of_loss(loss).is_some() =>
            {
                let point = LossPoint {
                    position,
                    length: length.cast_unsigned(),
                };
                values[1] = self.audience.to_string().into();
                values.swap(0, 1);
                Lost(rows.connection()).append(self.audience, point, &values)
            }
            _ => Err(MISSHAPEN),
        }
    }

    fn start_afresh(
        &mut self,
        rows: &mut Rows,
        reference_history_start: PageChain,
        lost_start: LossLink,
    ) -> Result<()> {
        self.full_checkpoint = Some(reference_history_start.position);
        if let ImportMode::Advance(_) = self.mode {
            rows.clear(self.audience)?;
        }
        Lost(rows.connection()).set_ends(
            self.audience,
            Ends {
                start: lost_start,
                head: lost_start,
            },
        )?;
        match self.audience {
            Audience::Store => {
                ReferenceHistory(rows.connection()).start_at(reference_history_start)
            }
            Audience::Circle(_) => Ok(()),
        }
    }

    /// The position up to which the device already has the reference history, or needs none.
    fn history_held_through(&self) -> Result<Position> {
        self.full_checkpoint.map_or_else(|| self.held_through(), Ok)
    }

    fn extend_reference_history(
        &self,
        rows: &mut Rows,
        (position, ordinal): (Position, i64),
        body: &[u8],
    ) -> Result<()> {
        if position > self.history_held_through()? {
            HistoryPage::checked(rows.catalog(), body).ok_or(MISSHAPEN)?;
            births::set_aside(rows, (sql(position), ordinal), body.into())?;
        }
        Ok(())
    }

    /// Takes the births that a record has carried.
    pub(super) fn note_births(
        &self,
        rows: &mut Rows,
        read: &mut ReadBirths,
        (key, positions): (Key, Vec<i64>),
    ) -> Result<()> {
        for position in positions {
            if self.audience != Audience::Store || position > sql(self.through) {
                return Err(MISSHAPEN);
            }
            if position > sql(self.history_held_through()?) {
                read.add(rows, position, &key)?;
            }
        }
        Ok(())
    }

    /// The one whose tables are to hold the rows.
    pub(super) fn catalog_in<'c>(&self, latest: &'c Catalog) -> &'c Catalog {
        latest.at(self.through)
    }

    fn apply_row(&mut self, rows: &mut Rows, id: TableId, record: SectionRecord) -> Result<()> {
        let mut target = rows.load_target();
        self.held_through()?;
        let tables = Tables::new(
            target.tables().connection(),
            self.catalog_in(target.tables().catalog()),
        );
        let (table, deleted) = (&tables.catalog().schema()[id], record.shape.deleted);
        if deleted && self.full_checkpoint.is_some() {
            return Ok(());
        }
        let row = self.row_of(tables, table, record)?;
        let old = if self.full_checkpoint.is_some() {
            None
        } else {
            self.indexes.row(tables, table, &row)?
        };
        if old.is_none() && self.full_checkpoint.is_none() {
            tables.forget_displaced(table, &row)?;
        }
        // SQLite finds the row 1 by the key '1' too. That sorts elsewhere, so a row could come twice.
        let key = |row: &Row| SortKey::new(table.sort_columns(), row);
        if deleted && old.as_ref().is_some_and(|old| key(old) != key(&row)) {
            return Err(MISSHAPEN);
        }
        let edit = RowEdit {
            table: id,
            old,
            new: (!deleted).then_some(row),
        };
        if edit.old == edit.new {
            return Ok(());
        }
        target.digest(self.audience).follow(tables.catalog(), &edit);
        match self.indexes.write(tables, target.index_edits(), &edit) {
            Err(Error::Rule(LossDetail {
                loss: Loss::UniqueTaken,
                ..
            })) if self.full_checkpoint.is_none() => lift(tables, edit),
            outcome => outcome,
        }
    }

    /// A record from before a column was added leaves it at its default.
    fn row_of(&self, tables: Tables<'_>, table: &Table, record: SectionRecord) -> Result<Row> {
        let (mut row, mut columns) = (
            tables.catalog().blank_row(table, self.audience),
            table.sent_columns(LATEST),
        );
        for value in record.values {
            let id = columns.next().ok_or(MISSHAPEN)?;
            if !record.shape.deleted {
                check_value(tables, table, id, &value)?;
            }
            row[id] = value;
        }
        for (value, column) in row.iter_mut().zip(&table.columns) {
            if column.place.is_none() {
                *value = Value::Null;
            }
        }
        let too_short = columns
            .next()
            .is_some_and(|id| table.columns[id].since == table.since);
        let strays = |reference: &crate::schema::Reference| {
            reference.holds_at(self.through)
                && reference.parent_audience(&row, self.audience).is_none()
                && reference.values(&row).is_some()
        };
        if too_short || table.sort_columns().any(|key| row[key.column].is_null()) {
            return Err(MISSHAPEN);
        }
        if !record.shape.deleted && table.references.iter().any(strays) {
            return Err(Error::BadCheckpoint("a row references another audience"));
        }
        Ok(row)
    }

    /// Puts back up to `limit` lifted rows. True once there are none.
    pub(super) fn put_back(&self, rows: &mut Rows, limit: usize) -> Result<bool> {
        let mut target = rows.load_target();
        let (connection, latest) = (target.tables().connection(), target.tables().catalog());
        let tables = Tables::new(connection, self.catalog_in(latest));
        let mut pop = connection.prepare_cached(
            "DELETE FROM circlestore__lifted WHERE rowid = (SELECT min(rowid) FROM circlestore__lifted) RETURNING edit",
        )?;
        for _ in 0..limit {
            let Some(edit) = pop
                .query_row([], |row| row.get::<_, Vec<u8>>(0))
                .optional()?
            else {
                return Ok(true);
            };
            let edit: RowEdit =
                postcard::from_bytes(&edit).map_err(|_| Error::Damaged("record of an import"))?;
            let Some(displaced) = edit.old else {
                tables.write_one(&edit).map_err(blame)?;
                continue;
            };
            let table = &tables.catalog().schema()[edit.table];
            if let Some(insert) = tables.put_back_displaced(table, displaced)? {
                (target.digest(self.audience)).follow(tables.catalog(), &insert);
            }
        }
        Ok(false)
    }
}

fn whole_hash(bytes: &[u8]) -> Result<[u8; 32]> {
    bytes.try_into().map_err(|_| MISSHAPEN)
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

/// Checks the definitions as if they had come in the log. Those that the device has must be the
/// same.
fn extend_schema(rows: &mut Rows, position: Position, definitions: &str) -> Result<()> {
    let rules = TextRules::of(rows.format_at(position)?);
    let history = rows.catalog().schema().history();
    let accepted = match history.last() {
        Some((latest, _)) if position <= *latest => history
            .iter()
            .any(|it| it.0 == position && it.1 == definitions),
        Some(_) => match rows.migrated_schema(definitions, position, rules) {
            Ok((schema, steps)) => rows.migrate_ahead_of_rows(&schema, &steps).map(|()| true)?,
            Err(_) => false,
        },
        None => match Schema::check(definitions) {
            Ok(schema) => rows
                .change_schema(&schema, schema.install_sql())
                .map(|()| true)?,
            Err(_) => false,
        },
    };
    if accepted {
        Ok(())
    } else {
        Err(Error::BadCheckpoint(
            "its schema is not this store's, or breaks a rule",
        ))
    }
}

/// A broken rule is the checkpoint's fault. A failure of the database is not.
pub(super) fn blame(error: Error) -> Error {
    match error {
        Error::Rule(_) => Error::BadCheckpoint("a row breaks a rule of the schema"),
        other => other,
    }
}
