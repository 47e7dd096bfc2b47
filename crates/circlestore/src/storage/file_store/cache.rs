//! Removing files from the device when the app asks and when the cache is full, and the rule for when a copy may go.

use super::{
    HELD_CHUNKS, Slot,
    checks::{HAS_OWN_CLAIMS, IS_UNSHARED, OWES_CLAIMS, SOON},
    delete_from, is, is_whole,
    mentions::{self, IS_MENTIONED},
};
use crate::{
    Result,
    storage::{Database, Sql},
};

/// How much the files may take that are neither pinned nor the device's own to keep.
pub(crate) const CACHE_BYTES: i64 = 256 << 20;

/// A condition on `file`, a row of `circlestore__files`.
pub(crate) const HAS_AUDIENCES: &str =
    "EXISTS (SELECT 1 FROM circlestore__file_audiences WHERE slot = file.slot)";

/// The condition that the device may not give up its copy of `file`. Evicting, trimming and purging all go by it.
///
/// A file leaves the states `pending` and `kept` only on a relay's word that it is claimed, whole and read back. After a
/// restore that word must be given anew. And a copy lets its device share a file that it can no longer fetch.
pub(super) fn must_stay() -> String {
    format!(
        "(state <> 'cached' OR {IS_MENTIONED} OR {OWES_CLAIMS}
          OR unsent IS NULL AND coalesce(check_at <= {SOON}, FALSE) AND {})",
        is_whole()
    )
}

/// Deletes a file's key, and hides its chunks until they are [freed](super::room::free_erased). Its claims stay.
pub(super) fn erase(database: &Database, slot: Slot) -> Result<()> {
    hide_chunks(database, slot)?;
    let sql = "UPDATE circlestore__files SET state = 'cached', reference = NULL, is_pinned = FALSE, cut_off = NULL WHERE slot = ?";
    database.run(sql, [slot])?;
    forget_if_unused(database, slot)
}

pub(super) fn hide_chunks(database: &Database, slot: Slot) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO circlestore__erased_files SELECT slot FROM circlestore__file_chunks WHERE slot = ? LIMIT 1";
    database.run(sql, [slot]).map(drop)
}

/// The condition that the device has, wants or has yet to share something of `file`, or has named it while relays lack it.
pub(crate) fn is_in_use() -> String {
    format!(
        "(state <> 'cached' OR is_pinned OR {IS_MENTIONED} OR {OWES_CLAIMS} OR {IS_UNSHARED}
          OR coalesce(unsent, 0) > 0 AND {HAS_OWN_CLAIMS}
          OR EXISTS (SELECT 1 FROM {HELD_CHUNKS} WHERE slot = file.slot)
          OR EXISTS (SELECT 1 FROM circlestore__file_wants WHERE slot = file.slot))"
    )
}

/// Forgets a file that is not in use, unless it has claims to check. Its reference stays as long as those, because a
/// restore may lose a claim, and the file may then have to be listed as unshared.
pub(super) fn forget_if_unused(database: &Database, slot: Slot) -> Result<()> {
    let sql = format!(
        "UPDATE circlestore__files AS file SET reference = NULL WHERE slot = ?1 AND NOT {}
         AND (reference IS NULL OR NOT {HAS_OWN_CLAIMS}) RETURNING check_at IS NULL",
        is_in_use()
    );
    if database.select(&sql, [slot], |row| row.get::<_, bool>(0))? == [true] {
        delete_from(database, &["files", "file_audiences"], slot)?;
    }
    Ok(())
}

/// Erases a file, unless this device must keep it. Returns whether it is gone.
pub(crate) fn evict(database: &Database, slot: Slot) -> Result<bool> {
    if is(database, slot, &must_stay())? {
        return Ok(false);
    }
    delete_from(database, &["file_wants"], slot)?;
    erase(database, slot).map(|()| true)
}

/// The same, but a file that was stored here and that no write names goes too, although it may be the only copy.
pub(crate) fn discard(database: &Database, slot: Slot) -> Result<bool> {
    if mentions::is_unnamed_before(database, slot, i64::MAX)? {
        let sql = "UPDATE circlestore__files SET state = 'cached', check_at = NULL WHERE slot = ?";
        database.run(sql, [slot])?;
    }
    evict(database, slot)
}

/// Evicts the files that have gone unused for longest, until the rest fit. It spares those that are being read, and
/// `latest`, so that a file which is larger than the cache can be read in parts.
pub(crate) fn trim(database: &Database, most_bytes: i64, latest: Option<Slot>) -> Result<()> {
    let sql = format!("SELECT slot, (SELECT coalesce(sum(length(bytes)), 0) FROM {HELD_CHUNKS} WHERE slot = file.slot),
                 slot IS ? OR slot IN (SELECT slot FROM circlestore__file_wants)
               FROM circlestore__files AS file WHERE state = 'cached' AND NOT is_pinned ORDER BY used_at");
    let files: Vec<(Slot, i64, bool)> = database.select(&sql, [latest], |row| row.try_into())?;
    let mut excess = files.iter().map(|(_, bytes, _)| bytes).sum::<i64>() - most_bytes;
    for (slot, bytes, is_spared) in files {
        if excess > 0 && bytes > 0 && !is_spared && evict(database, slot)? {
            excess -= bytes;
        }
    }
    Ok(())
}

/// Relays need nothing more of this device for the file, so it is now like any other in the cache.
pub(super) fn release(database: &Database, slot: Slot, check_at: Option<i64>) -> Result<()> {
    let sql = "UPDATE circlestore__files SET state = 'cached', check_at = ?, newness = NULL WHERE slot = ?";
    database.run(sql, (check_at, slot))?;
    let sql = "UPDATE circlestore__file_audiences SET claim = NULL WHERE slot = ?";
    database.run(sql, [slot])?;
    forget_if_unused(database, slot)
}
