//! The rows that a migration's author has computed its values from.
//!
//! A migration such as `UPDATE dose SET label = '2 g' WHERE id = 1` is right only while that dose is 2 g. So it
//! carries a hash of the tables that were read, and loses if they differ at its place in the log.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Hash};
use serde::{Deserialize, Serialize};

use crate::{
    Result, Rows, TableSet,
    schema::{Table, TableId, quote},
    state::digest::Sum,
};

/// Some tables, and the hash of the store's rows in them.
///
/// It must stay out of the migration's text. Checkpoints keep that for ever, and guesses at a dropped value could be
/// tested against the hash.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowsRead {
    tables: BTreeSet<TableId>,
    hash: Hash,
}

impl Rows {
    /// The present rows behind those of these names that are tables or views. `None` if there is no such table.
    pub fn rows_read(&self, names: &[String]) -> Result<Option<RowsRead>> {
        let exists = "SELECT 1 FROM pragma_table_list WHERE name = ? COLLATE NOCASE";
        let mut tables = BTreeSet::new();
        for name in names {
            if self.connection.prepare_cached(exists)?.exists([name])? {
                let read = self.tables_read_by(&format!("SELECT * FROM {}", quote(name)))?;
                let is_read = |table: &&Table| match &read {
                    TableSet::Only(names) => names.contains(&table.name),
                    TableSet::All => true,
                };
                tables.extend(self.tables_of_the_store().filter(is_read).map(|it| it.id));
            }
        }
        let hash = self.hash_of_rows(&tables)?;
        Ok((!tables.is_empty()).then_some(RowsRead { tables, hash }))
    }

    /// Whether those tables hold the same rows now.
    pub fn still_has(&self, read: &RowsRead) -> Result<bool> {
        Ok(self.hash_of_rows(&read.tables)? == read.hash)
    }

    fn hash_of_rows(&self, tables: &BTreeSet<TableId>) -> Result<Hash> {
        let mut sum = Sum::default();
        for table in (self.tables_of_the_store()).filter(|it| tables.contains(&it.id)) {
            self.tables().scan(table, Audience::Store, |row| {
                sum.add_row(&self.catalog, table.id, &row)
            })?;
        }
        Ok(sum.hash("circlestore 2027-01 rows that a migration has read"))
    }

    fn tables_of_the_store(&self) -> impl Iterator<Item = &Table> {
        let tables = self.catalog.schema().tables.iter();
        tables.filter(|it| it.past.dropped.is_none() && it.can_hold(Audience::Store))
    }
}
