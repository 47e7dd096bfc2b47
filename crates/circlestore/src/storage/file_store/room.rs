//! Keeping files from filling the disk, and giving their room back.
//!
//! Deleting a chunk writes zeros over it, through the write-ahead log. So it takes room, and a database that has none can
//! free nothing. Files therefore stop growing at a reserve, and an erased file's chunks are deleted a few at a time.

use circlestore_protocol::file::CHUNK_BYTES;

use crate::{
    FileError, Result,
    storage::{Database, Durability, LockedDatabase, SharedDatabase, Sql, busy, free_pages},
};

/// What files leave free for writes, syncing and purges.
const RESERVE_BYTES: u64 = 4 << 20;
const CHUNKS_A_STEP: u32 = 4;
/// The most of a file that one transaction adds. It is in the log and in the database at once.
const LOGGED_BYTES: u64 = 12 * CHUNK_BYTES as u64;

/// Fails unless the disk has room for `more` bytes of a file of which `had` are here.
pub(crate) fn require(database: &Database, had: u64, more: u64) -> Result<()> {
    match has_room(database, had, more)? {
        true => Ok(()),
        false => Err(FileError::NoRoom.into()),
    }
}

pub(super) fn has_room(database: &Database, had: u64, more: u64) -> Result<bool> {
    let sql = "SELECT page_count * page_size, freelist_count * page_size FROM pragma_page_count, pragma_freelist_count, pragma_page_size";
    let sizes: (i64, i64) = database
        .connection()
        .query_one(sql, [], |row| row.try_into())?;
    let (size, unused) = (sizes.0.cast_unsigned(), sizes.1.cast_unsigned());
    let Some(room) = (database.files.as_ref()).and_then(|it| it.room_beside(database.number, size))
    else {
        return Ok(true);
    };
    let needed = if database.is_append_only() {
        // Only a merge gives room back, and it writes all the rest again. A file that is larger than the rest leaves room
        // for that. Parity comes on top of both.
        let rest = (size - unused).saturating_sub(had);
        (more + if rest < had + more { rest } else { 0 }) / 8 * 9
    } else {
        more.saturating_sub(unused) + more.min(LOGGED_BYTES)
    };
    Ok(room >= needed + RESERVE_BYTES)
}

/// Deletes the chunks of erased files, and gives their pages back to the disk. A crash only puts the rest off.
///
/// `wait_for_log` returns once no other thread is moving the write-ahead log into the file.
pub(crate) fn free_erased(shared: &SharedDatabase, wait_for_log: &dyn Fn()) -> Result<()> {
    let any = "SELECT 1 FROM circlestore__erased_files LIMIT 1";
    if shared
        .lock()
        .read(|it| it.select(any, [], |_| Ok(())))?
        .is_empty()
    {
        return Ok(());
    }
    // The app's commits get a turn between two steps.
    let step = |work: &dyn Fn(&mut LockedDatabase, u32) -> Result<bool>| {
        let mut database = shared.lock();
        if !database.read(|it| has_room(it, 0, 0))? {
            empty_log(&database, wait_for_log);
        }
        match work(&mut database, CHUNKS_A_STEP) {
            Err(error) if error.name() == "DiskFull" => {
                empty_log(&database, wait_for_log);
                work(&mut database, 1)
            }
            outcome => outcome,
        }
    };
    while step(&delete_chunks)? {}
    // Moving pages would only add to files that overwrite nothing. Pages that stay are used by the next file.
    if !shared.lock().is_append_only() {
        while step(&|database, _| free_pages::shrink_some(database)).unwrap_or(false) {}
    }
    let forget = "DELETE FROM circlestore__erased_files AS erased
                  WHERE NOT EXISTS (SELECT 1 FROM circlestore__file_chunks WHERE slot = erased.slot)";
    step(&|database, _| {
        database.write(Durability::Recomputable, |it| {
            it.run(forget, []).map(|_| false)
        })
    })?;
    empty_log(&shared.lock(), wait_for_log);
    Ok(())
}

fn delete_chunks(database: &mut LockedDatabase, most: u32) -> Result<bool> {
    let sql = "DELETE FROM circlestore__file_chunks WHERE (slot, number) IN
               (SELECT slot, number FROM circlestore__erased_files CROSS JOIN circlestore__file_chunks USING (slot) LIMIT ?)";
    database.write(Durability::Recomputable, |it| Ok(it.run(sql, [most])? > 0))
}

/// Gives back the room of the write-ahead log, unless a reader needs it.
pub(crate) fn empty_log(database: &Database, wait_for_log: &dyn Fn()) {
    wait_for_log();
    let _ = busy::without_waiting(|| {
        database.select("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))
    });
}

#[cfg(all(test, feature = "native"))]
mod tests;
