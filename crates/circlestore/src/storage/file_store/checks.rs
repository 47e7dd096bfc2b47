//! Which files the syncer must ask a relay about, and what follows from the answer.
//!
//! A **check** sends a file's claims, and learns which of its chunks the relay has. That one step claims a file, resumes
//! its upload, finds it saved, and finds that a relay has lost it. A device goes on checking each file that it has stored
//! or claimed until a relay has had all of it for the store's retention. Once a day, and after a restore, it checks the
//! others that it has too, since it may have the last copy. Checks are due by the relay's clock. `kept_until` is by the
//! [age clock](age_clock), so that no one wrong date makes the device give a file up.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Hash,
    codec::decode,
    file::{
        CheckPurpose, CheckedFile, Claims, FileCheck, FileReference, NAMED_AUDIENCES, chunks_of,
        hashes_in, short_hash,
    },
    message::Refusal,
};

use super::{Slot, cache, chunk, hashes, is, is_whole, note_news, slots};
use crate::{
    Result,
    storage::{Database, Sql, age_clock, parsed},
};

/// The `check_at` of a file with a claim that no relay has answered.
pub(crate) const UNHEARD_CLAIM: i64 = 0;
/// That of a file which a relay lacks, or may lack.
pub(crate) const SOON: i64 = 1;
/// That of a file of which the device only wants to know whether it is saved.
pub(crate) const WHEN_CONNECTED: i64 = 2;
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
#[derive(PartialEq)]
pub(crate) struct Check {
    pub slot: Slot,
    pub request: FileCheck,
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

/// Has the next check claim a file for an audience, unless this device has done so.
pub(super) fn owe_claim(database: &Database, slot: Slot, audience: Audience) -> Result<()> {
    let owe = "INSERT INTO circlestore__file_audiences VALUES (?, ?, 'owed')
               ON CONFLICT DO UPDATE SET claim = 'owed' WHERE claim IS NOT 'made'";
    if database.run(owe, (slot, audience.to_string()))? == 0 {
        return Ok(());
    }
    let sql = "UPDATE circlestore__files SET check_at = ?, kept_until = NULL WHERE slot = ?";
    database.run(sql, [UNHEARD_CLAIM, slot])?;
    note_news(database)
}

/// Asks for one check of a file, unless a relay has said that it has all of it.
pub(super) fn ask_unless_saved(database: &Database, slot: Slot) -> Result<()> {
    let sql = "UPDATE circlestore__files SET check_at = ?1 WHERE slot = ?2 AND coalesce(check_at > ?1, TRUE) AND unsent IS NOT 0";
    match database.run(sql, [WHEN_CONNECTED, slot])? {
        0 => Ok(()),
        _ => note_news(database),
    }
}

/// The device's circles have changed, so a claim that was ignored may now be taken.
pub(crate) fn try_unshared_again(database: &Database) -> Result<()> {
    let sql = format!(
        "UPDATE circlestore__files AS file SET check_at = ?1 WHERE check_at > ?1 AND {IS_UNSHARED}"
    );
    match database.run(&sql, [WHEN_CONNECTED])? {
        0 => Ok(()),
        _ => note_news(database),
    }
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

/// Whether a day has passed since [`make_cache_due`], or the retention if that is shorter.
pub(crate) fn is_cache_due(database: &Database, now: i64) -> Result<bool> {
    let every_ms = database.rows().retention_ms()?.min(CHECK_EVERY_MS);
    let last: Option<i64> = database.get(CACHE_CHECKED_AT)?;
    Ok(last.is_none_or(|last| (now - last).abs() >= every_ms))
}

/// Asks for one check of each cached file. A relay may have found it damaged since the last. It also brings back any
/// check that was planned while a relay's date was ahead.
pub(crate) fn make_cache_due(database: &Database, now: i64) -> Result<()> {
    let sql = format!(
        "UPDATE circlestore__files AS file SET check_at = ?1
         WHERE check_at > ?1 + {CHECK_EVERY_MS} OR check_at IS NULL AND state = 'cached' AND {}",
        cache::HAS_AUDIENCES
    );
    database.run(&sql, [now.max(SOON)])?;
    database.put(CACHE_CHECKED_AT, &now)
}

pub(crate) fn prepare(database: &Database, slot: Slot) -> Result<Check> {
    let sql = "SELECT id FROM circlestore__files WHERE slot = ?";
    let id: Vec<u8> = (database.connection()).query_one(sql, [slot], |row| row.get(0))?;
    // A new claim does not wait for the relay to read the file.
    let has_a_copy = format!(
        "check_at > {UNHEARD_CLAIM} AND (state = 'kept' OR {})",
        is_whole()
    );
    let purpose = if is(database, slot, &has_a_copy)? {
        CheckPurpose::ReadBack
    } else {
        CheckPurpose::List
    };
    let sql = "SELECT audience FROM circlestore__file_audiences WHERE slot = ?
               ORDER BY claim IS NOT 'owed', claim IS NOT 'ignored', claim IS NULL LIMIT ?";
    let wanted = [slot, NAMED_AUDIENCES as i64];
    let (file, claims) = (
        decode(&id)?,
        database.select(sql, wanted, |row| parsed(row, 0))?,
    );
    Ok(Check {
        slot,
        request: FileCheck {
            file,
            claims,
            purpose,
        },
    })
}

/// Takes in a relay's answer, and says when the file is to be checked next.
pub(crate) fn conclude(
    database: &Database,
    check: &Check,
    answer: &CheckedFile,
    now: i64,
) -> Result<Finding> {
    if let CheckPurpose::Reclaim(_) = check.request.purpose {
        return super::reclaims::conclude(database, check, answer, now).map(|()| Finding::InOrder);
    }
    let sql = "SELECT state, kept_until, is_pinned FROM circlestore__files WHERE slot = ?";
    let mut rows = database.select(sql, [check.slot], |row| row.try_into())?;
    let Some((state, kept_until, is_pinned)): Option<(String, Option<i64>, bool)> = rows.pop()
    else {
        return Ok(Finding::InOrder);
    };
    let (age, retention_ms) = (
        age_clock::now(database)?,
        database.rows().retention_ms()?.max(1),
    );
    // Format 7 noted a time of day.
    let kept_until = kept_until.map(|it| it.min(age + retention_ms));
    let (slot, was_pending) = (check.slot, state == "pending");
    let (was_unshared, owed_claims) = (
        is(database, slot, IS_UNSHARED)?,
        is(database, slot, OWES_CLAIMS)?,
    );
    note_claims(database, check, answer)?;
    let owes_claims = is(database, slot, OWES_CLAIMS)?;
    let next = |at: i64| if owes_claims { UNHEARD_CLAIM } else { at };
    let unsent = count_unsent(database, check, answer)?;
    database.run(
        "UPDATE circlestore__files SET unsent = ? WHERE slot = ?",
        (unsent, slot),
    )?;

    let is_kept =
        state != "cached" && database.progress().user == Some(check.request.file.uploader);
    let (is_saved, is_ignored) = (unsent == Some(0), answer.claims == Claims::Ignored);
    // A relay deletes a file that nobody claims. It goes up again once a write names it, and not before.
    let has_lapsed =
        state == "kept" && !answer.is_claimed && kept_until.is_some_and(|it| it <= age);
    if !is_saved && !has_lapsed {
        let chunks = chunks_to_send(database, slot, answer)?;
        if !chunks.is_empty() {
            let sql =
                "UPDATE circlestore__files SET state = 'pending', check_at = ? WHERE slot = ?";
            database.run(sql, [next(SOON), slot])?;
            return Ok(Finding::LacksChunks(chunks));
        } else if was_pending && is_kept {
            let sql = "UPDATE circlestore__files SET check_at = ? WHERE slot = ?";
            database.run(sql, [next(now + CHECK_EVERY_MS), slot])?;
            return Ok(Finding::Damaged);
        }
    }

    let is_news = was_pending || answer.claims == Claims::Added || (owed_claims && !is_ignored);
    let kept_until = kept_until.filter(|_| !is_news);
    let is_unshared = is(database, slot, IS_UNSHARED)?;
    let is_only_read = !is_kept && !is(database, slot, HAS_OWN_CLAIMS)?;
    let is_safe = is_saved
        && answer.is_claimed
        && (!is_kept || check.request.purpose == CheckPurpose::ReadBack);
    if is_only_read || (is_safe && kept_until.is_some_and(|it| it <= age) && !owes_claims) {
        let again = (is_pinned && !is_saved).then_some(now + 1);
        cache::release(database, slot, again)?;
        return Ok(if state == "cached" {
            Finding::InOrder
        } else {
            Finding::Released
        });
    }
    let kept_until = kept_until.unwrap_or(age + retention_ms);
    let check_at = match age < kept_until {
        // Its author may be uploading it. After a restore, the claim through which this device can fetch it may not be back.
        true if !is_saved => now + 1,
        true => now + (kept_until - age).min(CHECK_EVERY_MS),
        false => now + retention_ms.min(CHECK_EVERY_MS),
    };
    database.run(
        "UPDATE circlestore__files SET state = iif(?6, 'kept', 'cached'), check_at = ?2, kept_until = ?3,
           newness = CASE WHEN ?4 THEN NULL WHEN NOT ?5 THEN newness
             ELSE (SELECT coalesce(max(newness), 0) + 1 FROM circlestore__files WHERE check_at IS NOT NULL) END
         WHERE slot = ?1",
        (slot, next(check_at), kept_until, is_ignored || has_lapsed, is_news, is_kept),
    )?;
    cache::forget_if_unused(database, slot)?;
    Ok(match answer.claims {
        Claims::Known => Finding::InOrder,
        Claims::Ignored if (owed_claims && !owes_claims) || (is_unshared && !was_unshared) => {
            Finding::Unshared
        }
        Claims::Added | Claims::Ignored => Finding::LackedClaims,
    })
}

/// Notes what has come of the device's own claims, and which of its audiences have the file.
fn note_claims(database: &Database, check: &Check, answer: &CheckedFile) -> Result<()> {
    let claim = match answer.claims {
        Claims::Known | Claims::Added => "made",
        Claims::Ignored => "ignored",
    };
    for audience in &check.request.claims {
        let sql = "UPDATE circlestore__file_audiences SET claim = ?1
                   WHERE slot = ?2 AND audience = ?3 AND claim <> ?1";
        database.run(sql, (claim, check.slot, audience.to_string()))?;
    }
    note_audiences(database, check.slot, &answer.audiences)
}

/// Notes that a relay serves a file through these audiences.
pub(super) fn note_audiences(
    database: &Database,
    slot: Slot,
    audiences: &[Audience],
) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO circlestore__file_audiences VALUES (?, ?, NULL)";
    (audiences.iter()).try_for_each(|it| database.run(sql, (slot, it.to_string())).map(drop))
}

/// How many of the file's chunks the relay lacks, if its answer tells.
fn count_unsent(database: &Database, check: &Check, answer: &CheckedFile) -> Result<Option<u32>> {
    if answer.claims == Claims::Ignored {
        return Ok(None);
    }
    if let Some(index) = chunk(database, check.slot, 0)? {
        let there = BTreeSet::from_iter(&answer.chunks);
        let all = hashes_in(&index).chain([check.request.file.index]);
        return Ok(Some(
            all.filter(|it| !there.contains(&short_hash(*it))).count() as u32,
        ));
    }
    let sql = "SELECT reference FROM circlestore__files WHERE slot = ? AND reference IS NOT NULL";
    let reference = database
        .select(sql, [check.slot], |row| row.get::<_, String>(0))?
        .pop();
    // With neither the index nor the key, the device has nothing to show or to give. Every file has two chunks.
    let size = reference.map_or(Ok(0), |it| it.parse::<FileReference>().map(|it| it.size()))?;
    let all = chunks_of(&(0..size.max(1))).end() + 1;
    Ok(Some(all.saturating_sub(answer.chunks.len() as u32)))
}

/// The chunks that the answer does not list, if the device has the whole file. A relay that ignores the claims lists only
/// those that this device has sent. Sending the rest then lets it claim the file.
fn chunks_to_send(
    database: &Database,
    slot: Slot,
    answer: &CheckedFile,
) -> Result<Vec<(u32, Hash)>> {
    if !is(database, slot, &is_whole())? {
        return Ok(Vec::new());
    }
    let (mut chunks, there) = (hashes(database, slot)?, BTreeSet::from_iter(&answer.chunks));
    chunks.retain(|(_, hash)| !there.contains(&short_hash(*hash)));
    Ok(chunks)
}

/// Notes how many chunks an upload still has to go, for the app to show.
pub(crate) fn note_unsent(database: &Database, slot: Slot, chunks: usize) -> Result<()> {
    let sql = "UPDATE circlestore__files SET unsent = ? WHERE slot = ?";
    database.run(sql, [chunks as i64, slot]).map(drop)
}

/// The name of the record that is there while a relay refuses checks or uploads. It says whether a budget is the reason.
const REFUSED: &str = "files are refused";

pub(crate) fn note_refusal(database: &Database, refusal: Option<Refusal>) -> Result<()> {
    match refusal {
        Some(refusal) => database.put(REFUSED, &matches!(refusal, Refusal::OverBudget(_))),
        None => database.forget(REFUSED),
    }
}

pub(super) fn is_refused(database: &Database) -> Result<bool> {
    Ok(database.get::<bool>(REFUSED)?.is_some())
}

/// Whether a file is pending because of the user's budget.
pub(crate) fn is_over_budget(database: &Database) -> Result<bool> {
    Ok(database.get(REFUSED)? == Some(true) && are_urgent(database)?)
}
