//! What a device keeps in SQLite: the schema, the app's rows, conflicts, the reference history and
//! digests.
//!
//! A statement on a table with a partial index compares with `+?`. With a bare parameter, SQLite would compile it again
//! for each value.

pub(crate) mod born;
pub(crate) mod catalog;
pub(crate) mod changes;
pub(crate) mod conflicts;
pub(crate) mod converting;
pub(crate) mod deleted_parents;
pub(crate) mod deletions;
pub(crate) mod digest;
pub(crate) mod displaced;
pub(crate) mod earlier_rows;
pub(crate) mod edit;
pub(crate) mod feed;
pub(crate) mod formats;

pub(crate) mod imposters;
pub(crate) mod index_edits;
pub(crate) mod kept;
pub(crate) mod legacy;
pub(crate) mod lost;

mod lost_migrations;
pub(crate) mod originals;
pub(crate) mod orphans;
pub(crate) mod parents;

pub(crate) mod recent_changes;
pub(crate) mod reference_history;
pub(crate) mod removed;
pub(crate) mod replaced_values;
mod resolved;
pub(crate) mod restore_marks;
pub(crate) mod retired_keys;
pub(crate) mod sequences;
pub(crate) mod settled;
pub(crate) mod statements;
pub(crate) mod statistics;
pub(crate) mod step_limit;
pub(crate) mod tables;
pub(crate) mod value_lifetimes;
pub(crate) mod versions;

use circlestore_protocol::Position;

/// A position as SQLite holds it.
pub(crate) fn sql(position: Position) -> i64 {
    position.0.min(i64::MAX as u64).cast_signed()
}

pub(crate) fn position_at(row: &rusqlite::Row<'_>, index: usize) -> rusqlite::Result<Position> {
    Ok(Position(row.get::<_, i64>(index)?.cast_unsigned()))
}

/// Creates this crate's own tables, unless they exist.
pub(crate) fn create_tables(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    connection.execute_batch(include_str!("system_tables.sql"))
}

/// Runs a statement that has no parameters, and keeps it prepared.
pub(crate) fn run(connection: &rusqlite::Connection, sql: &str) -> crate::Result<()> {
    connection.prepare_cached(sql)?.execute([])?;
    Ok(())
}

pub(crate) fn in_transaction(connection: &rusqlite::Connection) -> bool {
    !connection.is_autocommit()
}
