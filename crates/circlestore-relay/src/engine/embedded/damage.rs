//! Finding damage in a folder's files: rows that fail their hashes, and rows that are filed under the wrong keys.

use std::hash::{BuildHasher, RandomState};

use circlestore_protocol::{
    Chunk, StoreId,
    codec::{decode, encode},
};
use rusqlite::{Connection, Row};

use crate::{
    engine::FiledReceipt,
    record::{FiledWrap, Record, RecordStream},
};

/// How many rows and indexes are damaged.
pub(super) fn count_damage(log: &Connection, chunk_store: &Connection) -> rusqlite::Result<u64> {
    Ok(in_records(log)?
        + in_wraps(log)?
        + in_chunk_store(chunk_store)?
        + in_indexes(log)?
        + in_indexes(chunk_store)?)
}

/// The table `streams` must have just the rows that the records call for. Sums of hashes show that in one pass.
fn in_records(log: &Connection) -> rusqlite::Result<u64> {
    let (hasher, mut sum) = (RandomState::new(), 0_u64);
    let records = "SELECT record, id, key, key % (1 << 40) FROM records LEFT JOIN stores ON number = key >> 40";
    let damaged = count_unless(log, records, |bytes, row| {
        let (store, key) = (StoreId(row.get(1).ok()?), row.get::<_, i64>(2).ok()?);
        let record = decode::<Record>(bytes).ok()?;
        for stream in RecordStream::of(&record.entry) {
            sum = sum.wrapping_add(hasher.hash_one((&encode(&stream)[..], key)));
        }
        Some(record.is_intact(store) && number(row, 3)? == record.position().0)
    })?;
    count_unless(log, "SELECT stream, key FROM streams", |stream, row| {
        sum = sum.wrapping_sub(hasher.hash_one((stream, row.get::<_, i64>(1).ok()?)));
        Some(true)
    })?;
    Ok(damaged.max((sum != 0).into()))
}

fn in_wraps(log: &Connection) -> rusqlite::Result<u64> {
    let wraps = "SELECT wrap, key % (1 << 40), recipient FROM wraps";
    count_unless(log, wraps, |bytes, row| {
        let filed = decode::<FiledWrap>(bytes).ok()?;
        let keys = (number(row, 1)?, row.get(2).ok()?);
        Some(filed.is_intact() && keys == (filed.position.0, filed.wrap.recipient.0))
    })
}

fn in_chunk_store(chunk_store: &Connection) -> rusqlite::Result<u64> {
    let chunks = "SELECT bytes, hash, length FROM uploads LEFT JOIN chunks USING (id)";
    let chunks = count_unless(chunk_store, chunks, |bytes, row| {
        let chunk = Chunk::of(bytes);
        Some((chunk.hash.0, chunk.bytes) == (row.get(1).ok()?, row.get(2).ok()?))
    });
    let receipts = "SELECT receipt, number, position FROM receipts";
    let receipts = count_unless(chunk_store, receipts, |bytes, row| {
        let filed = FiledReceipt::decode(bytes).ok()?;
        Some((filed.key(), filed.receipt.position.0) == (row.get(1).ok()?, number(row, 2)?))
    });
    Ok(chunks? + receipts?)
}

fn in_indexes(file: &Connection) -> rusqlite::Result<u64> {
    let verdict: String = file.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    Ok((verdict != "ok").into())
}

fn number(row: &Row<'_>, column: usize) -> Option<u64> {
    row.get::<_, i64>(column).ok().map(|it| it as u64)
}

/// Counts the rows that `is_intact` does not pass. It is given each row's first column, and the row.
fn count_unless(
    connection: &Connection,
    query: &str,
    mut is_intact: impl FnMut(&[u8], &Row<'_>) -> Option<bool>,
) -> rusqlite::Result<u64> {
    let is_damaged = |row: &Row<'_>| {
        let verdict = (row.get_ref(0)?.as_blob().ok()).and_then(|bytes| is_intact(bytes, row));
        Ok(u64::from(verdict != Some(true)))
    };
    connection.prepare(query)?.query_map([], is_damaged)?.sum()
}
