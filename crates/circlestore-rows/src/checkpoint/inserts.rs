//! Inserting several rows by one statement.
//!
//! Each statement opens its cursors, seeks from the root, and builds a temporary table for any `IN` list of a CHECK.
//! That costs about as much as appending a row does.

use rusqlite::{
    Connection, params_from_iter,
    types::{ToSqlOutput, ValueRef},
};

use crate::{Error, Result, state::edit::refusal};

/// With the widest table, this stays under SQLite's limit on parameters.
pub(super) const ROWS_A_STATEMENT: usize = 16;

/// The inserts into one table or imposter.
pub(super) struct Inserts {
    one: String,
    many: String,
}

impl Inserts {
    /// `into` is the table, with any list of its columns.
    pub(super) fn new(into: &str, columns: usize) -> Self {
        let row = format!("({})", vec!["?"; columns].join(","));
        // `OR FAIL` needs no journal of the statement. Any failure ends the import.
        let insert = |rows| {
            format!(
                "INSERT OR FAIL INTO {into} VALUES {}",
                vec![&*row; rows].join(",")
            )
        };
        Self {
            one: insert(1),
            many: insert(ROWS_A_STATEMENT),
        }
    }

    /// Inserts each row's `values`, in order. After an error, roll back.
    pub(super) fn run<'r, T, V: Iterator<Item = ValueRef<'r>>>(
        &self,
        connection: &Connection,
        rows: &'r [T],
        values: impl Fn(&'r T) -> V,
    ) -> Result<()> {
        let groups = rows.chunks_exact(ROWS_A_STATEMENT);
        let rest = groups.remainder().chunks(1);
        for group in groups.chain(rest) {
            let mut insert = connection.prepare_cached(if group.len() == 1 {
                &self.one
            } else {
                &self.many
            })?;
            match insert.execute(params_from_iter(
                group.iter().flat_map(&values).map(ToSqlOutput::Borrowed),
            )) {
                Ok(count) if count == group.len() => {}
                Ok(_) => return Err(Error::Damaged("index")),
                Err(error) => return Err(refusal("a loaded table", error)),
            }
        }
        Ok(())
    }
}
