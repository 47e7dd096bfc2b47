//! The chunks that the app is waiting for. It adds a **want** for a range of them, the syncer gives that an outcome, and
//! the app removes it once it has read them. Until then the cache keeps the file.

use std::ops::RangeInclusive;

use circlestore_protocol::{
    Audience,
    codec::{decode, encode},
    file::{CHUNK_BYTES, FileId, FileReference, NoChunk, chunks_of},
};
use serde::{Deserialize, Serialize};

use super::{Slot, cache, checks, count_missing, delete_from, is_whole, note_news, room, slots};
use crate::{
    Error, FileError, Result, Tampering,
    storage::{Database, Sql},
};

/// Some chunks of one file.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Want {
    pub slot: Slot,
    pub file: FileId,
    pub chunks: RangeInclusive<u32>,
}

/// Why the syncer has given a want up.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum FetchFailure {
    Relay(NoChunk),
    WrongBytes,
    /// The reference states a size for which the file's index has too few chunks.
    TooShort,
    DiskFull,
}

impl From<FetchFailure> for Error {
    fn from(failure: FetchFailure) -> Self {
        match failure {
            FetchFailure::Relay(NoChunk::NotUploaded) => FileError::NotUploaded.into(),
            FetchFailure::Relay(NoChunk::Gone) => FileError::Gone.into(),
            FetchFailure::Relay(NoChunk::NotClaimed) => FileError::NotClaimed.into(),
            FetchFailure::Relay(NoChunk::Unavailable) => {
                Self::RelayUnreachable("the one that did cannot read its files just now".into())
            }
            FetchFailure::WrongBytes => Tampering::Nonsense.into(),
            FetchFailure::TooShort => circlestore_protocol::file::BadFileReference.into(),
            FetchFailure::DiskFull => FileError::NoRoom.into(),
        }
    }
}

type Outcome = Result<(), FetchFailure>;

impl Want {
    fn key(&self) -> (Slot, u32, u32) {
        (self.slot, *self.chunks.start(), *self.chunks.end())
    }

    /// Adds it, in place of any earlier outcome. Returns whether there is something to fetch.
    pub fn add(&self, database: &Database) -> Result<bool> {
        let sql = "INSERT OR REPLACE INTO circlestore__file_wants VALUES (?, ?, ?, NULL)";
        database.run(sql, self.key())?;
        let is_open = !self.end_if_fetched(database)?;
        if is_open {
            room::require(database, 0, self.missing_bytes(database)?)?;
            note_news(database)?;
        }
        Ok(is_open)
    }

    fn missing_bytes(&self, database: &Database) -> Result<u64> {
        Ok(u64::from(count_missing(database, self.slot, &self.chunks)?) * CHUNK_BYTES as u64)
    }

    /// `None` if the syncer has yet to give it one. A want that is not there counts as fetched.
    pub fn outcome(&self, database: &Database) -> Result<Option<Outcome>> {
        let sql =
            "SELECT outcome FROM circlestore__file_wants WHERE (slot, first, last) = (?, ?, ?)";
        let mut found = database.select(sql, self.key(), |row| row.get::<_, Option<Vec<u8>>>(0))?;
        match found.pop() {
            Some(outcome) => Ok(outcome.map(|it| decode(&it)).transpose()?),
            None => Ok(Some(Ok(()))),
        }
    }

    /// Returns whether all of its chunks are here.
    pub fn end_if_fetched(&self, database: &Database) -> Result<bool> {
        let is_fetched = count_missing(database, self.slot, &self.chunks)? == 0;
        if is_fetched {
            let ((slot, first, last), outcome) = (self.key(), encode(&Outcome::Ok(())));
            let sql = "UPDATE circlestore__file_wants SET outcome = ? WHERE (slot, first, last) = (?, ?, ?)";
            database.run(sql, (outcome, slot, first, last))?;
        }
        Ok(is_fetched)
    }

    pub fn remove(&self, database: &Database) -> Result<()> {
        let sql = "DELETE FROM circlestore__file_wants WHERE (slot, first, last) = (?, ?, ?) RETURNING outcome IS NULL";
        if database.select(sql, self.key(), |row| row.get::<_, bool>(0))? == [true] {
            note_news(database)?;
        }
        cache::forget_if_unused(database, self.slot)
    }
}

/// The wants that have no outcome, the shortest first.
pub(crate) fn open(database: &Database) -> Result<Vec<Want>> {
    let sql = "SELECT slot, id, first, last FROM circlestore__file_wants CROSS JOIN circlestore__files USING (slot)
               WHERE outcome IS NULL ORDER BY last - first";
    let rows: Vec<(Slot, Vec<u8>, u32, u32)> = database.select(sql, [], |row| row.try_into())?;
    let want = |(slot, id, first, last): (_, Vec<u8>, _, _)| {
        let (file, chunks) = (decode(&id)?, first..=last);
        Ok(Want { slot, file, chunks })
    };
    rows.into_iter().map(want).collect()
}

/// Drops the wants that a process may have left when it ended: those of files that are not `being_read` in this one, and
/// that were last asked for at least `age_ms` ago. A reader that is still waiting asks again.
pub(crate) fn drop_abandoned(
    database: &Database,
    being_read: &[FileId],
    age_ms: i64,
) -> Result<()> {
    let sql = "SELECT DISTINCT slot, id FROM circlestore__file_wants CROSS JOIN circlestore__files USING (slot)
               WHERE abs(used_at - ?) >= ?";
    let wanted: Vec<(Slot, Vec<u8>)> =
        database.select(sql, [database.unix_ms() as i64, age_ms], |row| {
            row.try_into()
        })?;
    let mut has_dropped = false;
    for (slot, id) in wanted {
        if !being_read.contains(&decode(&id)?) {
            delete_from(database, &["file_wants"], slot)?;
            cache::forget_if_unused(database, slot)?;
            has_dropped = true;
        }
    }
    if has_dropped {
        let latest = slots(database, "TRUE ORDER BY used_at DESC LIMIT 1", [])?.pop();
        cache::trim(database, cache::CACHE_BYTES, latest)?;
    }
    Ok(())
}

/// A relay that has just served the last of a file's chunks has all of it, unless a restore has come between.
pub(crate) fn note_served(database: &Database, slot: Slot) -> Result<()> {
    let sql = format!(
        "UPDATE circlestore__files AS file SET unsent = 0 WHERE slot = ? AND coalesce(check_at > ?, TRUE) AND {}",
        is_whole()
    );
    database.run(&sql, [slot, checks::SOON]).map(drop)
}

/// The pinned files that are not all here, and that the disk has room for. They have no row among the wants, since nobody waits for their outcome.
pub(crate) fn of_pins(database: &Database) -> Result<Vec<Want>> {
    let sql = "SELECT slot, reference FROM circlestore__files WHERE is_pinned AND state = 'cached'";
    let (pins, mut wants): (Vec<(Slot, String)>, _) =
        (database.select(sql, [], |row| row.try_into())?, Vec::new());
    let mut known_to_fit = 0;
    for (slot, reference) in pins {
        let reference: FileReference = reference.parse()?;
        // An empty file is fetched too, since that tells its audiences.
        let (file, chunks) = (reference.id(), chunks_of(&(0..reference.size().max(1))));
        let want = Want { slot, file, chunks };
        let missing = want.missing_bytes(database)?;
        if missing > 0 && (missing <= known_to_fit || room::has_room(database, 0, missing)?) {
            known_to_fit = known_to_fit.max(missing);
            wants.push(want);
        }
    }
    Ok(wants)
}

pub(crate) fn set_pinned(database: &Database, slot: Slot, is_pinned: bool) -> Result<()> {
    let sql = "UPDATE circlestore__files SET is_pinned = ? WHERE slot = ?";
    database.run(sql, (is_pinned, slot))?;
    cache::forget_if_unused(database, slot)?;
    note_news(database)
}

/// Gives up the wants that need this chunk. All need the index.
pub(crate) fn fail(
    database: &Database,
    slot: Slot,
    number: u32,
    failure: FetchFailure,
) -> Result<()> {
    let sql = "UPDATE circlestore__file_wants SET outcome = ?3
               WHERE slot = ?1 AND outcome IS NULL AND (?2 = 0 OR ?2 BETWEEN first AND last)";
    let outcome = encode(&Outcome::Err(failure));
    database.run(sql, (slot, number, outcome)).map(drop)
}

/// Keeps a chunk that a relay has served through these audiences, unless the file has been erased since it was asked for.
pub(crate) fn keep_chunk(
    database: &Database,
    (slot, number): (Slot, u32),
    sealed: &[u8],
    audiences: &[Audience],
) -> Result<()> {
    if slots(database, "slot = ? AND reference IS NOT NULL", [slot])?.is_empty() {
        return Ok(());
    }
    checks::note_audiences(database, slot, audiences)?;
    // What is left of an erased copy is as good as what the relay would send.
    delete_from(database, &["erased_files"], slot)?;
    super::put_chunk(database, slot, number, sealed)
}
