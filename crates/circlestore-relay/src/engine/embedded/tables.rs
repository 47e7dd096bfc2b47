//! How logs are laid out in SQLite.

use std::{collections::BTreeMap, path::Path};

use circlestore_protocol::{
    DeviceId, Position, StoreId,
    codec::{decode, encode},
};
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, params};

use crate::{
    engine::{
        Batch, EngineError, FORMAT, MARK, OLDEST_FORMAT, StoreSize, format_marked, is_readable,
    },
    record::{Record, RecordStream, Tip},
};

/// Those of the oldest format. A new file is converted like an old one.
const TABLES: &str = "
    CREATE TABLE commits (count INTEGER NOT NULL);
    INSERT INTO commits VALUES (0);
    CREATE TABLE stores (number INTEGER PRIMARY KEY, id BLOB NOT NULL, position INTEGER NOT NULL, link BLOB NOT NULL);
    CREATE TABLE records (key INTEGER PRIMARY KEY, record BLOB NOT NULL);
    CREATE TABLE streams (stream BLOB, key INTEGER, PRIMARY KEY (stream, key)) WITHOUT ROWID;
    CREATE TABLE wraps (
        key INTEGER, place INTEGER, recipient BLOB NOT NULL, wrap BLOB NOT NULL, PRIMARY KEY (key, place)
    ) WITHOUT ROWID;
    CREATE INDEX wraps_by_recipient ON wraps (recipient, key);";

/// The first leads from the oldest format to the next, and so on. None rewrites a record.
const CONVERSIONS: [&str; (FORMAT - OLDEST_FORMAT) as usize] = ["
    CREATE TABLE sizes (number INTEGER PRIMARY KEY, records INTEGER NOT NULL, bytes INTEGER NOT NULL);
    INSERT INTO sizes SELECT number, count(key), coalesce(sum(length(record)), 0) FROM stores
        LEFT JOIN records ON key > number << 40 AND key < number + 1 << 40 GROUP BY number;",
    // To format 7.
    "",
    // To format 8. A folder that has been used may have left any mirror, since earlier formats kept no record of that.
    "CREATE TABLE IF NOT EXISTS left_mirrors (id TEXT NOT NULL);
    INSERT INTO left_mirrors SELECT 'any' FROM commits WHERE count > 0;",
    // To format 9.
    "",
];

/// A key is a store's number and then this many bits of position, so each store's records are side
/// by side.
const POSITION_BITS: u32 = 40;

/// One store's row. A store that has none has the number 0, under which nothing is filed.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct StoreRow {
    pub number: i64,
    pub tip: Tip,
}

impl StoreRow {
    /// Positions past the head have the head's key, so no read sees a commit before it is
    /// announced.
    pub fn key(&self, position: Position) -> i64 {
        self.number << POSITION_BITS | position.min(self.tip.position).0 as i64
    }
}

impl From<rusqlite::Error> for EngineError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => Self::Full,
            // Without a code, it is a row that is missing or of the wrong type.
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) | None => {
                Self::corrupt(error)
            }
            Some(_) => Self::unavailable(error),
        }
    }
}

/// The format of a file that has one, and whether this version can read or convert that. It changes nothing.
pub(super) fn stored_format(path: &Path) -> Result<Option<(i64, bool)>, EngineError> {
    if !path.try_exists()? {
        return Ok(None);
    }
    // A kill while the file was being created can leave a journal, which only a writer can roll back.
    let connection = match path.with_extension("sqlite-journal").try_exists()? {
        true => Connection::open(path)?,
        false => connect_reader(path)?,
    };
    let format = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let is_known = match format {
        OLDEST_FORMAT => {
            let first = "SELECT id, record FROM stores JOIN records ON key = (number << ?) + 1";
            let is_early = |row: &rusqlite::Row<'_>| {
                let (store, record) = (StoreId(row.get(0)?), row.get_ref(1)?.as_blob()?);
                Ok(Record::predates_stable_format(store, record))
            };
            let is_early = connection.query_row(first, [POSITION_BITS], is_early);
            is_early.optional()? != Some(true)
        }
        _ => is_readable(format),
    };
    Ok((format != 0).then_some((format, is_known)))
}

/// Opens for writing a file whose format is known, and converts it.
pub(super) fn connect_writer(path: &Path) -> Result<Connection, EngineError> {
    let connection = Connection::open(path)?;
    connection.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA cache_size = -65536;
         PRAGMA journal_size_limit = 67108864; PRAGMA secure_delete = FAST;",
    )?;
    // After a crash, the last commit may be readable without having reached the disk. A checkpoint
    // syncs it.
    connection.execute_batch("PRAGMA wal_checkpoint(FULL)")?;
    let format = || connection.pragma_query_value(None, "user_version", |row| row.get::<_, i64>(0));
    if format()? == 0 {
        connection.execute_batch(&format!(
            "BEGIN; {TABLES} PRAGMA user_version = {OLDEST_FORMAT}; COMMIT"
        ))?;
    }
    // One transaction, so that a crash leaves the file wholly old or wholly new.
    if let Some(older @ ..FORMAT) = format_marked(format()?) {
        let steps = CONVERSIONS[(older - OLDEST_FORMAT) as usize..].concat();
        connection.execute_batch(&format!(
            "BEGIN; {steps} PRAGMA user_version = {MARK}; COMMIT"
        ))?;
    }
    Ok(connection)
}

pub(super) fn connect_reader(path: &Path) -> Result<Connection, EngineError> {
    Ok(Connection::open_with_flags(
        path,
        OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX,
    )?)
}

/// Every store, and how many commits there have been.
pub(super) fn load(
    connection: &Connection,
) -> Result<(BTreeMap<StoreId, StoreRow>, u64), EngineError> {
    let mut stores = connection.prepare("SELECT id, number, position, link FROM stores")?;
    let stores = stores.query_map([], |row| {
        let tip = Tip {
            position: Position(row.get::<_, i64>(2)? as u64),
            link: row.get(3)?,
        };
        Ok((
            StoreId(row.get(0)?),
            StoreRow {
                number: row.get(1)?,
                tip,
            },
        ))
    })?;
    Ok((stores.collect::<Result<_, _>>()?, commits(connection)?))
}

/// What the logs of a range of stores take.
pub(super) fn log_sizes(
    connection: &Connection,
    range: [[u8; 16]; 2],
) -> Result<BTreeMap<StoreId, StoreSize>, EngineError> {
    if !connection.table_exists(None, "sizes")? {
        return Err(EngineError::unavailable(
            "it has an older format; start a relay on it once",
        ));
    }
    let query =
        "SELECT id, records, bytes FROM stores JOIN sizes USING (number) WHERE id BETWEEN ? AND ?";
    let size = |row: &rusqlite::Row<'_>| {
        let size = StoreSize {
            records: row.get::<_, i64>(1)? as u64,
            log_bytes: row.get::<_, i64>(2)? as u64,
            checkpoint_bytes: 0,
        };
        Ok((StoreId(row.get(0)?), size))
    };
    Ok(connection
        .prepare(query)?
        .query_map(range, size)?
        .collect::<Result<_, _>>()?)
}

/// Copies the write-ahead log into the file. It waits a few seconds at most for older reads to end.
pub(super) fn checkpoint(connection: &Connection) -> Result<(), EngineError> {
    match connection.query_one("PRAGMA wal_checkpoint(FULL)", [], |row| row.get(0))? {
        true => Err(EngineError::unavailable(
            "a long read holds up a checkpoint of the log",
        )),
        false => Ok(()),
    }
}

pub(super) fn commits(connection: &Connection) -> Result<u64, EngineError> {
    Ok(connection.query_one("SELECT count FROM commits", [], |row| row.get::<_, i64>(0))? as u64)
}

pub(super) fn count_commit(connection: &Connection) -> Result<u64, EngineError> {
    let mut count =
        connection.prepare_cached("UPDATE commits SET count = count + 1 RETURNING count")?;
    Ok(count.query_one([], |row| row.get::<_, i64>(0))? as u64)
}

/// Writes a batch that follows `kept`, and returns the store's new row.
pub(super) fn insert(
    connection: &Connection,
    store: StoreId,
    mut kept: StoreRow,
    batch: &Batch,
) -> Result<StoreRow, EngineError> {
    if kept.number == 0 {
        kept.number = connection.query_one(
            "SELECT coalesce(max(number), 0) + 1 FROM stores",
            [],
            |row| row.get(0),
        )?;
    }
    let mut records = connection.prepare_cached("INSERT INTO records VALUES (?, ?)")?;
    let mut streams = connection.prepare_cached("INSERT INTO streams VALUES (?, ?)")?;
    let mut wraps = connection.prepare_cached("INSERT INTO wraps VALUES (?, ?, ?, ?)")?;
    let mut ends = connection
        .prepare_cached("DELETE FROM wraps WHERE recipient = ? AND key BETWEEN ? AND ?")?;
    let mut bytes = 0;
    for full_record in batch {
        let record = &full_record.record;
        kept.tip = record.tip();
        let key = kept.key(record.position());
        let encoded = encode(record);
        records.execute(params![key, encoded])?;
        bytes += encoded.len() as i64;
        for stream in RecordStream::of(&record.entry) {
            streams.execute(params![encode(&stream), key])?;
        }
        for code in &record.ends {
            ends.execute(params![code.0, kept.key(Position::START), key])?;
        }
        for (place, filed) in (0i64..).zip(&full_record.wraps) {
            wraps.execute(params![key, place, filed.wrap.recipient.0, encode(filed)])?;
        }
    }
    let row = params![
        kept.number,
        store.0,
        kept.tip.position.0 as i64,
        kept.tip.link
    ];
    connection
        .prepare_cached("REPLACE INTO stores VALUES (?, ?, ?, ?)")?
        .execute(row)?;
    add_to_size(connection, kept, batch.len() as i64, bytes)?;
    Ok(kept)
}

fn add_to_size(
    connection: &Connection,
    kept: StoreRow,
    records: i64,
    bytes: i64,
) -> Result<(), EngineError> {
    let add = "INSERT INTO sizes VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET records = records + ?2, bytes = bytes + ?3";
    connection
        .prepare_cached(add)?
        .execute([kept.number, records, bytes])?;
    Ok(())
}

/// Deletes records, with their wraps.
pub(super) fn delete(
    connection: &Connection,
    kept: StoreRow,
    gone: &[Record],
) -> Result<(), EngineError> {
    let mut records = connection.prepare_cached("DELETE FROM records WHERE key = ?")?;
    let mut streams =
        connection.prepare_cached("DELETE FROM streams WHERE stream = ? AND key = ?")?;
    let mut wraps = connection.prepare_cached("DELETE FROM wraps WHERE key = ?")?;
    for record in gone {
        let key = kept.key(record.position());
        if records.execute([key])? > 0 {
            add_to_size(connection, kept, -1, -(record.bytes() as i64))?;
        }
        if record.entry.roster().is_some() {
            wraps.execute([key])?;
        }
        for stream in RecordStream::of(&record.entry) {
            streams.execute(params![encode(&stream), key])?;
        }
    }
    Ok(())
}

/// Deletes a store, whatever its rows hold. Its number may then be given to another.
pub(super) fn forget(
    connection: &Connection,
    store: StoreId,
    kept: StoreRow,
) -> Result<(), EngineError> {
    let keys = [kept.number, kept.number + 1].map(|number| number << POSITION_BITS);
    let mut left =
        connection.prepare("SELECT record FROM records WHERE key >= ? AND key < ? LIMIT 2")?;
    let sound = |row: &rusqlite::Row<'_>| {
        let record =
            (row.get::<_, Vec<u8>>(0).ok()).and_then(|bytes| decode::<Record>(&bytes).ok());
        Ok(record.filter(|it| it.is_intact(store)))
    };
    let left: Vec<_> = left.query_map(keys, sound)?.collect::<Result<_, _>>()?;
    // A record names its rows of `streams`. Finding them without it reads those of every store.
    let mut tables = vec!["records", "wraps"];
    match &left[..] {
        [] => {}
        [Some(last)] if last.tip() == kept.tip => {
            delete(connection, kept, std::slice::from_ref(last))?
        }
        _ => tables.push("streams"),
    }
    for table in tables {
        connection.execute(
            &format!("DELETE FROM {table} WHERE key >= ? AND key < ?"),
            keys,
        )?;
    }
    connection.execute("DELETE FROM sizes WHERE number = ?", [kept.number])?;
    connection.execute("DELETE FROM stores WHERE number = ?", [kept.number])?;
    Ok(())
}

pub(super) fn delete_wraps(
    connection: &Connection,
    key: i64,
    recipients: &[DeviceId],
) -> Result<(), EngineError> {
    let mut wraps = connection.prepare_cached(
        "DELETE FROM wraps INDEXED BY wraps_by_recipient WHERE recipient = ? AND key = ?",
    )?;
    Ok(recipients
        .iter()
        .try_for_each(|recipient| wraps.execute(params![recipient.0, key]).map(drop))?)
}
