//! The chunks that the app is waiting for. It adds a **want** for a range of them, the syncer gives that an outcome, and
//! the app removes it once it has read them. Until then the cache keeps the file.

use std::ops::RangeInclusive;

use circlestore_protocol::{
    Audience,
    codec::{decode, encode},
    file::{FileId, FileReference, NoChunk, chunks_of},
};
use serde::{Deserialize, Serialize};

use super::{Slot, cache, count_missing, note_news, slots};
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
            note_news(database)?;
        }
        Ok(is_open)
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

/// The pinned files that are not all here. They have no row among the wants, since nobody waits for their outcome.
pub(crate) fn of_pins(database: &Database) -> Result<Vec<Want>> {
    let sql = "SELECT slot, reference FROM circlestore__files WHERE is_pinned AND state = 'cached'";
    let (pins, mut wants): (Vec<(Slot, String)>, _) =
        (database.select(sql, [], |row| row.try_into())?, Vec::new());
    for (slot, reference) in pins {
        let reference: FileReference = reference.parse()?;
        // An empty file is fetched too, since that tells its audiences.
        let (file, chunks) = (reference.id(), chunks_of(&(0..reference.size().max(1))));
        if count_missing(database, slot, &chunks)? > 0 {
            wants.push(Want { slot, file, chunks });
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
    database.run(sql, (slot, number, outcome))?;
    // A purge cannot tell the audience of a pinned file of which nothing has come, so its key goes now.
    if number == 0 && matches!(failure, FetchFailure::Relay(NoChunk::NotClaimed)) {
        set_pinned(database, slot, false)?;
    }
    Ok(())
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
    for audience in audiences {
        let sql = "INSERT OR IGNORE INTO circlestore__file_audiences VALUES (?, ?, NULL)";
        database.run(sql, (slot, audience.to_string()))?;
    }
    super::put_chunk(database, slot, number, sealed)
}
