//! Erasing the files whose rows a purge or a migration's drop has taken.
//!
//! Either marks every file that it may concern as **cut off**. [`sweep`] then decides each: one that is still in view loses
//! the mark, and any other loses first its key and then its chunks. Sealed chunks are of no use without the key, so they can
//! wait until a relay has said that they are not the last copy.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience,
    file::{FileReference, NoChunk},
};

use super::{
    Slot,
    cache::{self, HAS_AUDIENCES},
    checks::OWES_CLAIMS,
    delete_from, drafts, is,
    mentions::IS_MENTIONED,
    naming_rows, note_news, slots,
    wants::{self, FetchFailure},
};
use crate::{
    Result,
    storage::{Database, Sql, traces},
};

/// Follows the purge of an audience, in its transaction.
pub(in crate::storage) fn note_purge(database: &mut Database, audience: Audience) -> Result<()> {
    if database.progress().revoked {
        give_up_duties(database)?;
    } else if audience == Audience::Store {
        return Ok(());
    }
    super::reclaims::forget(database, audience)?;
    let sql =
        "UPDATE circlestore__files SET cut_off = 'purge' WHERE cut_off IS NULL AND id IS NOT NULL";
    database.run(sql, [])?;
    decide(database).map(drop)
}

/// Follows a migration's drop of a table or a column. A file that no row has named yet is spared.
pub(in crate::storage) fn note_drop(database: &mut Database) -> Result<()> {
    let sql = format!(
        "UPDATE circlestore__files AS file SET cut_off = 'drop' WHERE state = 'cached' OR {HAS_AUDIENCES}"
    );
    database.run(&sql, [])?;
    decide(database).map(drop)
}

/// A revoked device can claim and upload nothing more, so it does not wait out the retention for a file that is saved.
fn give_up_duties(database: &Database) -> Result<()> {
    drafts::abandon_all(database)?;
    let sql = "UPDATE circlestore__files SET state = 'cached' WHERE state = 'kept' AND unsent = 0
               AND slot IN (SELECT slot FROM circlestore__file_audiences WHERE coalesce(claim, 'made') = 'made')";
    database.run(sql, [])?;
    database.run(
        "UPDATE circlestore__file_audiences SET claim = 'unanswered' WHERE claim = 'owed'",
        [],
    )?;
    // The audiences of a file that stays show that a row names it.
    let sql = "DELETE FROM circlestore__file_audiences WHERE slot IN (SELECT slot FROM circlestore__files WHERE state = 'cached')";
    database.run(sql, [])?;
    database.clear(&["_file_mentions"])
}

/// Decides the files that were left cut off, if any could go. Returns whether a key has gone, so that a scrub is owed.
pub(crate) fn sweep(database: &mut Database) -> Result<bool> {
    let waiting = slots(
        database,
        "cut_off IS NOT NULL AND state = 'cached' LIMIT 1",
        [],
    )?;
    Ok(!waiting.is_empty() && decide(database)?)
}

fn decide(database: &mut Database) -> Result<bool> {
    let in_view =
        "UPDATE circlestore__files AS file SET cut_off = NULL WHERE cut_off = 'purge' AND EXISTS (
        SELECT 1 FROM circlestore__file_audiences WHERE slot = file.slot
        AND (audience = 'store' OR audience IN (SELECT id FROM circlestore_circles)))";
    if !database.progress().revoked {
        database.run(in_view, [])?;
    }
    let unused = unused_keys(database)?;
    for &slot in &unused {
        // Whoever is waiting for a file of no known audience asks again, and a relay decides.
        match is(database, slot, HAS_AUDIENCES)? {
            true => wants::fail(database, slot, 0, FetchFailure::Relay(NoChunk::NotClaimed))?,
            false => delete_from(database, &["file_wants"], slot)?,
        }
        let sql =
            "UPDATE circlestore__files SET reference = NULL, is_pinned = FALSE WHERE slot = ?";
        database.run(sql, [slot])?;
    }
    let may_go = format!(
        "cut_off IS NOT NULL AND reference IS NULL AND NOT {}",
        cache::must_stay()
    );
    (slots(database, &may_go, [])?.into_iter())
        .try_for_each(|slot| cache::erase(database, slot))?;
    if !unused.is_empty() {
        note_news(database)?;
        traces::owe_scrubbing(database, Vec::new())?;
    }
    Ok(!unused.is_empty())
}

/// The files that are cut off, and whose keys the device has no more use for. It clears the mark of those that it finds
/// in a row.
fn unused_keys(database: &Database) -> Result<Vec<Slot>> {
    let sql = format!(
        "SELECT slot, reference, cut_off = 'drop', is_pinned, state <> 'cached' FROM circlestore__files AS file
         WHERE cut_off IS NOT NULL AND reference IS NOT NULL AND NOT {IS_MENTIONED} AND NOT {OWES_CLAIMS}"
    );
    let files: Vec<(Slot, String, bool, bool, bool)> =
        database.select(&sql, [], |row| row.try_into())?;
    let (mut unused, mut sought) = (Vec::new(), BTreeMap::new());
    for (slot, reference, is_after_drop, is_pinned, is_kept) in files {
        let file = reference.parse::<FileReference>()?.id();
        if !is_after_drop && is_kept && database.progress().user == Some(file.uploader) {
            // An author can still copy out what may be her file's last copy.
            continue;
        }
        // The audiences that the device knows of may be out of date. Only for a pin is that worth reading every row.
        if is_after_drop || is_pinned {
            sought.insert(file, slot);
        } else {
            unused.push(slot);
        }
    }
    if sought.is_empty() || are_rows_on_their_way(database)? {
        return Ok(unused);
    }
    naming_rows::for_each(database, None, |file, _| match sought.remove(&file.id()) {
        Some(slot) => (database.run(
            "UPDATE circlestore__files SET cut_off = NULL WHERE slot = ?",
            [slot],
        ))
        .map(drop),
        None => Ok(()),
    })?;
    unused.extend(sought.into_values());
    Ok(unused)
}

fn are_rows_on_their_way(database: &Database) -> Result<bool> {
    let sql =
        "SELECT 1 FROM circlestore_circles WHERE state = 'reloading' AND error IS NULL LIMIT 1";
    let progress = database.progress();
    let is_behind = progress.data.position < progress.roster.position && progress.missing.is_none();
    Ok(!progress.revoked && (is_behind || !database.select(sql, [], |_| Ok(()))?.is_empty()))
}
