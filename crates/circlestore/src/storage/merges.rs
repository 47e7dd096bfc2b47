//! When files that overwrite nothing are to be merged.
//!
//! A merge writes the whole database again, compressed. One is due when the files have grown enough,
//! and after a purge, since they keep what it has wiped. One merge serves all the purges before it.
//!
//! Only the syncer merges, since it alone scrubs and makes copies.

use std::sync::Arc;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{
    AppendOnlyFiles, Database, DatabaseFiles, Durability, FileMerge, SharedDatabase, Sql, old_copy,
    traces,
};
use crate::{Error, Result};

const RECORD: &str = "merges";
const DAY_MS: u64 = 24 * 3_600_000;
/// A merge that has failed is not tried again for a millisecond for each so many of its bytes. That
/// is an hour for 360 MB, so that a full disk is not filled anew at every sync.
const BYTES_FOR_A_MS_OF_PAUSE: u64 = 100;
/// The label of a merge that started while a database that should be gone was still there.
const COVERS_NO_PURGE: u64 = u64::MAX;
/// What a load leaves free beside the room for a merge: for its next step, and for the app's commits.
const SPARE_BYTES: u64 = 2 << 20;

/// Why a merge should be made, the least urgent first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum MergeReason {
    Due,
    Overdue,
    Purge,
}

#[derive(Default, Serialize, Deserialize)]
struct MergeRecord {
    /// How many times all tables have been scrubbed. A merge has this as its label, and ends the
    /// purges if it is still the same when it finishes.
    scrubs: u64,
    /// No longer used. Earlier versions rationed the merges for purges by these.
    ration: (u64, u64),
    paused_until_ms: u64,
}

/// No wait is set to more than a day, so a longer one means that the clock has been put back.
fn wait_until(at_ms: u64, now_ms: u64) -> u64 {
    Some(at_ms.saturating_sub(now_ms))
        .filter(|wait| *wait <= DAY_MS)
        .unwrap_or(0)
}

pub(super) fn count_scrub(connection: &Connection) -> Result<()> {
    edit_merge_record(connection, |record| record.scrubs += 1)
}

fn merge_record(connection: &Connection) -> Result<MergeRecord> {
    Ok(connection.get(RECORD)?.unwrap_or_default())
}

fn edit_merge_record(connection: &Connection, edit: impl FnOnce(&mut MergeRecord)) -> Result<()> {
    let mut record = merge_record(connection)?;
    edit(&mut record);
    connection.put(RECORD, &record)
}

fn append_only(files: &dyn DatabaseFiles) -> &dyn AppendOnlyFiles {
    files.append_only().expect("the caller has checked")
}

pub(crate) fn merge_reason(shared: &SharedDatabase) -> Result<Option<MergeReason>> {
    let Some(files) = append_only_files(shared) else {
        return Ok(None);
    };
    let (need, now_ms) = (append_only(&*files).merge_need()?, unix_ms(shared));
    let read = |it: &mut Database| {
        Ok((
            merge_record(it.connection())?,
            traces::owes_only_old_versions(it.connection())?,
        ))
    };
    let (record, is_owed) = shared.lock().read(read)?;
    let is_for_purge = is_owed && has_no_unwanted_database(shared, &*files)?;
    Ok(if wait_until(record.paused_until_ms, now_ms) > 0 {
        None
    } else if is_for_purge {
        Some(MergeReason::Purge)
    } else if need.is_overdue {
        Some(MergeReason::Overdue)
    } else {
        need.is_due.then_some(MergeReason::Due)
    })
}

/// Takes a step of the merge, and first starts or resumes one if there is none. It leaves none
/// once that has finished or failed. A failure pauses merges, unless the caller `will_retry` and the disk has room.
pub(crate) fn advance_merge(
    shared: &SharedDatabase,
    merge: &mut Option<Box<dyn FileMerge>>,
    will_retry: bool,
) -> Result<()> {
    let Some(files) = append_only_files(shared) else {
        return Ok(());
    };
    let follow_failure = |error: Error| match will_retry && error.name() != "DiskFull" {
        true => error,
        false => pause_merges(shared, &*files, error),
    };
    let mut running = match merge.take() {
        Some(running) => running,
        None => start_merge(shared, &*files).map_err(follow_failure)?,
    };
    match running.advance() {
        Ok(false) => *merge = Some(running),
        // The connection leaves the old file here, with the lock held. The merge closes that file
        // afterwards, which takes a while.
        Ok(true) => note_merged(shared, running.label())?,
        Err(error) => {
            running.abandon();
            return Err(follow_failure(error));
        }
    }
    Ok(())
}

/// Fails as a full disk does once a merge of the database in use would barely fit. Only such a merge
/// can give back the room that a staging copy has taken.
pub(crate) fn require_room_to_merge(shared: &SharedDatabase) -> Result<()> {
    let Some(free) = append_only_files(shared).and_then(|it| append_only(&*it).free_bytes()) else {
        return Ok(());
    };
    let size = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
    let sizes = shared.lock().select(size, [], |row| row.get::<_, i64>(0))?;
    let bytes = sizes.into_iter().sum::<i64>().cast_unsigned();
    // Downloads do not compress, and parity comes on top.
    if free >= bytes + bytes / 8 + SPARE_BYTES {
        return Ok(());
    }
    Err(Error::Io {
        path: "a staging copy".into(),
        source: std::io::ErrorKind::StorageFull.into(),
    })
}

/// Merges in one go, if there is a reason to.
pub(crate) fn merge_now(shared: &SharedDatabase) -> Result<()> {
    let mut merge = None;
    if merge_reason(shared)?.is_some() {
        advance_merge(shared, &mut merge, false)?;
    }
    while merge.is_some() {
        advance_merge(shared, &mut merge, false)?;
    }
    Ok(())
}

/// A revoked device is about to stop syncing, so its purge cannot wait.
pub(super) fn merge_if_revoked(shared: &SharedDatabase) -> Result<()> {
    let is_owed = |it: &mut Database| {
        Ok(it.progress.revoked
            && it.is_append_only()
            && traces::owes_only_old_versions(it.connection())?)
    };
    let mut merge = None;
    while merge.is_some() || shared.lock().read(is_owed)? {
        advance_merge(shared, &mut merge, false)?;
    }
    Ok(())
}

/// Whether a merge would carry nothing over that a purge has yet to reach.
fn has_no_unwanted_database(shared: &SharedDatabase, files: &dyn DatabaseFiles) -> Result<bool> {
    let old = shared.lock().read(old_copy::following::number_if_wiped)?;
    Ok(files
        .numbers()?
        .iter()
        .filter(|it| Some(**it) != old)
        .count()
        == 1)
}

fn start_merge(shared: &SharedDatabase, files: &dyn DatabaseFiles) -> Result<Box<dyn FileMerge>> {
    let label = match has_no_unwanted_database(shared, files)? {
        true => {
            shared
                .lock()
                .read(|it| merge_record(it.connection()))?
                .scrubs
        }
        false => COVERS_NO_PURGE,
    };
    append_only(files).resume_or_start_merge(label)
}

fn note_merged(shared: &SharedDatabase, label: u64) -> Result<()> {
    shared.lock().write(Durability::Recomputable, |database| {
        if label == merge_record(database.connection())?.scrubs {
            traces::forget_old_versions_owed(database)?;
        }
        Ok(())
    })
}

/// Returns the merge's own error, since that is the one to report.
fn pause_merges(shared: &SharedDatabase, files: &dyn DatabaseFiles, error: Error) -> Error {
    let _ = append_only(files).merge_need().and_then(|need| {
        let until = unix_ms(shared) + DAY_MS.min(need.bytes / BYTES_FOR_A_MS_OF_PAUSE);
        shared.lock().write(Durability::Recomputable, |database| {
            edit_merge_record(database.connection(), |record| {
                record.paused_until_ms = until
            })
        })
    });
    error
}

fn append_only_files(shared: &SharedDatabase) -> Option<Arc<dyn DatabaseFiles>> {
    let database = shared.lock();
    database.files.clone().filter(|_| database.is_append_only())
}

fn unix_ms(shared: &SharedDatabase) -> u64 {
    shared.lock().entropy.unix_ms()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The record is what a first purge of a large folder used to leave.
    #[test]
    #[cfg(feature = "native")]
    fn a_large_folder_merges_at_once_for_a_second_purge_in_one_day() {
        let folder = tempfile::tempdir().unwrap();
        let store = crate::NewStore {
            relays: vec!["wss://relay.example".into()],
            schema: "CREATE TABLE note (id TEXT PRIMARY KEY)".into(),
            user: "Ada".into(),
            token: None,
        };
        let options = crate::Options {
            key: Some([7; 32].into()),
            ..Default::default()
        };
        let device =
            crate::Device::prepare_create(&folder.path().join("ada"), &store, options).unwrap();
        let shared = device.database();
        let used_up = (1_u64, 1_u64, unix_ms(shared) + DAY_MS, 0_u64);
        let purge = |database: &mut Database| {
            database.put(RECORD, &used_up)?;
            database.put(traces::OWED, &Vec::<String>::new())
        };
        shared.lock().write(Durability::Durable, purge).unwrap();
        assert_eq!(merge_reason(shared).unwrap(), Some(MergeReason::Purge));
    }

    #[test]
    fn a_clock_that_is_put_back_holds_up_no_merge() {
        assert_eq!(wait_until(101 * DAY_MS, 100 * DAY_MS), DAY_MS);
        assert_eq!(wait_until(101 * DAY_MS, 50 * DAY_MS), 0);
    }
}
