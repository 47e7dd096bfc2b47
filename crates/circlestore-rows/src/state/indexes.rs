//! Leaving indexes until a whole store has been loaded. Sorting once costs a fraction of inserting at random.

use serde::{Deserialize, Serialize};

use super::edit::refusal;
use crate::{Result, Rows, schema::quote};

/// The statements that create some indexes again, last first.
#[derive(Serialize, Deserialize)]
pub(crate) struct DroppedIndexes(Vec<String>);

impl DroppedIndexes {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Rows {
    /// Drops the indexes of the tables that hold only the store's rows. They come back in the order that they
    /// had, since that decides which of two broken rules SQLite reports.
    pub(crate) fn drop_store_indexes(&mut self) -> Result<DroppedIndexes> {
        self.schema_version = None;
        let mut select = self.connection.prepare(
            "SELECT name, sql FROM sqlite_schema WHERE type = 'index' AND tbl_name = ? AND sql IS NOT NULL \
             ORDER BY rowid DESC",
        )?;
        let mut dropped = Vec::new();
        for table in self.catalog.schema.tables.iter().filter(|table| table.audience.is_none()) {
            let indexes = select.query_map([&table.name], |row| Ok((row.get(0)?, row.get(1)?)))?;
            for (name, create) in indexes.collect::<Result<Vec<(String, String)>, _>>()? {
                self.connection.execute(&format!("DROP INDEX {}", quote(&name)), [])?;
                dropped.push(create);
            }
        }
        Ok(DroppedIndexes(dropped))
    }

    pub(crate) fn rebuild_index(&mut self, dropped: &mut DroppedIndexes) -> Result<()> {
        self.schema_version = None;
        let Some(create) = dropped.0.pop() else { return Ok(()) };
        self.connection.execute_batch(&create).map_err(|error| refusal("an index", error))
    }
}
