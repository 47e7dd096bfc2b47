//! An archive's file, which is a SQLite database in one Zstandard frame.
//!
//! It has each table under the names of its day, with two more columns. Another user has written it, so nothing in it counts
//! until its rows have the hash that the log has.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};
use rusqlite::{Connection, MAIN_DB, config::DbConfig, params_from_iter};

use super::Archives;
use crate::{
    Archive, ArchivedRow, Error, Offer, Result, Value,
    archive::ArchiveHash,
    schema::{Schema, Table, TableId, quote},
    state::{
        deletions::{Deleted, Record},
        tables::read_row,
    },
    unix_time,
    value::pack,
};

/// The table of the references that were nulled.
pub(super) const NULLED: &str = "circlestore_nulled";
/// A row's time in Unix seconds, and what only the library reads of it.
const OWN_COLUMNS: [&str; 2] = ["circlestore__time", "circlestore__packed"];
/// A crafted file could make a query of it run for ever. An honest one takes a few steps for each of its bytes at most.
const STEPS_FOR_A_BYTE: usize = 16;

/// The rows of one archive.
#[derive(Debug, Clone)]
pub struct ArchiveContent {
    pub(super) audience: Audience,
    /// How many migrations their schema has had.
    pub(super) migrations: u32,
    /// Each with its time. One whose table has no `keep` has that of the row which took it along.
    pub(super) rows: Vec<(ArchivedRow, i64)>,
}

impl ArchiveContent {
    /// No archive's file is larger, compressed or not.
    pub const MOST_BYTES: u64 = 128 << 20;

    pub(super) fn new(audience: Audience, migrations: u32) -> Self {
        Self {
            audience,
            migrations,
            rows: Vec::new(),
        }
    }

    pub(super) fn add_record(&mut self, schema: &Schema, record: &Record, deleted: Deleted) {
        let keep = schema[deleted.table].keep_at(record.origin.position);
        let row = ArchivedRow::from(deleted);
        let time = keep.and_then(|it| unix_time::of(row.value(it.column)));
        self.rows.push((row, time.unwrap_or_default()));
    }

    pub(super) fn as_of(&self, schema: &Schema) -> Position {
        schema.position_after(self.migrations).unwrap_or_default()
    }

    /// What is said of it in the log, but for its file.
    pub(super) fn offer(&self, instant: i64) -> Offer {
        let times = || self.rows.iter().map(|it| it.1);
        Offer {
            file: String::new(),
            rows: self.rows.iter().filter(|it| !it.0.is_nulled).count() as u32,
            times: (times().min().unwrap_or(0), times().max().unwrap_or(0)),
            instant,
            migrations: self.migrations,
            tables: Vec::from_iter(BTreeSet::from_iter(self.rows.iter().map(|it| it.0.table))),
            hash: ArchiveHash::from_iter(self.rows.iter().map(|it| it.0.hash())),
        }
    }

    fn columns(&self, table: &Table, as_of: Position) -> Vec<usize> {
        let audience = table.audience.map(|it| it.column);
        audience
            .into_iter()
            .chain(table.archived_columns(as_of))
            .collect()
    }

    pub(super) fn encode(&self, archives: Archives<'_>) -> Result<Vec<u8>> {
        let schema = archives.schema();
        let (mut file, as_of) = (Connection::open_in_memory()?, self.as_of(schema));
        // A circle's archive may have one row.
        file.execute_batch("PRAGMA page_size = 1024; BEGIN")?;
        for (id, is_nulled) in
            BTreeSet::from_iter(self.rows.iter().map(|it| (it.0.table, it.0.is_nulled)))
        {
            let (table, columns) = (&schema[id], self.columns(&schema[id], as_of));
            let (name, names) = match is_nulled {
                true => (NULLED.into(), vec!["table_name".into(), "content".into()]),
                false => (
                    quote(&table.name_at(as_of)),
                    names_of(table, &columns, as_of),
                ),
            };
            let (names, own) = (names.join(", "), OWN_COLUMNS.join(", "));
            file.execute_batch(&format!(
                "CREATE TABLE IF NOT EXISTS {name} ({names}, {own})"
            ))?;
            let places = "?, ".repeat(if is_nulled { 2 } else { columns.len() });
            let mut insert = file.prepare(&format!("INSERT INTO {name} VALUES ({places}?, ?)"))?;
            for (row, time) in self
                .rows
                .iter()
                .filter(|it| (it.0.table, it.0.is_nulled) == (id, is_nulled))
            {
                let (values, packed) = match is_nulled {
                    true => (archives.nulled(row, as_of).into(), pack(Vec::new(), row)),
                    false => (
                        Vec::from_iter(
                            columns
                                .iter()
                                .map(|&id| row.value_in(self.audience, table, id)),
                        ),
                        pack(Vec::new(), &row.identity),
                    ),
                };
                insert.execute(params_from_iter(
                    values
                        .into_iter()
                        .chain([Value::Integer(*time), packed.into()]),
                ))?;
            }
        }
        file.execute_batch("COMMIT")?;
        let bytes =
            zstd::bulk::compress(&file.serialize(MAIN_DB)?, zstd::DEFAULT_COMPRESSION_LEVEL);
        bytes.or(Err(Error::Damaged("archive that cannot be compressed")))
    }

    fn decode(&mut self, schema: &Schema, tables: &[TableId], bytes: &[u8]) -> Result<Option<()>> {
        let Some(bytes) = decompress(bytes) else {
            return Ok(None);
        };
        let (mut file, as_of) = (Connection::open_in_memory()?, self.as_of(schema));
        file.set_db_config(DbConfig::SQLITE_DBCONFIG_TRUSTED_SCHEMA, false)?;
        file.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_VIEW, false)?;
        file.deserialize_read_exact(MAIN_DB, &bytes[..], bytes.len(), true)?;
        let mut rounds = 16 + bytes.len() * STEPS_FOR_A_BYTE / 1024;
        let is_spent = move || {
            rounds = rounds.saturating_sub(1);
            rounds == 0
        };
        file.progress_handler(1024, Some(is_spent))?;
        let mut has = file.prepare("SELECT 1 FROM sqlite_schema WHERE name = ?")?;
        let (own, mut room) = (OWN_COLUMNS.join(", "), 8 * bytes.len() + (1 << 20));
        for table in tables
            .iter()
            .filter_map(|&id| schema.table(id))
            .map(Some)
            .chain([None])
        {
            let name = table.map_or(NULLED.into(), |it| it.name_at(as_of));
            if !has.exists([&name])? {
                continue;
            }
            let columns =
                Vec::from_iter(table.into_iter().flat_map(|it| it.archived_columns(as_of)));
            let names = table
                .into_iter()
                .flat_map(|it| names_of(it, &columns, as_of));
            let names = String::from_iter(names.map(|it| format!(", archived.{it}")));
            let mut select = file.prepare(&format!(
                "SELECT {own}{names} FROM {} AS archived",
                quote(&name)
            ))?;
            for values in select.query_and_then([], read_row)? {
                let values = values?;
                // A generated column could make far more than the file has.
                let Some(left) = room.checked_sub(
                    values
                        .iter()
                        .filter(|it| !it.is_null())
                        .map(Value::size)
                        .sum(),
                ) else {
                    return Ok(None);
                };
                room = left;
                let mut values = values.into_iter();
                let (Some(Value::Integer(time)), Some(Value::Blob(packed))) =
                    (values.next(), values.next())
                else {
                    return Ok(None);
                };
                let row = match table {
                    Some(table) => {
                        (postcard::from_bytes(&packed).ok()).map(|identity| ArchivedRow {
                            identity,
                            ..ArchivedRow::new(table.id, false, columns.iter().copied().zip(values))
                        })
                    }
                    None => postcard::from_bytes(&packed)
                        .ok()
                        .filter(|it| is_a_nulled_reference(schema, it)),
                };
                let Some(row) = row else { return Ok(None) };
                let keep = table.and_then(|it| it.keep_at(as_of));
                let time = keep
                    .and_then(|it| unix_time::of(row.value(it.column)))
                    .unwrap_or(time);
                self.rows.push((row, time));
            }
        }
        Ok(Some(()))
    }
}

fn decompress(frame: &[u8]) -> Option<Vec<u8>> {
    let size = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
    (size <= ArchiveContent::MOST_BYTES)
        .then(|| zstd::bulk::decompress(frame, size as usize).ok())?
}

fn is_a_nulled_reference(schema: &Schema, row: &ArchivedRow) -> bool {
    let has_columns = |table: &Table| {
        row.values
            .iter()
            .all(|it| (it.0 as usize) < table.columns.len())
    };
    row.is_nulled && schema.table(row.table).is_some_and(has_columns)
}

fn names_of(table: &Table, columns: &[usize], as_of: Position) -> Vec<String> {
    columns
        .iter()
        .map(|&id| quote(&table.columns[id].name_at(as_of)))
        .collect()
}

impl Archives<'_> {
    /// The rows in an archive's file. It fails as `BadArchive` unless they are just what its offer says.
    pub fn open(self, archive: &Archive, bytes: &[u8]) -> Result<ArchiveContent> {
        let (offer, bad) = (&archive.offer, Error::BadArchive(archive.id()));
        let mut content = ArchiveContent::new(archive.audience(), offer.migrations);
        match content.decode(self.schema(), &offer.tables, bytes) {
            Err(Error::Storage(error))
                if error.sqlite_error_code() == Some(rusqlite::ErrorCode::OutOfMemory) =>
            {
                Err(error.into())
            }
            Ok(Some(()))
                if Offer {
                    file: offer.file.clone(),
                    ..content.offer(offer.instant)
                } == *offer =>
            {
                Ok(content)
            }
            _ => Err(bad),
        }
    }
}
