//! Keeping an index's statistics while it is built again.
//!
//! SQLite forgets them with the index. Every device must have the same, since they decide a migration's plans and so its cost.

use rusqlite::{Connection, OptionalExtension};

use crate::{Result, schema::quote};

/// Drops an index. Returns `create`, followed by the statements that give the new index the old one's statistics.
pub(crate) fn drop_index(connection: &Connection, name: &str, create: &str) -> Result<String> {
    let select = "SELECT format('INSERT INTO sqlite_stat1 VALUES (%Q, %Q, %Q)', tbl, idx, stat) FROM sqlite_stat1 WHERE idx = ?";
    let insert: Option<String> = match connection.table_exists(Some("main"), "sqlite_stat1")? {
        true => (connection.query_row(select, [name], |row| row.get(0))).optional()?,
        false => None,
    };
    connection.execute(&format!("DROP INDEX {}", quote(name)), [])?;
    Ok(match insert {
        // SQLite stores an index's text up to the semicolon, white space included, and it must be the same on every device.
        // This ANALYZE reads no rows: it loads the statistics.
        Some(insert) => format!("{create}; {insert}; ANALYZE sqlite_schema"),
        None => create.into(),
    })
}
