//! The authors whose writes this device has read, and a log that has lost its end may lack.
//!
//! While an audience has such authors, its rows are [listed](super::held_over) whenever they leave the view.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, DeviceId, Position, SequenceNumbers, UserId};
use circlestore_rows::MissingWrites;

use super::{Database, Sql, parsed};
use crate::Result;

/// What one author had written to an audience, in the rows that this device had.
pub(crate) struct MissingAuthor {
    /// Where the author enrolled.
    pub author: Position,
    /// Its last write is no later.
    pub position: Position,
    /// The log has other entries at that position.
    pub is_gone: bool,
    /// The rows with those writes have left the view.
    pub is_listed: bool,
}

/// The author's device and user are given unless the roster has forgotten them.
pub(crate) fn note(
    database: &Database,
    audience: Audience,
    missing: &MissingAuthor,
    numbers: SequenceNumbers,
    (device, user): (Option<DeviceId>, Option<UserId>),
) -> Result<()> {
    let sql =
        "INSERT INTO circlestore__missing_authors VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10)
               ON CONFLICT DO UPDATE SET is_listed = ?7";
    let row = (
        audience.to_string(),
        missing.author.0.cast_signed(),
        numbers.write_count.cast_signed(),
        numbers.writes_hash.0,
        missing.position.0.cast_signed(),
        missing.is_gone,
        missing.is_listed,
        device.map(|it| it.to_string()),
        user.map(|it| it.to_string()),
        numbers.write.cast_signed(),
    );
    database.run(sql, row).map(drop)
}

pub(crate) fn of(database: &Database, audience: Audience) -> Result<Vec<MissingAuthor>> {
    let sql = "SELECT author, position, is_gone, is_listed FROM circlestore__missing_authors WHERE audience = ?";
    database.select(sql, [audience.to_string()], |row| {
        let [author, position] = [row.get(0)?, row.get(1)?].map(i64::cast_unsigned);
        Ok(MissingAuthor {
            author: Position(author),
            position: Position(position),
            is_gone: row.get(2)?,
            is_listed: row.get(3)?,
        })
    })
}

pub(crate) fn count(database: &Database, audience: Audience) -> Result<usize> {
    let sql = "SELECT count(*) FROM circlestore__missing_authors WHERE audience = ?";
    let counts = database.select(sql, [audience.to_string()], |row| row.get::<_, u32>(0))?;
    Ok(counts.into_iter().sum::<u32>() as usize)
}

/// Whether the audience's rows in view hold writes that the log may lack.
pub(crate) fn are_in_view(database: &Database, audience: Audience) -> Result<bool> {
    let sql =
        "SELECT 1 FROM circlestore__missing_authors WHERE audience = ? AND NOT is_listed LIMIT 1";
    Ok(!(database.select(sql, [audience.to_string()], |_| Ok(()))?).is_empty())
}

/// Whether a listed author could still send her writes: her device is in the audience, which has had fewer writes from
/// it than the listed rows had.
pub(crate) fn may_return(database: &Database, audience: Audience) -> Result<bool> {
    let is_member = "device IN (SELECT id FROM circlestore_devices)
                     AND user IN (SELECT user FROM circlestore_members WHERE audience = ?1)";
    Ok(count_writes_where(database, audience, is_member)? > 0)
}

/// How many of the listed authors' writes the audience lacks.
pub(crate) fn count_writes(database: &Database, audience: Audience) -> Result<u64> {
    count_writes_where(database, audience, "TRUE")
}

fn count_writes_where(database: &Database, audience: Audience, condition: &str) -> Result<u64> {
    let sql = format!(
        "SELECT author, writes FROM circlestore__missing_authors WHERE audience = ?1 AND is_listed AND {condition}"
    );
    let read = |row: &rusqlite::Row<'_>| Ok([row.get(0)?, row.get(1)?].map(i64::cast_unsigned));
    let mut count = 0;
    for [author, writes] in database.select(&sql, [audience.to_string()], read)? {
        let numbers = (database.rows.sequences()).sequence_numbers(audience, Position(author))?;
        count += writes.saturating_sub(numbers.write_count);
    }
    Ok(count)
}

/// The listed writes that the audience lacks, of all devices but one.
pub(crate) fn writes_of_others(
    database: &Database,
    audience: Audience,
    own: DeviceId,
) -> Result<Vec<MissingWrites>> {
    let sql = "SELECT author, max(last_write) FROM circlestore__missing_authors
               WHERE audience = ? AND is_listed AND device IS NOT ? GROUP BY author";
    let read = |row: &rusqlite::Row<'_>| Ok([row.get(0)?, row.get(1)?].map(i64::cast_unsigned));
    let mut missing = Vec::new();
    for [author, through] in database.select(sql, (audience.to_string(), own.to_string()), read)? {
        let author = Position(author);
        let after = (database.rows.sequences())
            .sequence_numbers(audience, author)?
            .write;
        missing.extend((after < through).then_some(MissingWrites {
            author,
            after,
            through,
        }));
    }
    Ok(missing)
}

/// Those rows are leaving the view. Returns whether there were any such writes.
pub(super) fn note_listed(database: &Database, audience: Audience) -> Result<bool> {
    let sql = "UPDATE circlestore__missing_authors SET is_listed = TRUE WHERE audience = ? AND NOT is_listed";
    Ok(database.run(sql, [audience.to_string()])? > 0)
}

/// The audiences that have missing authors or rows that were listed for them, with how many authors those are.
pub(crate) fn counts(database: &Database) -> Result<BTreeMap<Audience, usize>> {
    let sql = "SELECT audience FROM circlestore__missing_authors
               UNION SELECT audience FROM circlestore__held_over WHERE is_voided = 2";
    let audiences = database.select(sql, [], |row| parsed(row, 0))?;
    (audiences.into_iter())
        .map(|it| Ok((it, count(database, it)?)))
        .collect()
}

/// Strikes an author out if the audience has just those writes of it again.
pub(crate) fn strike_if_back(
    database: &Database,
    audience: Audience,
    author: Position,
) -> Result<()> {
    let sql = "DELETE FROM circlestore__missing_authors
               WHERE audience = ? AND author = ? AND writes = ? AND writes_hash = ? AND is_listed";
    run_with_present_numbers(database, sql, audience, author)
}

/// The rows that were listed are in view again, from the device's own copy.
pub(crate) fn note_in_view_again(database: &Database, audience: Audience) -> Result<()> {
    let sql = "UPDATE circlestore__missing_authors SET is_listed = FALSE
               WHERE audience = ? AND author = ? AND writes = ? AND writes_hash = ?";
    (of(database, audience)?.iter())
        .try_for_each(|it| run_with_present_numbers(database, sql, audience, it.author))
}

fn run_with_present_numbers(
    database: &Database,
    sql: &str,
    audience: Audience,
    author: Position,
) -> Result<()> {
    let numbers = (database.rows.sequences()).sequence_numbers(audience, author)?;
    let row = (
        audience.to_string(),
        author.0.cast_signed(),
        numbers.write_count.cast_signed(),
        numbers.writes_hash.0,
    );
    database.run(sql, row).map(drop)
}

/// Strikes out an author whose writes the log has kept in their places.
pub(crate) fn strike(database: &Database, audience: Audience, kept: &MissingAuthor) -> Result<()> {
    let sql = "DELETE FROM circlestore__missing_authors
               WHERE audience = ? AND author = ? AND position = ? AND NOT is_gone";
    let (author, position) = (kept.author.0.cast_signed(), kept.position.0.cast_signed());
    (database.run(sql, (audience.to_string(), author, position))).map(drop)
}

/// The log has other entries after `shared`.
pub(crate) fn note_gone_after(database: &Database, shared: Position) -> Result<()> {
    let sql = "UPDATE circlestore__missing_authors SET is_gone = TRUE WHERE position > ?";
    database.run(sql, [shared.0.cast_signed()]).map(drop)
}

/// The app has dismissed the audience's list.
pub(super) fn dismiss(database: &Database, audience: Audience) -> Result<()> {
    let sql = "DELETE FROM circlestore__missing_authors WHERE audience = ? AND is_listed";
    database.run(sql, [audience.to_string()]).map(drop)
}

/// Strikes out those that stand for rows whose authors' writes are not known.
pub(crate) fn strike_the_unknown(database: &Database, audience: Audience) -> Result<()> {
    let sql = "DELETE FROM circlestore__missing_authors WHERE audience = ? AND author = 0";
    database.run(sql, [audience.to_string()]).map(drop)
}
