//! Claiming files again for the rows that this device has brought back after a restore. Their writers may never return.
//!
//! A row can name a file that its writer had no right to share. So every device notes who has written each reference, and
//! where in the log. A relay then judges the claim by the rosters of that position.

use circlestore_protocol::{
    Audience, Position, UserId,
    codec::{decode, encode},
    file::{CheckPurpose, CheckedFile, FileCheck, NAMED_WRITERS},
};
use circlestore_rows::OpenedPart;

use super::{checks::Check, naming_rows, note_news, slot_for};
use crate::{
    Result,
    storage::{Database, Sql, parsed},
};

/// How many of the latest references' writers are kept. A backup has the claims of old ones.
const WRITERS_KEPT: i64 = 100_000;
/// A claim may rest on another audience's, which is not back yet. It is tried at so many reviews, and then after pauses that
/// double from a minute on, until about eleven days have passed.
const QUICK_TRIES: i64 = 16;
const MOST_TRIES: i64 = QUICK_TRIES + 14;

/// Notes the references in a part that is being folded.
pub(crate) fn note_writer(
    database: &Database,
    (audience, part): (Audience, &OpenedPart),
    writer: impl Fn() -> Option<(UserId, Position)>,
) -> Result<()> {
    naming_rows::references_written(part).try_for_each(|file| {
        let Some(writer) = writer() else { return Ok(()) };
        let sql = "INSERT INTO circlestore__file_writers VALUES (NULL, ?, ?, ?)";
        database.run(sql, (audience.to_string(), encode(&file.id()), encode(&writer)))?;
        let sql = "DELETE FROM circlestore__file_writers WHERE id <= (SELECT max(id) FROM circlestore__file_writers) - ?";
        database.run(sql, [WRITERS_KEPT]).map(drop)
    })
}

/// Follows the purge of an audience.
pub(super) fn forget(database: &Database, audience: Audience) -> Result<()> {
    ["writers", "reclaims"].iter().try_for_each(|table| {
        let sql = format!("DELETE FROM circlestore__file_{table} WHERE ?1 IN ('store', audience)");
        database.run(&sql, [audience.to_string()]).map(drop)
    })
}

/// Has each file that an audience's rows name claimed again. Only confirmed rows may be in view.
pub(crate) fn begin(database: &Database, audience: Audience) -> Result<()> {
    naming_rows::for_each(database, Some(audience), |file, _| {
        let row = (
            slot_for(&(file.id(), audience)),
            audience.to_string(),
            encode(&file.id()),
        );
        database.run(
            "INSERT OR REPLACE INTO circlestore__file_reclaims VALUES (?, ?, ?, 0, 0)",
            row,
        )?;
        note_news(database)
    })
}

/// The checks that are due by then. Each has its own number in place of a file's slot.
pub(crate) fn due(database: &Database, by: i64, most: usize) -> Result<Vec<Check>> {
    let sql = "SELECT id, audience, file FROM circlestore__file_reclaims WHERE due_at <= ? ORDER BY due_at LIMIT ?";
    let rows = database.select(sql, [by, most as i64], |row| {
        Ok((row.get(0)?, parsed(row, 1)?, row.get(2)?))
    })?;
    let check = |(slot, audience, file): (_, Audience, Vec<u8>)| {
        let sql = "SELECT writer FROM circlestore__file_writers WHERE audience = ? AND file = ? ORDER BY id LIMIT ?";
        let writers =
            database.decode_all(sql, (audience.to_string(), &file, NAMED_WRITERS as i64))?;
        let request = FileCheck {
            file: decode(&file)?,
            claims: vec![audience],
            purpose: CheckPurpose::Reclaim(writers),
        };
        Ok(Check { slot, request })
    };
    rows.into_iter().map(check).collect()
}

/// Takes in a relay's answer.
pub(super) fn conclude(
    database: &Database,
    check: &Check,
    answer: &CheckedFile,
    now: i64,
) -> Result<()> {
    let is_made = check
        .request
        .claims
        .iter()
        .all(|it| answer.audiences.contains(it));
    let sql = "DELETE FROM circlestore__file_reclaims WHERE id = ? AND (? OR tries >= ?)";
    database.run(sql, (check.slot, is_made, MOST_TRIES))?;
    // The second try is due at once, since the claim that it rests on may have been among this device's own.
    let sql = "UPDATE circlestore__file_reclaims SET tries = tries + 1,
                 due_at = CASE WHEN tries = 0 THEN 1 WHEN tries < ?3 THEN ?2 + 1 ELSE ?2 + (60000 << (tries - ?3)) END
               WHERE id = ?1";
    database.run(sql, [check.slot, now, QUICK_TRIES]).map(drop)
}
