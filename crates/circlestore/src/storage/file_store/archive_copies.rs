//! Making an archive's file again from the copy that its audience's state has for the retention.
//!
//! The file is then like any that the device has read. It needs no download, and goes up again if a relay lacks it.

use circlestore_protocol::{Audience, Chunk, Position, Rosters, codec::digest};
use circlestore_rows::Archive;

use super::{Slot, checks::SOON, find, is, is_whole, note_news, note_use, room, wants};
use crate::{
    Result,
    storage::{Database, Sql},
};

/// Gives the file's slot, unless the device has all of it already, has no sound copy, or has no room.
pub(crate) fn unpack(database: &Database, archive: &Archive) -> Result<Option<Slot>> {
    let file = archive.file()?;
    if find(database, file.id())?.map_or(Ok(false), |it| is(database, it, &is_whole()))? {
        return Ok(None);
    }
    let Some(chunks) = database.rows().archives().copy_of(archive)? else {
        return Ok(None);
    };
    let index = Vec::from_iter(chunks.iter().flat_map(|it| Chunk::of(it).hash.0));
    if Chunk::of(&index).hash != file.id().index || !room::has_room(database, 0, file.size())? {
        return Ok(None);
    }
    let slot = note_use(database, &file)?;
    for (number, sealed) in (0..).zip([&index].into_iter().chain(&chunks)) {
        wants::keep_chunk(database, (slot, number), sealed, &[archive.audience()])?;
    }
    Ok(Some(slot))
}

/// Unpacks the copies that an audience has had by a position. Each then counts as the last until a relay says otherwise.
fn rescue(database: &Database, audience: Audience, through: Position) -> Result<()> {
    for archive in database.rows().archives().copied(audience, through)? {
        if let Some(slot) = unpack(database, &archive)? {
            let sql = "UPDATE circlestore__files SET check_at = min(coalesce(check_at, ?1), ?1), unsent = NULL WHERE slot = ?2";
            database.run(sql, [SOON, slot])?;
            note_news(database)?;
        }
    }
    Ok(())
}

/// Follows the news of a restore, before the device gives up its rows for those of a source.
pub(super) fn rescue_all(database: &Database) -> Result<()> {
    let audiences = database.rows().archives().audiences_with_copies()?;
    (audiences.into_iter()).try_for_each(|it| rescue(database, it, Rosters::NOW))
}

/// The resumed audiences whose copies the device has yet to [rescue](rescue_after_resume). It may have got those from the
/// source's checkpoint, and the source may be lost before it has uploaded them.
pub(crate) fn awaiting_rescue(database: &Database, rosters: &Rosters) -> Result<Vec<Audience>> {
    let mut awaiting = Vec::new();
    if rosters.latest_resume(Audience::Store).is_none() {
        return Ok(awaiting);
    }
    for audience in database.rows().archives().audiences_with_copies()? {
        let resume = rosters.latest_resume(audience);
        if resume.is_some() && database.get(&record(audience))? != Some(digest("resume", &resume)) {
            awaiting.push(audience);
        }
    }
    Ok(awaiting)
}

/// The device must have read the audience as far as its latest resume.
pub(crate) fn rescue_after_resume(
    database: &Database,
    rosters: &Rosters,
    audience: Audience,
) -> Result<()> {
    let resume = rosters.latest_resume(audience);
    (resume.iter()).try_for_each(|it| rescue(database, audience, it.resume.cut))?;
    database.put(&record(audience), &digest("resume", &resume))
}

fn record(audience: Audience) -> String {
    format!("archives follow the resume of {audience}")
}
