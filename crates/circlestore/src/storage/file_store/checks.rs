//! Which files the syncer must ask a relay about, and what follows from the answer.
//!
//! A **check** sends a file's claims, and learns which of its chunks the relay has. That one step claims a file, resumes
//! its upload, finds it saved, and finds that a relay has lost it. A device goes on checking each file that it has stored
//! or claimed until a relay has had all of it for the store's retention. Times here are by the relay's clock.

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
    /// It lacked a claim, or takes none from this device.
    LackedClaims,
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
                   ON CONFLICT DO UPDATE SET claim = 'owed' WHERE claim IS NULL";
        if database.run(owe, (slot, audience.to_string()))? > 0 {
            let sql =
                "UPDATE circlestore__files SET check_at = ?, kept_until = NULL WHERE slot = ?";
            database.run(sql, [BEFORE_WRITES, slot])?;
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

pub(crate) fn make_all_due(database: &Database) -> Result<()> {
    let sql = "UPDATE circlestore__files SET check_at = ?1 WHERE check_at > ?1";
    database.run(sql, [SOON]).map(drop)
}

pub(crate) fn prepare(database: &Database, slot: Slot) -> Result<Check> {
    let sql = "SELECT id FROM circlestore__files WHERE slot = ?";
    let id: Vec<u8> = (database.connection()).query_one(sql, [slot], |row| row.get(0))?;
    let sql =
        "SELECT audience FROM circlestore__file_audiences WHERE slot = ? AND claim IS NOT NULL
               ORDER BY claim = 'made' LIMIT ?";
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
    let owes_claims = note_claims_made(database, check)?;
    let next = |at: i64| if owes_claims { BEFORE_WRITES } else { at };

    match compare_chunks(database, check, answer)? {
        Finding::LacksChunks(chunks) => {
            let sql = "UPDATE circlestore__files SET state = 'pending', unsent = ?, check_at = ? WHERE slot = ?";
            database.run(sql, [chunks.len() as i64, next(SOON), slot])?;
            return Ok(Finding::LacksChunks(chunks));
        }
        Finding::Damaged if was_pending => {
            let sql = "UPDATE circlestore__files SET check_at = ? WHERE slot = ?";
            database.run(sql, [next(now + CHECK_EVERY_MS), slot])?;
            return Ok(Finding::Damaged);
        }
        _ => {}
    }

    let is_news = was_pending || answer.claims == Claims::Added;
    let kept_until = kept_until.filter(|_| !is_news);
    if kept_until.is_some_and(|it| it <= now) && !owes_claims {
        return cache::release(database, slot).map(|()| Finding::Released);
    }
    let kept_until = kept_until.unwrap_or(now + database.rows().retention_ms()?.max(1));
    let check_at = match answer.claims {
        // After a restore, the claim through which this device can fetch the file may not be back yet.
        Claims::Ignored => now + 1,
        Claims::Known | Claims::Added => kept_until.min(now + CHECK_EVERY_MS),
    };
    // A relay deletes a file that nobody claims. It goes up again once a write names it, and not before.
    let check_at = Some(next(check_at)).filter(|_| owes_claims || !check.claims.is_empty());
    database.run(
        "UPDATE circlestore__files SET state = iif(state = 'pending', 'kept', state), check_at = ?2, kept_until = ?3,
           newness = CASE WHEN ?4 THEN NULL WHEN NOT ?5 THEN newness
             ELSE (SELECT coalesce(max(newness), 0) + 1 FROM circlestore__files WHERE check_at IS NOT NULL) END
         WHERE slot = ?1",
        (slot, check_at, kept_until, answer.claims == Claims::Ignored, is_news),
    )?;
    Ok(match answer.claims {
        Claims::Known => Finding::InOrder,
        Claims::Added | Claims::Ignored => Finding::LackedClaims,
    })
}

/// Returns whether others are still owed.
fn note_claims_made(database: &Database, check: &Check) -> Result<bool> {
    for audience in &check.claims {
        let sql = "UPDATE circlestore__file_audiences SET claim = 'made' WHERE slot = ? AND audience = ? AND claim = 'owed'";
        database.run(sql, (check.slot, audience.to_string()))?;
    }
    let sql = "SELECT 1 FROM circlestore__file_audiences WHERE slot = ? AND claim = 'owed' LIMIT 1";
    Ok(!database.select(sql, [check.slot], |_| Ok(()))?.is_empty())
}

/// It is `Damaged` if neither the relay nor the device has the whole file.
fn compare_chunks(database: &Database, check: &Check, answer: &CheckedFile) -> Result<Finding> {
    if database.progress().user != Some(check.file.uploader) {
        return Ok(Finding::InOrder);
    }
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
