//! The app's [files](circlestore_protocol::file), as sealed chunks in the device's database. They are therefore in the
//! same transactions as the writes that name them, on every platform.
//!
//! A file has a [`Slot`], and one of four states:
//!
//! | state | meaning | its chunks may go |
//! | --- | --- | --- |
//! | `draft` | it is being stored, and has no reference yet | if it is abandoned |
//! | `pending` | all of it is here, and relays lack some | if no write names it, and the app discards it |
//! | `kept` | it is the user's own and saved, but a relay could yet lose it, or delete it for want of a claim | if no write names it, and the app discards it |
//! | `cached` | any other | unless it [must stay](cache::must_stay) |
//!
//! The app and the syncer may be in different processes, so the app leaves its requests in these tables too.

pub(crate) mod archive_copies;
pub(crate) mod cache;
pub(crate) mod checks;
pub(crate) mod drafts;
pub(crate) mod mentions;
mod naming_rows;
pub(crate) mod purging;
pub(crate) mod reading_back;
pub(crate) mod reclaims;
pub(crate) mod restores;
pub(crate) mod room;
pub(crate) mod wants;

use std::ops::RangeInclusive;

use circlestore_protocol::{
    Chunk, Hash,
    codec::{digest, encode},
    file::{FileId, FileReference},
};
use rusqlite::Params;

use super::{Database, Sql};
use crate::Result;

/// The name of a count that rises whenever the app gives the syncer something to do about files.
const NEWS: &str = "news of files";

/// The chunks that the device has. Those of an erased file stay in their table until they are [freed](room::free_erased).
pub(crate) const HELD_CHUNKS: &str = "(SELECT * FROM circlestore__file_chunks WHERE slot NOT IN (SELECT slot FROM circlestore__erased_files))";

/// The condition that all of `file`, a row of `circlestore__files`, is here. Its index has 32 bytes for each other chunk.
fn is_whole() -> String {
    format!(
        "((SELECT count(*) FROM {HELD_CHUNKS} WHERE slot = file.slot)
          IS (SELECT length(bytes) / 32 + 1 FROM {HELD_CHUNKS} WHERE slot = file.slot AND number = 0))"
    )
}

/// What the tables know a file by. It is taken from a hash, so one that has been freed is not given to another file.
pub(crate) type Slot = i64;

fn slot_for(value: &impl serde::Serialize) -> Slot {
    let hash = digest("file's slot", value);
    i64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

pub(crate) fn news(database: &Database) -> Result<Option<u64>> {
    database.get(NEWS)
}

fn note_news(database: &Database) -> Result<()> {
    database.put(NEWS, &(news(database)?.unwrap_or(0) + 1))
}

pub(crate) fn find(database: &Database, file: FileId) -> Result<Option<Slot>> {
    Ok(slots(database, "id = ?", [encode(&file)])?.pop())
}

fn slots(database: &Database, condition: &str, parameters: impl Params) -> Result<Vec<Slot>> {
    let sql = format!("SELECT slot FROM circlestore__files AS file WHERE {condition}");
    database.select(&sql, parameters, |row| row.get(0))
}

fn is(database: &Database, slot: Slot, condition: &str) -> Result<bool> {
    Ok(!slots(database, &format!("slot = ? AND ({condition})"), [slot])?.is_empty())
}

fn find_or_add(database: &Database, file: FileId) -> Result<Slot> {
    if let Some(slot) = find(database, file)? {
        return Ok(slot);
    }
    let (slot, id) = (slot_for(&file), encode(&file));
    let sql = "INSERT INTO circlestore__files (slot, id, state) VALUES (?, ?, 'cached')";
    database.run(sql, (slot, id)).map(|_| slot)
}

/// Notes that the app is using a file, which puts it last in line for eviction.
pub(crate) fn note_use(database: &Database, file: &FileReference) -> Result<Slot> {
    let slot = find_or_add(database, file.id())?;
    let sql = "UPDATE circlestore__files SET reference = coalesce(reference, ?), used_at = ?, unsent = iif(reference IS NULL, NULL, unsent)
               WHERE slot = ?";
    let row = (file.to_string(), database.unix_ms() as i64, slot);
    database.run(sql, row)?;
    checks::ask_unless_saved(database, slot).map(|()| slot)
}

pub(crate) fn chunk(database: &Database, slot: Slot, number: u32) -> Result<Option<Vec<u8>>> {
    let sql = &format!("SELECT bytes FROM {HELD_CHUNKS} WHERE slot = ? AND number = ?");
    let mut found = database.select(sql, (slot, number), |row| row.get(0))?;
    Ok(found.pop())
}

/// The number and hash of each chunk that is here, in order.
pub(crate) fn hashes(database: &Database, slot: Slot) -> Result<Vec<(u32, Hash)>> {
    let sql = &format!("SELECT number, hash FROM {HELD_CHUNKS} WHERE slot = ? ORDER BY number");
    database.select(sql, [slot], |row| Ok((row.get(0)?, Hash(row.get(1)?))))
}

/// How many of these chunks are not here.
pub(crate) fn count_missing(
    database: &Database,
    slot: Slot,
    numbers: &RangeInclusive<u32>,
) -> Result<u32> {
    let sql =
        &format!("SELECT count(*) FROM {HELD_CHUNKS} WHERE slot = ? AND number BETWEEN ? AND ?");
    let bounds = (slot, numbers.start(), numbers.end());
    let here = database.select(sql, bounds, |row| row.get::<_, u32>(0))?;
    Ok(numbers.clone().count() as u32 - here.iter().sum::<u32>())
}

pub(crate) fn put_chunk(database: &Database, slot: Slot, number: u32, sealed: &[u8]) -> Result<()> {
    let sql = "INSERT OR REPLACE INTO circlestore__file_chunks VALUES (?, ?, ?, ?)";
    let row = (slot, number, Chunk::of(sealed).hash.0, sealed);
    database.run(sql, row).map(drop)
}

/// Deletes a chunk that has been read as `sealed`, if that is not what was stored. Returns whether it has.
pub(crate) fn drop_if_damaged(
    database: &Database,
    slot: Slot,
    number: u32,
    sealed: &[u8],
) -> Result<bool> {
    let sql = "DELETE FROM circlestore__file_chunks WHERE slot = ? AND number = ? AND hash <> ?";
    Ok(database.run(sql, (slot, number, Chunk::of(sealed).hash.0))? > 0)
}

/// Whether a file waits to be uploaded, claimed or fetched.
pub(crate) fn has_work(database: &Database) -> Result<bool> {
    Ok(news(database)?.is_some()
        && (checks::are_urgent(database)? || !wants::open(database)?.is_empty()))
}

/// Whether a process may have left a draft or a want when it ended.
pub(crate) fn may_have_leftovers(database: &Database) -> Result<bool> {
    let sql = "SELECT 1 FROM circlestore__files WHERE id IS NULL UNION ALL SELECT 1 FROM circlestore__file_wants LIMIT 1";
    Ok(!database.select(sql, [], |_| Ok(()))?.is_empty())
}

fn delete_from(database: &Database, tables: &[&str], slot: Slot) -> Result<()> {
    tables.iter().try_for_each(|table| {
        let sql = format!("DELETE FROM circlestore__{table} WHERE slot = ?");
        database.run(&sql, [slot]).map(drop)
    })
}
