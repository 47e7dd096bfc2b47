//! The schema rules: whoever can read a row can check it.

mod error;
mod model;

use circlestore_protocol::Position;
pub use error::*;
pub use model::*;
use serde::{Deserialize, Serialize};

/// A schema that keeps every rule. A device stores it serialised, and does not check it again.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// The app's tables, each at the index of its id.
    pub tables: Vec<Table>,
    install: Vec<String>,
}

impl Schema {
    /// Checks a schema file, and reports every rule that it breaks.
    pub fn check(_sql: &str) -> Result<Self, SchemaErrors> {
        todo!()
    }

    /// Splits a schema file into its definitions, which go in the log, and its seed rows.
    pub fn split(_sql: &str) -> (String, String) {
        todo!()
    }

    /// The schema after the migration at `position`, and the statements that take a device there.
    pub fn migrate(&self, _ddl: &str, _position: Position) -> Result<(Self, Vec<String>), SchemaErrors> {
        todo!()
    }

    /// The statements that create this schema, aside twins included, in an empty database.
    pub fn install_sql(&self) -> &[String] {
        &self.install
    }

    /// The table with this id, which may come from a peer.
    pub fn table(&self, id: TableId) -> Option<&Table> {
        self.tables.get(usize::from(id.0))
    }

    /// The table with this name, in any ASCII case.
    pub fn table_named(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name.eq_ignore_ascii_case(name))
    }

    /// The references whose parent is `table`, each with the table that declares it, in a fixed order.
    pub fn children<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = (&'a Table, &'a Reference)> {
        table.referenced_by.iter().map(|id| {
            let child = &self[id.child];
            (child, &child.references[id.index])
        })
    }
}

/// For ids that come from this schema. [`Schema::table`] is for those that come from a peer.
impl std::ops::Index<TableId> for Schema {
    type Output = Table;

    fn index(&self, id: TableId) -> &Table {
        &self.tables[usize::from(id.0)]
    }
}

/// An identifier as SQL writes it, whatever characters it holds.
pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
