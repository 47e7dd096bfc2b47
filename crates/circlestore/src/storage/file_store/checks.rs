//! Which files the syncer must ask a relay about, and what follows from the answer.
//!
//! A **check** sends a file's claims, and learns which of its chunks the relay has. That one step claims a file, resumes
//! its upload, finds it saved, and finds that a relay has lost it. A device goes on checking each file that it has stored
//! or claimed until a relay has had all of it for the store's retention. Once a day, and after a restore, it checks the
//! others that it has too, since it may have the last copy. Times here are by the relay's clock.

use circlestore_protocol::{
    Audience, Hash,
    codec::decode,
    file::{CheckedFile, Claims, FileId, FileReference, NAMED_AUDIENCES, short_hash},
};
use circlestore_rows::{Draft, RowChange, Value};

use super::{Slot, cache, chunk, find_or_add, hashes, note_news, slots};
use crate::{
    Result,
    storage::{Database, Sql, parsed},
};

/// The `check_at` of a file with a claim that no relay has heard. It goes out ahead of the write that made it.
pub(crate) const BEFORE_WRITES: i64 = 0;
/// That of a file which a relay lacks, or may lack.
pub(crate) const SOON: i64 = 1;
const CHECK_EVERY_MS: i64 = 24 * 3_600_000;
/// The name of the time at which [`make_cache_due`] last ran.
const CACHE_CHECKED_AT: &str = "cached files checked at";

/// Conditions on `file`, a row of `circlestore__files`.
pub(super) const HAS_OWN_CLAIMS: &str = "EXISTS (SELECT 1 FROM circlestore__file_audiences WHERE slot = file.slot AND claim IS NOT NULL)";
pub(crate) const OWES_CLAIMS: &str =
    "EXISTS (SELECT 1 FROM circlestore__file_audiences WHERE slot = file.slot AND claim = 'owed')";
pub(crate) const IS_UNSHARED: &str = "(reference IS NOT NULL
    AND EXISTS (SELECT 1 FROM circlestore__file_audiences WHERE slot = file.slot AND claim = 'ignored'))";

/// A check that is due.
pub(crate) struct Check {
    pub slot: Slot,
    pub file: FileId,
    pub claims: Vec<Audience>,
}

/// What a check has shown.
pub(crate) enum Finding {
    /// The relay had all that this device could give it.
    InOrder,
    /// It has had all of that for the retention, so the file is now part of the cache.
    Released,
    /// It lacked a claim.
    LackedClaims,
    /// It has begun to ignore a claim, so the readers of a row that was written here cannot fetch the file.
    Unshared,
    /// It lacks these chunks, by number and hash.
    LacksChunks(Vec<(u32, Hash)>),
    /// A chunk of a pending file is on no relay, and no longer here.
    Damaged,
}

/// Claims the files that a write names, each for the audience of the part that does.
pub(in crate::storage) fn claim_in_write(database: &Database, draft: &Draft) -> Result<()> {
    for (audience, part) in &draft.parts {
        let claim = |value: &Value| match value.as_text() {
            Some(text) => claim_in_text(database, text, *audience),
            None => Ok(()),
        };
        for change in &part.changes {
            match change {
                RowChange::Insert { values, .. } => values.iter().try_for_each(claim)?,
                RowChange::Update { values, .. } => {
                    values.iter().try_for_each(|it| claim(&it.1))?
                }
                RowChange::Delete { .. } => {}
            }
        }
    }
    Ok(())
}

pub(crate) fn claim_in_text(database: &Database, text: &str, audience: Audience) -> Result<()> {
    // Every text of every write comes here, and this search is the faster one.
    if !text.contains(FileReference::PREFIX) {
        return Ok(());
    }
    for file in FileReference::all_in(text) {
        let slot = find_or_add(database, file.id())?;
        let owe = "INSERT INTO circlestore__file_audiences VALUES (?, ?, 'owed')
                   ON CONFLICT DO UPDATE SET claim = 'owed' WHERE claim IS NULL OR claim = 'ignored'";
        if database.run(owe, (slot, audience.to_string()))? > 0 {
            let sql = "UPDATE circlestore__files SET check_at = ?, kept_until = NULL, reference = coalesce(reference, ?) WHERE slot = ?";
            database.run(sql, (BEFORE_WRITES, file.to_string(), slot))?;
            note_news(database)?;
        }
    }
    Ok(())
}

/// The files whose checks are due by then, the most urgent first.
pub(crate) fn due(database: &Database, by: i64, most: usize) -> Result<Vec<Slot>> {
    let is_due = "check_at <= ? ORDER BY check_at LIMIT ?";
    slots(database, is_due, [by, most as i64])
}

pub(super) fn are_urgent(database: &Database) -> Result<bool> {
    Ok(!due(database, SOON, 1)?.is_empty())
}

/// The files of which this device has most lately given relays something. A relay that has gone back to a backup has
/// lost these, if it has lost any.
pub(crate) fn newest(database: &Database, most: usize) -> Result<Vec<Slot>> {
    let is_newest = "check_at > ? AND newness IS NOT NULL ORDER BY newness DESC LIMIT ?";
    slots(database, is_newest, [SOON, most as i64])
}

/// The relay may have lost any file. Until one is checked, its copy here counts as the last.
pub(crate) fn make_all_due(database: &Database) -> Result<()> {
    let sql = format!(
        "UPDATE circlestore__files AS file SET check_at = ?1
         WHERE check_at > ?1 OR check_at IS NULL AND (state = 'kept' OR {})",
        cache::HAS_AUDIENCES
    );
    database.run(&sql, [SOON]).map(drop)
}

/// Whether a day has passed since [`make_cache_due`], or the retention if that is shorter.
pub(crate) fn is_cache_due(database: &Database, now: i64) -> Result<bool> {
    let every_ms = database.rows().retention_ms()?.min(CHECK_EVERY_MS);
    let last: Option<i64> = database.get(CACHE_CHECKED_AT)?;
    Ok(last.is_none_or(|last| (now - last).abs() >= every_ms))
}

/// Asks for one check of each cached file. A relay may have found it damaged since the last.
pub(crate) fn make_cache_due(database: &Database, now: i64) -> Result<()> {
    let sql = format!(
        "UPDATE circlestore__files AS file SET check_at = ? WHERE check_at IS NULL AND state = 'cached' AND {}",
        cache::HAS_AUDIENCES
    );
    database.run(&sql, [now.max(SOON)])?;
    database.put(CACHE_CHECKED_AT, &now)
}

pub(crate) fn prepare(database: &Database, slot: Slot) -> Result<Check> {
    let sql = "SELECT id FROM circlestore__files WHERE slot = ?";
    let id: Vec<u8> = (database.connection()).query_one(sql, [slot], |row| row.get(0))?;
    let sql = "SELECT audience FROM circlestore__file_audiences WHERE slot = ?
               ORDER BY claim IS NOT 'owed', claim IS NOT 'ignored', claim IS NULL LIMIT ?";
    let claims = database.select(sql, [slot, NAMED_AUDIENCES as i64], |row| parsed(row, 0))?;
    let file = decode(&id)?;
    Ok(Check { slot, file, claims })
}

/// Takes in a relay's answer, and says when the file is to be checked next.
pub(crate) fn conclude(
    database: &mut Database,
    check: &Check,
    answer: &CheckedFile,
    now: i64,
) -> Result<Finding> {
    let sql = "SELECT state, kept_until FROM circlestore__files WHERE slot = ?";
    let mut rows = database.select(sql, [check.slot], |row| row.try_into())?;
    let Some((state, kept_until)): Option<(String, Option<i64>)> = rows.pop() else {
        return Ok(Finding::InOrder);
    };
    let (slot, was_pending) = (check.slot, state == "pending");
    let was_unshared = is_unshared(database, slot)?;
    let owes_claims = note_claims(database, check, answer.claims)?;
    let is_own = database.progress().user == Some(check.file.uploader);
    let next = |at: i64| if owes_claims { BEFORE_WRITES } else { at };

    match compare_chunks(database, check, answer)? {
        Finding::LacksChunks(chunks) => {
            let sql = "UPDATE circlestore__files SET state = 'pending', unsent = ?, check_at = ? WHERE slot = ?";
            database.run(sql, [chunks.len() as i64, next(SOON), slot])?;
            return Ok(Finding::LacksChunks(chunks));
        }
        Finding::Damaged if was_pending && is_own => {
            let sql = "UPDATE circlestore__files SET check_at = ? WHERE slot = ?";
            database.run(sql, [next(now + CHECK_EVERY_MS), slot])?;
            return Ok(Finding::Damaged);
        }
        _ => {}
    }

    let is_news = was_pending || answer.claims == Claims::Added;
    let kept_until = kept_until.filter(|_| !is_news);
    let is_unshared = is_unshared(database, slot)?;
    let is_kept = is_own && state != "cached";
    let is_only_read = !is_kept && !is(database, slot, HAS_OWN_CLAIMS)?;
    if is_only_read || (kept_until.is_some_and(|it| it <= now) && !owes_claims && !is_unshared) {
        return cache::release(database, slot).map(|()| Finding::Released);
    }
    let kept_until = kept_until.unwrap_or(now + database.rows().retention_ms()?.max(1));
    let check_at = match answer.claims {
        // After a restore, the claim through which this device can fetch the file may not be back yet.
        Claims::Ignored if now < kept_until => now + 1,
        Claims::Ignored => now + CHECK_EVERY_MS,
        Claims::Known | Claims::Added => kept_until.min(now + CHECK_EVERY_MS),
    };
    // A relay deletes a file that nobody claims. It goes up again once a write names it, and not before.
    let check_at = Some(next(check_at)).filter(|_| owes_claims || !check.claims.is_empty());
    database.run(
        "UPDATE circlestore__files SET state = iif(?6, 'kept', 'cached'), check_at = ?2, kept_until = ?3,
           newness = CASE WHEN ?4 THEN NULL WHEN NOT ?5 THEN newness
             ELSE (SELECT coalesce(max(newness), 0) + 1 FROM circlestore__files WHERE check_at IS NOT NULL) END
         WHERE slot = ?1",
        (slot, check_at, kept_until, answer.claims == Claims::Ignored, is_news, is_kept),
    )?;
    cache::tidy(database, slot)?;
    Ok(match answer.claims {
        Claims::Known => Finding::InOrder,
        Claims::Ignored if is_unshared && !was_unshared => Finding::Unshared,
        Claims::Added | Claims::Ignored => Finding::LackedClaims,
    })
}

/// Notes what has come of the device's own claims, and returns whether others are still owed.
fn note_claims(database: &Database, check: &Check, claims: Claims) -> Result<bool> {
    let claim = match claims {
        Claims::Known | Claims::Added => "made",
        Claims::Ignored => "ignored",
    };
    for audience in &check.claims {
        let sql = "UPDATE circlestore__file_audiences SET claim = ?1 WHERE slot = ?2 AND audience = ?3 AND claim <> ?1";
        database.run(sql, (claim, check.slot, audience.to_string()))?;
    }
    is(database, check.slot, OWES_CLAIMS)
}

fn is_unshared(database: &Database, slot: Slot) -> Result<bool> {
    is(database, slot, IS_UNSHARED)
}

fn is(database: &Database, slot: Slot, condition: &str) -> Result<bool> {
    Ok(!slots(database, &format!("slot = ? AND {condition}"), [slot])?.is_empty())
}

/// It is `Damaged` if neither the relay nor the device has the whole file. A relay that ignores the claims lists no
/// chunks. A device that has them all then sends them all, which lets it claim the file.
fn compare_chunks(database: &Database, check: &Check, answer: &CheckedFile) -> Result<Finding> {
    let index = chunk(database, check.slot, 0)?;
    let all = index.map(|it| it.len() / size_of::<Hash>() + 1);
    let mut chunks = hashes(database, check.slot)?;
    if all != Some(chunks.len()) && all != Some(answer.chunks.len()) {
        return Ok(Finding::Damaged);
    }
    let there = std::collections::BTreeSet::from_iter(&answer.chunks);
    chunks.retain(|(_, hash)| !there.contains(&short_hash(*hash)));
    Ok(match chunks.is_empty() {
        true => Finding::InOrder,
        false => Finding::LacksChunks(chunks),
    })
}

/// Notes how many chunks an upload still has to go, for the app to show.
pub(crate) fn note_unsent(database: &Database, slot: Slot, chunks: usize) -> Result<()> {
    let sql = "UPDATE circlestore__files SET unsent = ? WHERE slot = ?";
    database.run(sql, [chunks as i64, slot]).map(drop)
}
