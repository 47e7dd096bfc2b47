//! A copy of the store's rows in one table, as they were before a migration.
//!
//! It is a table in the device's own database, so it takes no memory and is encrypted like the rest.

use circlestore_protocol::Audience;
use rusqlite::Connection;

use super::tables::{Tables, in_audience, read_row};
use crate::{
    Result,
    schema::{Table, TableId, quote},
    value::Row,
};

pub(crate) struct EarlierRows {
    pub table: TableId,
    name: String,
}

impl EarlierRows {
    /// `tables` are those from before the migration. A table that it creates gets an empty copy.
    pub fn copy(tables: Tables<'_>, after: &Table) -> Result<Self> {
        let name = format!("circlestore__earlier_{}", after.id.0);
        let before = tables.catalog().schema().table(after.id);
        let table = before.unwrap_or(after);
        let columns: Vec<_> = (0..table.columns.len())
            .map(|id| format!("c{id}"))
            .collect();
        let key = table.primary_key.iter();
        let key: Vec<_> = key
            .map(|key| format!("c{} COLLATE {}", key.column, key.collation.sql()))
            .collect();
        let (columns, key) = (columns.join(", "), key.join(", "));
        let create = format!("CREATE TABLE {name} ({columns}, PRIMARY KEY ({key})) WITHOUT ROWID");
        tables.connection().execute(&create, [])?;
        if let Some(table) = before {
            let select = &tables.statements(table).select_all;
            let fill = format!("INSERT INTO {name} {select} WHERE {}", in_audience(table));
            tables
                .connection()
                .execute(&fill, [Audience::Store.to_string()])?;
        }
        Ok(Self {
            table: after.id,
            name,
        })
    }

    /// Visits each, in the order of their keys, with the columns that have been added since.
    pub fn scan(&self, tables: Tables<'_>, mut visit: impl FnMut(Row) -> Result<()>) -> Result<()> {
        let defaults = tables.catalog().defaults(self.table);
        let mut select = tables
            .connection()
            .prepare(&format!("SELECT * FROM {}", self.name))?;
        for row in select.query_and_then([], read_row)? {
            let mut row = row?;
            row.extend(defaults.iter().skip(row.len()).cloned());
            visit(row)?;
        }
        Ok(())
    }

    /// Visits the rows that the table has now, and whose keys it did not have.
    pub fn scan_newcomers(
        &self,
        tables: Tables<'_>,
        mut visit: impl FnMut(Row) -> Result<()>,
    ) -> Result<()> {
        let (table, name) = (&tables.catalog().schema()[self.table], &self.name);
        // The plus takes away the column's affinity, which would keep SQLite from using the key.
        let same = table.primary_key.iter().map(|key| {
            let (ours, theirs) = (quote(&table.name), quote(&table.columns[key.column].name));
            format!(
                "{name}.c{} = +{ours}.{theirs} COLLATE {}",
                key.column,
                key.collation.sql()
            )
        });
        let mut select = tables.connection().prepare(&format!(
            "{} WHERE NOT EXISTS (SELECT 1 FROM {name} WHERE {})",
            tables.statements(table).select_all,
            same.collect::<Vec<_>>().join(" AND ")
        ))?;
        select
            .query_and_then([], read_row)?
            .try_for_each(|row| visit(row?))
    }

    pub fn discard(self, connection: &Connection) -> Result<()> {
        Ok(connection.execute_batch(&format!("DROP TABLE {}", self.name))?)
    }
}
