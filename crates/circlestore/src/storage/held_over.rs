//! A device's last copy of the rows that it has taken out of view in order to read them again.
//!
//! What it reads may lack some of them: a reset makes every reader count the writes of some epochs as
//! lost, whoever had their keys. So the device holds the rows over until their audience is back in
//! view. If no reset has come between, it then drops them all. Otherwise it keeps those that are not
//! back, which the app finds in `circlestore_voided_rows`, until they are restored or dismissed.
//! So do rows that hold [writes which a resumed log lacks](missing_authors). Their `is_voided` is 2, and no purge
//! erases them.
//!
//! None of this is state: it is in no digest and no checkpoint.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position};
use circlestore_rows::LooseRow;

use super::{
    Database, Sql, lost_changes, lost_migrations::LostMigrations, missing_authors, returned_sums,
};
use crate::Result;

/// The audiences that have yet to come back, each with the position at which it left the view.
const AWAITED: &str = "held over";
/// The error of a row that names no audience. It is held with the store's, but may be any circle's, and so is never restored.
const STRAY: &str = "DatabaseDamaged";

pub(crate) fn awaited(database: &Database) -> Result<BTreeMap<Audience, Position>> {
    Ok(database.get(AWAITED)?.unwrap_or_default())
}

fn set_awaited(database: &Database, audience: Audience, position: Option<Position>) -> Result<()> {
    let mut awaited = awaited(database)?;
    match position {
        Some(position) => awaited.insert(audience, position),
        None => awaited.remove(&audience),
    };
    match awaited.is_empty() {
        true => database.forget(AWAITED),
        false => database.put(AWAITED, &awaited),
    }
}

/// Copies an audience's rows and conflicts, which stand at `position`. Tentative writes must be undone.
pub(crate) fn keep(database: &Database, audience: Audience, position: Position) -> Result<()> {
    let (name, at) = (audience.to_string(), position.0.cast_signed());
    let first_id = lost_changes::next_id(database)?;
    let insert =
        "INSERT INTO circlestore__held_over (audience, position, is_voided, table_name, content, identity)
                  VALUES (?, ?, FALSE, ?, ?, ?)";
    let mut insert = database.connection().prepare_cached(insert)?;
    let copy = |table: &str, content: &str, identity| {
        Ok(insert
            .execute((&name, at, table, content, identity))
            .map(drop)?)
    };
    match LostMigrations::find(database)? {
        Some(lost) => lost.copy(database, audience, position)?,
        None => (database.rows().loose_rows()).copy(audience, position, copy)?,
    }
    let conflicts = "INSERT INTO circlestore__held_over (audience, position, is_voided, table_name, content, error)
                     SELECT audience, ?2, FALSE, table_name, content, error FROM circlestore_conflicts
                     WHERE audience = ?1 AND table_name NOT NULL";
    database.run(conflicts, (&name, at))?;
    lost_changes::note_copy(database, audience, position, first_id)?;
    if missing_authors::are_in_view(database, audience)? {
        lost_changes::mark_untouched(database, audience)?;
    }
    list(database, audience)?;
    let earlier = awaited(database)?.get(&audience).copied();
    set_awaited(database, audience, earlier.max(Some(position)))
}

/// Copies the rows that damage has left with no audience. Tentative writes must be undone.
pub(crate) fn keep_strays(database: &Database, position: Position) -> Result<()> {
    let insert = "INSERT INTO circlestore__held_over (audience, position, is_voided, table_name, content, error)
                  VALUES ('store', ?, FALSE, ?, ?, ?)";
    let (mut insert, at) = (
        database.connection().prepare(insert)?,
        position.0.cast_signed(),
    );
    let copy =
        |table: &str, content: &str| Ok(insert.execute((at, table, content, STRAY)).map(drop)?);
    Ok(database.rows().loose_rows().copy_strays(position, copy)?)
}

/// Lists the rows that have just been held over, if they hold writes that the log may lack.
pub(crate) fn list(database: &Database, audience: Audience) -> Result<()> {
    if missing_authors::note_listed(database, audience)? {
        let sql =
            "UPDATE circlestore__held_over SET is_voided = 2 WHERE audience = ? AND NOT is_voided";
        database.run(sql, [audience.to_string()])?;
    }
    Ok(())
}

/// Whether any of an audience's rows are held over that the app is shown, or any that it is not.
pub(crate) fn has_rows(database: &Database, audience: Audience, are_voided: bool) -> Result<bool> {
    let sql =
        "SELECT 1 FROM circlestore__held_over WHERE audience = ? AND (is_voided > 0) = ? LIMIT 1";
    let row = (audience.to_string(), are_voided);
    Ok(!database.select(sql, row, |_| Ok(()))?.is_empty())
}

/// Lists a row that has left the view long ago.
pub(crate) fn list_row(database: &Database, row: &LooseRow) -> Result<()> {
    let insert =
        "INSERT INTO circlestore__held_over (audience, position, is_voided, table_name, content)
                  VALUES (?, ?, 2, ?, ?)";
    let (audience, position) = (row.audience.to_string(), row.position.0.cast_signed());
    (database.run(insert, (audience, position, &row.table, &row.content))).map(drop)
}

/// Erases those rows, since their writes are back. Returns whether there were any.
pub(crate) fn clear_list(database: &Database, audience: Audience) -> Result<bool> {
    let sql = "DELETE FROM circlestore__held_over WHERE audience = ? AND is_voided = 2";
    returned_sums::forget(database, audience)?;
    Ok(database.run(sql, [audience.to_string()])? > 0)
}

/// A reset has rewritten an audience's history from `since` on. The store's is every circle's too.
pub(crate) fn note_reset(database: &Database, audience: Audience, since: Position) -> Result<()> {
    let sql = "UPDATE circlestore__held_over SET is_voided = TRUE
               WHERE (?1 IN ('store', audience) OR error IS ?3) AND position >= ?2 AND is_voided <> TRUE";
    let place = (audience.to_string(), since.0.cast_signed(), STRAY);
    database.run(sql, place).map(drop)
}

/// Drops what is no longer a last copy, now that the audience is back. Tentative writes must be undone.
pub(crate) fn release(database: &Database, audience: Audience) -> Result<()> {
    lost_changes::compare(database, audience, database.progress().data.position)?;
    let sql = "DELETE FROM circlestore__held_over WHERE audience = ?1 AND error IS NOT ?2
               AND (NOT is_voided OR error NOT NULL AND (table_name, content) IN
                 (SELECT table_name, content FROM circlestore_conflicts WHERE audience = ?1))";
    database.run(sql, (audience.to_string(), STRAY))?;
    lost_changes::drop_those_back(database, audience)?;
    set_awaited(database, audience, None)?;
    if awaited(database)?.is_empty() {
        let sql = "DELETE FROM circlestore__held_over WHERE audience = 'store' AND error = ? AND NOT is_voided";
        database.run(sql, [STRAY])?;
    }
    Ok(())
}

/// Erases what resets have taken from an audience, and returns whether there was anything.
pub(crate) fn dismiss(database: &Database, audience: Audience) -> Result<bool> {
    let sql = "DELETE FROM circlestore__held_over WHERE audience = ? AND is_voided";
    missing_authors::dismiss(database, audience)?;
    Ok(database.run(sql, [audience.to_string()])? > 0)
}

/// Erases what is held over of an audience that the device has lost, unless the log may lack it. With the store it
/// loses all.
pub(crate) fn forget(database: &Database, audience: Audience) -> Result<()> {
    let sql = "DELETE FROM circlestore__held_over WHERE (?1 IN ('store', audience) OR error IS ?2)
               AND (is_voided <> 2 OR is_untouched AND compared_at IS NULL)";
    database.run(sql, (audience.to_string(), STRAY))?;
    lost_changes::forget_copy(database, audience)?;
    returned_sums::forget(database, audience)?;
    set_awaited(database, audience, None)
}
