//! Giving free pages back to the file system.
//!
//! A queued write takes about three times the room of its rows, and a load in place keeps its
//! downloads in the database. SQLite would keep those pages for later use, so one large burst would
//! leave the file large for good. Every database therefore has `auto_vacuum = INCREMENTAL`, which lets
//! it move its last pages into the gaps a few at a time. `VACUUM` would hold the write lock while it
//! rewrote the whole file, and would renumber the rows of tables whose key is their rowid.

use rusqlite::Connection;

use super::{Database, Durability, LockedDatabase, Sql};
use crate::Result;

/// Free pages are left for the next writes to use if they are at most this share of the file, or at
/// most so many.
const KEPT_SHARE: i64 = 10;
const KEPT_PAGES: i64 = 256;
/// What one transaction gives back. The app's commits get a turn between two.
const PAGES_A_STEP: i64 = 512;

/// Sets up a database that is still empty, and does nothing to any other. Whoever changes the journal
/// mode must call this first, since that writes the first page.
pub fn prepare_new_database(connection: &Connection) -> rusqlite::Result<()> {
    let pages: i64 = connection.pragma_query_value(None, "page_count", |row| row.get(0))?;
    if pages == 0 {
        connection.pragma_update(None, "auto_vacuum", "INCREMENTAL")?;
    }
    Ok(())
}

/// Whether enough pages are free that the file should shrink.
pub(crate) fn has_many_free_pages(database: &mut Database) -> Result<bool> {
    database.read(|database| {
        let free = count(database.connection(), "freelist_count")?;
        Ok(free > KEPT_PAGES && free > count(database.connection(), "page_count")? / KEPT_SHARE)
    })
}

/// Gives some free pages back, and returns whether it is worth calling again.
pub(crate) fn shrink_some(database: &mut LockedDatabase) -> Result<bool> {
    database.write(Durability::Recomputable, |database| {
        let before = count(database.connection(), "freelist_count")?;
        // It frees one page for each row that it returns.
        let vacuum = format!("PRAGMA incremental_vacuum({PAGES_A_STEP})");
        database.select(&vacuum, [], |_| Ok(()))?;
        Ok((1..before).contains(&count(database.connection(), "freelist_count")?))
    })
}

/// Gives all of them back at once, which only a staging copy has the time for.
pub(crate) fn give_back_all(connection: &Connection) -> Result<()> {
    (connection.select("PRAGMA incremental_vacuum", [], |_| Ok(()))).map(drop)
}

fn count(connection: &Connection, pragma: &str) -> Result<i64> {
    let counts: Vec<i64> = connection.select(&format!("PRAGMA {pragma}"), [], |row| row.get(0))?;
    Ok(counts.into_iter().sum())
}
