//! A device's last copy of the rows that it has taken out of view in order to read them again.
//!
//! What it reads may lack some of them: a reset makes every reader count the writes of some epochs as
//! lost, whoever had their keys. So the device holds the rows over until their audience is back in
//! view. If no reset has come between, it then drops them all. Otherwise it keeps those that are not
//! back, which the app finds in `circlestore_voided_rows`, until they are restored or dismissed.
//! The rows that a restored relay has lost, and that nobody has given back, end there too.
//!
//! None of this is state: it is in no digest and no checkpoint.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position};
use circlestore_rows::LooseRow;

use super::{Database, Sql};
use crate::Result;

/// The audiences that have yet to come back, each with the position at which it left the view.
const AWAITED: &str = "held over";
/// How many rows are in memory at once while they are compared.
const PAGE: i64 = 1024;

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
    let insert = "INSERT INTO circlestore__held_over VALUES (NULL, ?, ?, FALSE, ?, ?, NULL)";
    let mut insert = database.connection().prepare_cached(insert)?;
    let copy =
        |table: &str, content: &str| Ok(insert.execute((&name, at, table, content)).map(drop)?);
    database
        .rows()
        .loose_rows()
        .copy(audience, position, copy)?;
    let conflicts = "INSERT INTO circlestore__held_over
                     SELECT NULL, audience, ?2, FALSE, table_name, content, error FROM circlestore_conflicts
                     WHERE audience = ?1 AND table_name NOT NULL";
    database.run(conflicts, (&name, at))?;
    let earlier = awaited(database)?.get(&audience).copied();
    set_awaited(database, audience, earlier.max(Some(position)))
}

/// Lists one change of a write as voided. Like a conflict it can be read, and is not restored.
#[expect(dead_code, reason = "for following a resumed log")]
pub(crate) fn keep_change(database: &Database, change: &LooseRow, error: &str) -> Result<()> {
    let insert = "INSERT INTO circlestore__held_over VALUES (NULL, ?, ?, TRUE, ?, ?, ?)";
    let (name, at) = (change.audience.to_string(), change.position.0.cast_signed());
    let values = (name, at, &change.table, &change.content, error);
    database.run(insert, values).map(drop)
}

/// A reset has rewritten an audience's history from `since` on. The store's is every circle's too.
pub(crate) fn note_reset(database: &Database, audience: Audience, since: Position) -> Result<()> {
    let sql = "UPDATE circlestore__held_over SET is_voided = TRUE
               WHERE ?1 IN ('store', audience) AND position >= ?2 AND NOT is_voided";
    let place = (audience.to_string(), since.0.cast_signed());
    database.run(sql, place).map(drop)
}

/// Lists all that is held over of an audience that will not come back, each row once.
#[expect(dead_code, reason = "for following a resumed log")]
pub(crate) fn void_all(database: &Database, audience: Audience) -> Result<()> {
    let repeats = "DELETE FROM circlestore__held_over WHERE audience = ?1 AND error IS NULL AND id NOT IN
                     (SELECT max(id) FROM circlestore__held_over WHERE audience = ?1 AND error IS NULL
                      GROUP BY table_name, content)";
    database.run(repeats, [audience.to_string()])?;
    let void = "UPDATE circlestore__held_over SET is_voided = TRUE WHERE audience = ?";
    database.run(void, [audience.to_string()])?;
    set_awaited(database, audience, None)
}

/// Drops what is no longer a last copy, now that the audience is back. Tentative writes must be undone.
pub(crate) fn release(database: &Database, audience: Audience) -> Result<()> {
    let sql = "DELETE FROM circlestore__held_over WHERE audience = ?1
               AND (NOT is_voided OR error NOT NULL AND (table_name, content) IN
                 (SELECT table_name, content FROM circlestore_conflicts WHERE audience = ?1))";
    database.run(sql, [audience.to_string()])?;
    drop_those_back(database, audience)?;
    set_awaited(database, audience, None)
}

/// Drops the voided rows that their tables have again.
pub(crate) fn drop_those_back(database: &Database, audience: Audience) -> Result<()> {
    let mut after = 0;
    loop {
        let page = read_voided(database, audience, after, PAGE)?;
        let Some((last, _)) = page.last() else {
            return Ok(());
        };
        after = *last;
        for (id, row) in page {
            if database.rows().loose_rows().is_back(&row)? {
                database.run("DELETE FROM circlestore__held_over WHERE id = ?", [id])?;
            }
        }
    }
}

/// The rows that resets have taken from an audience, oldest first, without the conflicts.
pub(crate) fn voided(database: &Database, audience: Audience) -> Result<Vec<LooseRow>> {
    let rows = read_voided(database, audience, 0, i64::MAX)?;
    Ok(rows.into_iter().map(|(_, row)| row).collect())
}

fn read_voided(
    database: &Database,
    audience: Audience,
    after: i64,
    most: i64,
) -> Result<Vec<(i64, LooseRow)>> {
    let sql = "SELECT id, position, table_name, content FROM circlestore__held_over
               WHERE audience = ? AND id > ? AND is_voided AND error IS NULL ORDER BY id LIMIT ?";
    database.select(sql, (audience.to_string(), after, most), |row| {
        let loose = LooseRow {
            audience,
            position: Position(row.get::<_, i64>(1)?.cast_unsigned()),
            table: row.get(2)?,
            content: row.get(3)?,
        };
        Ok((row.get(0)?, loose))
    })
}

/// Erases what resets have taken from an audience, and returns whether there was anything.
pub(crate) fn dismiss(database: &Database, audience: Audience) -> Result<bool> {
    let sql = "DELETE FROM circlestore__held_over WHERE audience = ? AND is_voided";
    Ok(database.run(sql, [audience.to_string()])? > 0)
}

/// Erases all that is held over of an audience that the device has lost. With the store it loses all.
pub(crate) fn forget(database: &Database, audience: Audience) -> Result<()> {
    let sql = "DELETE FROM circlestore__held_over WHERE ?1 IN ('store', audience)";
    database.run(sql, [audience.to_string()])?;
    set_awaited(database, audience, None)
}
