//! Making sure that what the device reads of an archive comes from a relay, although it has stored that file itself.

use circlestore_protocol::file::FileId;

use super::{
    checks::{IS_UNSHARED, OWES_CLAIMS, SOON},
    delete_from, find, is, is_whole,
    mentions::IS_MENTIONED,
};
use crate::{Result, storage::Database};

/// Whether the device has yet to give a relay some of the file, or a claim on it.
pub(crate) fn is_on_its_way(database: &Database, file: FileId) -> Result<bool> {
    // After a restore from a backup, the copy here may be the last until a check says otherwise.
    let is_in_doubt = format!("coalesce(check_at <= {SOON}, FALSE) AND {}", is_whole());
    let condition =
        format!("state = 'pending' OR {OWES_CLAIMS} OR {IS_MENTIONED} OR {is_in_doubt}");
    find(database, file)?.map_or(Ok(false), |slot| is(database, slot, &condition))
}

/// One sealed chunk of the file, if the device has all of them.
pub(crate) fn held_chunk(
    database: &Database,
    file: FileId,
    number: u32,
) -> Result<Option<Vec<u8>>> {
    match find(database, file)? {
        Some(slot) if is(database, slot, &is_whole())? => super::chunk(database, slot, number),
        _ => Ok(None),
    }
}

/// Deletes the device's copy, and keeps its duties: once fetched again, the copy stays as long as this one would have.
/// The file's rows must still be in their tables. Returns false if a relay has ignored the device's claim.
pub(crate) fn drop_copy(database: &Database, file: FileId) -> Result<bool> {
    let Some(slot) = find(database, file)? else {
        return Ok(true);
    };
    delete_from(database, &["file_chunks"], slot)?;
    Ok(!is(database, slot, IS_UNSHARED)?)
}
