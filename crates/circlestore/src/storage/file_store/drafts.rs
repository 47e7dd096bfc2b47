//! Storing a new file. It takes many short transactions, so that the app's writes get their turns in between.

use circlestore_protocol::{
    AudienceKey,
    codec::encode,
    file::{CHUNK_BYTES, FileReference, chunks_of, seal_chunk},
};

use super::{
    Slot, cache, checks, delete_from, hashes, note_news, put_chunk, room, slot_for, slots,
};
use crate::{
    FileError, Result,
    storage::{Database, Sql},
};

/// A draft that nothing has been added to for so long was left by a process that has ended.
const ABANDONED_AFTER_MS: i64 = 3_600_000;

/// A file that is known to have `size` bytes is refused now if the disk has no room for them.
pub(crate) fn begin(database: &Database, key: &AudienceKey, size: u64) -> Result<Slot> {
    let (slot, now) = (slot_for(key.as_bytes()), database.unix_ms() as i64);
    room::require(database, 0, size)?;
    // A syncer looks for abandoned drafts only on a device that has had news of files.
    note_news(database)?;
    let sql = "INSERT INTO circlestore__files (slot, state, draft_key, used_at) VALUES (?, 'draft', ?, ?)";
    database.run(sql, (slot, key.as_bytes(), now)).map(|_| slot)
}

/// Adds the bytes from `offset` on, which is where a chunk starts.
pub(crate) fn write(database: &Database, slot: Slot, offset: u64, bytes: &[u8]) -> Result<()> {
    let key = key_of(database, slot)?;
    room::require(database, offset, bytes.len() as u64)?;
    let numbers = chunks_of(&(offset..offset + bytes.len() as u64));
    for (number, plain) in numbers.zip(bytes.chunks(CHUNK_BYTES)) {
        put_chunk(database, slot, number, &seal_chunk(&key, number, plain))?;
    }
    let sql = "UPDATE circlestore__files SET used_at = ? WHERE slot = ?";
    (database.run(sql, (database.unix_ms() as i64, slot))).map(drop)
}

/// Adds the last bytes, and makes the draft a pending file. A second call gives the same reference.
pub(crate) fn finish(
    database: &Database,
    slot: Slot,
    offset: u64,
    bytes: &[u8],
) -> Result<FileReference> {
    let sql = "SELECT reference FROM circlestore__files WHERE slot = ? AND reference IS NOT NULL";
    if let Some(finished) = (database.select(sql, [slot], |row| row.get::<_, String>(0))?).pop() {
        return Ok(finished.parse()?);
    }
    write(database, slot, offset, bytes)?;
    let (key, size) = (key_of(database, slot)?, offset + bytes.len() as u64);
    // An empty file has a chunk too, or all of them would have the same index.
    if size == 0 {
        put_chunk(database, slot, 1, &seal_chunk(&key, 1, &[]))?;
    }
    let (hashes, last) = (hashes(database, slot)?, *chunks_of(&(0..size.max(1))).end());
    let index = Vec::from_iter(hashes.iter().flat_map(|(_, hash)| hash.0));
    let file = FileReference::new(database.user()?, &index, size, key);
    let file = file.ok_or(FileError::TooLarge)?;
    if !hashes.iter().map(|it| it.0).eq(1..=last) {
        return Err(FileError::BadDraft.into());
    }
    put_chunk(database, slot, 0, &index)?;
    database.run(
        "UPDATE circlestore__files SET id = ?, reference = ?, check_at = ?, state = 'pending', draft_key = NULL
         WHERE slot = ?",
        (encode(&file.id()), file.to_string(), checks::SOON, slot),
    )?;
    note_news(database).map(|()| file)
}

/// It does nothing to a draft that has been finished.
pub(crate) fn abandon(database: &Database, slot: Slot) -> Result<()> {
    abandon_where(database, "slot = ?", [slot]).map(drop)
}

/// Abandons the drafts of processes that have ended. Returns whether there were any.
pub(crate) fn abandon_stale(database: &Database) -> Result<bool> {
    abandon_where(
        database,
        "abs(used_at - ?) > ?",
        [database.unix_ms() as i64, ABANDONED_AFTER_MS],
    )
}

pub(super) fn abandon_all(database: &Database) -> Result<()> {
    abandon_where(database, "TRUE", []).map(drop)
}

fn abandon_where(
    database: &Database,
    condition: &str,
    parameters: impl rusqlite::Params,
) -> Result<bool> {
    let drafts = slots(database, &format!("id IS NULL AND {condition}"), parameters)?;
    for &slot in &drafts {
        cache::hide_chunks(database, slot)?;
        delete_from(database, &["files"], slot)?;
    }
    Ok(!drafts.is_empty())
}

fn key_of(database: &Database, slot: Slot) -> Result<AudienceKey> {
    let sql = "SELECT draft_key FROM circlestore__files WHERE slot = ? AND id IS NULL";
    let mut keys = database.select(sql, [slot], |row| row.get::<_, [u8; 32]>(0))?;
    let key = keys.pop().and_then(|it| AudienceKey::from_slice(&it));
    Ok(key.ok_or(FileError::BadDraft)?)
}
