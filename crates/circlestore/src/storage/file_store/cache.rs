//! Removing files from the device: when the app asks, when the cache is full, and when access ends.

use circlestore_protocol::{Audience, file::NoChunk};

use super::{
    Slot,
    checks::{HAS_OWN_CLAIMS, IS_UNSHARED, OWES_CLAIMS, SOON},
    delete_from, news, slots,
    wants::{self, FetchFailure},
};
use crate::{
    Result,
    storage::{Database, Sql, traces},
};

/// How much the files may take that are neither pinned nor the device's own to keep.
pub(crate) const CACHE_BYTES: i64 = 256 << 20;
/// A fetch that was asked for so long ago was left by a process that has ended.
const ABANDONED_AFTER_MS: i64 = 24 * 3_600_000;

/// Conditions on `file`, a row of `circlestore__files`.
pub(super) const HAS_AUDIENCES: &str =
    "EXISTS (SELECT 1 FROM circlestore__file_audiences WHERE slot = file.slot)";
const IS_OUT_OF_VIEW_BUT_FOR: &str =
    "NOT EXISTS (SELECT 1 FROM circlestore__file_audiences WHERE slot = file.slot
     AND audience <> ?1 AND (audience = 'store' OR audience IN (SELECT id FROM circlestore_circles)))";

/// Deletes a file's chunks and its key. What the device must still claim stays.
pub(crate) fn erase(database: &Database, slot: Slot) -> Result<()> {
    delete_from(database, &["file_chunks"], slot)?;
    let sql = "UPDATE circlestore__files SET state = 'cached', reference = NULL, is_pinned = FALSE WHERE slot = ?";
    database.run(sql, [slot])?;
    forget_if_unused(database, slot)
}

/// The condition that the device has, wants or has yet to share something of `file`.
pub(crate) fn is_in_use() -> String {
    format!(
        "(state <> 'cached' OR is_pinned OR {OWES_CLAIMS} OR {IS_UNSHARED}
          OR EXISTS (SELECT 1 FROM circlestore__file_chunks WHERE slot = file.slot)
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
    let must_stay =
        format!("slot = ? AND (state = 'pending' OR state = 'kept' AND {HAS_AUDIENCES})");
    if !slots(database, &must_stay, [slot])?.is_empty() {
        return Ok(false);
    }
    delete_from(database, &["file_wants"], slot)?;
    erase(database, slot).map(|()| true)
}

/// Evicts the files that have gone unused for longest, until the rest fit. It spares those that are being read or
/// shared, and `latest`, so that a file which is larger than the cache can be read in parts.
pub(crate) fn trim(database: &Database, most_bytes: i64, latest: Option<Slot>) -> Result<()> {
    let abandoned_before = database.unix_ms() as i64 - ABANDONED_AFTER_MS;
    let sql = format!("SELECT slot, (SELECT coalesce(sum(length(bytes)), 0) FROM circlestore__file_chunks WHERE slot = file.slot),
                 slot IS ? OR {OWES_CLAIMS} OR used_at > ? AND slot IN (SELECT slot FROM circlestore__file_wants)
               FROM circlestore__files AS file WHERE state = 'cached' AND NOT is_pinned ORDER BY used_at");
    let files: Vec<(Slot, i64, bool)> =
        database.select(&sql, (latest, abandoned_before), |row| row.try_into())?;
    let mut excess = files.iter().map(|(_, bytes, _)| bytes).sum::<i64>() - most_bytes;
    for (slot, bytes, is_spared) in files {
        if excess > 0 && bytes > 0 && !is_spared && evict(database, slot)? {
            excess -= bytes;
        }
    }
    Ok(())
}

/// Relays need nothing more of this device for the file, so it is now like any other in the cache.
pub(super) fn release(database: &mut Database, slot: Slot) -> Result<()> {
    let sql = "UPDATE circlestore__files SET state = 'cached', check_at = NULL, newness = NULL WHERE slot = ?";
    database.run(sql, [slot])?;
    let sql = "UPDATE circlestore__file_audiences SET claim = NULL WHERE slot = ?";
    database.run(sql, [slot])?;
    tidy(database, slot)
}

/// Erases what the device had of a file only because a relay needed it.
pub(super) fn tidy(database: &mut Database, slot: Slot) -> Result<()> {
    let has_outlived_a_purge = format!(
        "{IS_OUT_OF_VIEW_BUT_FOR} AND slot = ?2 AND state = 'cached' AND reference IS NOT NULL"
    );
    if !slots(database, &has_outlived_a_purge, ("", slot))?.is_empty() {
        erase(database, slot)?;
        traces::owe_scrubbing(database, Vec::new())?;
    }
    forget_if_unused(database, slot)
}

/// Erases the files that the device could read only through this audience. Its own stay while it must keep them. A
/// revoked device can upload nothing again, so it keeps only those that other members may be unable to fetch.
pub(in crate::storage) fn purge(database: &Database, audience: Audience) -> Result<()> {
    if news(database)?.is_none() {
        return Ok(());
    }
    let purged = match audience {
        Audience::Store if !database.progress().revoked => Vec::new(),
        Audience::Store => {
            let is_elsewhere = "state = 'cached' OR state = 'kept' AND check_at > ?
                AND EXISTS (SELECT 1 FROM circlestore__file_audiences WHERE slot = file.slot AND claim = 'made')";
            slots(database, is_elsewhere, [SOON])?
        }
        Audience::Circle(circle) => {
            let was_only_there =
                format!("state = 'cached' AND {HAS_AUDIENCES} AND {IS_OUT_OF_VIEW_BUT_FOR}");
            slots(database, &was_only_there, [circle.to_string()])?
        }
    };
    purged.into_iter().try_for_each(|slot| {
        wants::fail(database, slot, 0, FetchFailure::Relay(NoChunk::NotClaimed))?;
        erase(database, slot)
    })
}
