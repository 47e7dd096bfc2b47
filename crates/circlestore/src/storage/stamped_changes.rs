//! The terms of the history that this device follows, and the roster changes that it has read, as relays stamped them.
//! It keeps those for the store's retention, and returns them to a relay that has lost them.

use circlestore_protocol::{
    Audience, DeviceId, LogTerms, Position, StampedChange,
    codec::{decode, encode},
};

use super::{Database, Sql, age_clock};
use crate::Result;

const TERMS: &str = "terms of the log";
/// So many of the latest changes are kept whatever their age.
const ALWAYS_KEPT: i64 = 256;
/// How many old changes one transaction forgets at most, so that it stays short.
const FORGOTTEN_AT_ONCE: i64 = 1024;

pub(crate) fn terms(database: &Database) -> Result<LogTerms> {
    Ok(database.get(TERMS)?.unwrap_or_default())
}

pub(crate) fn keep_terms(database: &Database, terms: &LogTerms) -> Result<()> {
    database.put(TERMS, terms)
}

pub(crate) fn keep(database: &Database, audience: Audience, change: &StampedChange) -> Result<()> {
    let row = (
        change.position.0.cast_signed(),
        audience.to_string(),
        age_clock::now(database)?,
        encode(change),
    );
    let sql = "REPLACE INTO circlestore__stamped_changes VALUES (?, ?, ?, ?)";
    database.run(sql, row).map(drop)
}

/// Forgets some of the changes that are older than the retention.
pub(crate) fn forget_old(database: &Database) -> Result<()> {
    let sql = "DELETE FROM circlestore__stamped_changes
               WHERE position IN (SELECT position FROM circlestore__stamped_changes ORDER BY position LIMIT ?1)
                 AND position < (SELECT position FROM circlestore__stamped_changes ORDER BY position DESC LIMIT 1 OFFSET ?2)
                 AND noted_at NOT BETWEEN ?3 - ?4 AND ?3 + ?4";
    let (now, retention) = (age_clock::now(database)?, database.rows.retention_ms()?);
    (database.run(sql, [FORGOTTEN_AT_ONCE, ALWAYS_KEPT, now, retention])).map(drop)
}

/// The position, the roster and the size of each change after `after`, in order.
pub(crate) fn places_after(
    database: &Database,
    after: Position,
) -> Result<Vec<(Position, Audience, usize)>> {
    let sql = "SELECT position, audience, length(change) FROM circlestore__stamped_changes
               WHERE position > ? ORDER BY position";
    database.select(sql, [after.min(Position::HIGHEST).0.cast_signed()], |row| {
        let position = Position(row.get::<_, i64>(0)?.cast_unsigned());
        Ok((
            position,
            super::parsed(row, 1)?,
            row.get::<_, u32>(2)? as usize,
        ))
    })
}

/// The changes that these devices have made, the latest first. The ids are in order.
pub(crate) fn made_by(database: &Database, devices: &[DeviceId]) -> Result<Vec<StampedChange>> {
    let sql = "SELECT change FROM circlestore__stamped_changes ORDER BY position DESC";
    let changes = database.select(sql, [], |row| {
        let change = decode::<Box<StampedChange>>(row.get_ref(0)?.as_blob()?).ok();
        Ok(change.filter(|it| devices.binary_search(&it.entry.actor()).is_ok()))
    })?;
    Ok(changes.into_iter().flatten().map(|it| *it).collect())
}

pub(crate) fn at(database: &Database, position: Position) -> Result<Option<StampedChange>> {
    let sql = "SELECT change FROM circlestore__stamped_changes WHERE position = ?";
    Ok(database.decode_all(sql, [position.0.cast_signed()])?.pop())
}

pub(crate) fn forget_all(database: &Database) -> Result<()> {
    database.clear(&["_stamped_changes"])
}
