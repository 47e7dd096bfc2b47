//! Claiming files again after a restore. Those who wrote their references may never return.
//!
//! A row can name a file that its writer had no right to share. So every device notes who has written each reference, and
//! where in the log. A relay then judges the claim by the rosters of that position.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Position, UserId,
    codec::{decode, encode},
    file::{CheckPurpose, CheckedFile, FileCheck, FileId, NAMED_WRITERS},
};
use circlestore_rows::{OpenedPart, WritePurpose};

use super::{checks::Check, naming_rows, note_news, restores::Resumed, slot_for};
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

/// Who wrote a reference and where in the log, and what that write did with the file.
type Writing = ((UserId, Position), Naming);

#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
enum Naming {
    /// Its uploader did not say that another write had named it. The claim of a first write survives that write's loss.
    MayBeFirst,
    /// Another write had named it, and this one has applied.
    Copy,
    /// Another write had named it, and this one has lost, so it shares nothing.
    LostCopy,
}

/// Notes the references in a part that has been folded.
pub(crate) fn note_writer(
    database: &Database,
    (audience, part): (Audience, &OpenedPart),
    has_lost: bool,
    writer: impl Fn() -> Option<(UserId, Position)>,
) -> Result<()> {
    let copies_rows = part.terms.purpose != WritePurpose::Edit;
    let copied = BTreeSet::from_iter(&part.terms.additions.after_loss.copied_files);
    naming_rows::references_written(part).try_for_each(|file| {
        let (Some(writer), file) = (writer(), file.id()) else { return Ok(()) };
        let is_a_copy = copies_rows || writer.0 != file.uploader || copied.contains(&file);
        let naming = match (is_a_copy, has_lost) {
            (false, _) => Naming::MayBeFirst,
            (true, false) => Naming::Copy,
            (true, true) => Naming::LostCopy,
        };
        let sql = "INSERT INTO circlestore__file_writers VALUES (NULL, ?, ?, ?)";
        database.run(sql, (audience.to_string(), encode(&file), encode(&(writer, naming))))?;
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

/// What a relay is to judge a claim by.
#[derive(Clone, Copy, serde::Serialize)]
enum Ground {
    /// A write that names the file has applied. The claim stands if its writer could share the file.
    Writers,
    /// Its uploader named the file here first. That write may have lost, so the claim stands only if the file has no other.
    FirstWrite,
    /// A lost write names it, and this device has that conflict from a checkpoint. The write may have been the file's
    /// first, or a copy that shared nothing. So nothing is claimed, and relays are only asked to keep the file.
    Unknown,
}

impl Ground {
    /// The id of a claim in the table.
    fn id(self, file: FileId, audience: Audience) -> i64 {
        slot_for(&(self, file, audience))
    }
}

/// Follows an audience's resume, which keeps its writes up to `cut`. Only confirmed rows may be in view.
///
/// The source claims every file that the audience has, or can bring back. It has not read the later writes, and may have the
/// earlier ones from a checkpoint. So the other devices add what they have seen.
pub(crate) fn begin(database: &Database, resumed: Resumed) -> Result<()> {
    let Resumed {
        audience,
        cut,
        is_source,
    } = resumed;
    let add = |file: FileId, ground: Ground| {
        let row = (
            ground.id(file, audience),
            audience.to_string(),
            encode(&file),
        );
        let sql = "INSERT OR REPLACE INTO circlestore__file_reclaims VALUES (?, ?, ?, 0, 0)";
        database.run(sql, row)?;
        note_news(database)
    };
    let sql =
        "SELECT file, writer, id IN (SELECT min(id) FROM circlestore__file_writers GROUP BY file)
               FROM circlestore__file_writers WHERE audience = ?";
    let seen: Vec<(Vec<u8>, Vec<u8>, bool)> =
        database.select(sql, [audience.to_string()], |row| row.try_into())?;
    let (mut written, mut copied) = (BTreeSet::new(), BTreeSet::new());
    // The first writes that the source has read, though perhaps only in a checkpoint.
    let mut firsts = BTreeSet::new();
    for (file, writer, is_first) in seen {
        let (file, ((user, position), naming)): (FileId, Writing) =
            (decode(&file)?, decode(&writer)?);
        written.insert((file, position));
        if naming == Naming::LostCopy {
            continue;
        }
        let is_a_copy = naming == Naming::Copy || !is_first;
        if is_a_copy && position <= cut {
            copied.insert(file);
        } else if is_first && user == file.uploader {
            match is_source || position > cut {
                true => add(file, Ground::FirstWrite)?,
                false => drop(firsts.insert((file, position))),
            }
        }
    }
    let add_applied = |file: FileId| match is_source || copied.contains(&file) {
        true => add(file, Ground::Writers),
        false => Ok(()),
    };
    if is_source || !copied.is_empty() {
        naming_rows::for_each(database, Some(audience), |file, _| add_applied(file.id()))?;
    }
    naming_rows::for_each_recorded(database, audience, |file, position, has_lost| {
        let naming = (file.id(), position);
        match has_lost {
            false => add_applied(file.id()),
            true if firsts.contains(&naming) => add(file.id(), Ground::FirstWrite),
            true if is_source && !written.contains(&naming) => add(file.id(), Ground::Unknown),
            true => Ok(()),
        }
    })
}

/// Whether the device has seen any reference written in an audience.
pub(super) fn knows_writers(database: &Database, audience: Audience) -> Result<bool> {
    let sql = "SELECT 1 FROM circlestore__file_writers WHERE audience = ? LIMIT 1";
    Ok(!(database.select(sql, [audience.to_string()], |_| Ok(()))?).is_empty())
}

/// The checks that are due by then. Each has its own number in place of a file's slot.
pub(crate) fn due(database: &Database, by: i64, most: usize) -> Result<Vec<Check>> {
    let sql = "SELECT id, audience, file FROM circlestore__file_reclaims WHERE due_at <= ? ORDER BY due_at LIMIT ?";
    let rows = database.select(sql, [by, most as i64], |row| {
        Ok((row.get(0)?, parsed(row, 1)?, row.get(2)?))
    })?;
    let check = |(slot, audience, file): (_, Audience, Vec<u8>)| {
        let sql = "SELECT writer FROM circlestore__file_writers WHERE audience = ? AND file = ? ORDER BY id";
        let id = decode(&file)?;
        let writings: Vec<Writing> = match slot == Ground::Writers.id(id, audience) {
            true => database.decode_all(sql, (audience.to_string(), &file))?,
            false => Vec::new(),
        };
        let sharing = writings.into_iter().filter(|it| it.1 != Naming::LostCopy);
        let writers = sharing.map(|it| it.0).take(NAMED_WRITERS).collect();
        let request = FileCheck {
            file: id,
            claims: Vec::from_iter((slot != Ground::Unknown.id(id, audience)).then_some(audience)),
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
