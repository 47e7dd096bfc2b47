//! What a device keeps in SQLite: the schema, the app's rows, conflicts, the ledger and digests.

pub(crate) mod catalog;
pub(crate) mod conflicts;
pub(crate) mod digest;
pub(crate) mod edit;
pub(crate) mod ledger;
mod purge;
mod statements;
pub(crate) mod tables;

/// Creates this crate's own tables, unless they exist.
pub(crate) fn create_tables(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    connection.execute_batch(include_str!("system_tables.sql"))
}
