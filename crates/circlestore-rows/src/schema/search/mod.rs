//! A schema's FTS tables, which become search indexes on each device.
//!
//! No write carries an index's entries, and the checker never asks SQLite to create one, since
//! builds differ in their FTS modules and tokenizers. So an index decides no verdict.
//!
//! - `declaration` reads `CREATE VIRTUAL TABLE`.
//! - `feeds` works out which queries over synced tables give an index its entries.
//! - `replacements` finds the table and the columns that an app's own index follows after a rebuild.
//! - `writes` replaces the statements by which the app and its triggers would write to an index.

pub(super) mod declaration;
pub(super) mod feeds;
mod replacements;
pub(super) mod writes;

pub(crate) use declaration::DeclaredSearch;
pub(crate) use writes::{is_mentioned, is_named};

use serde::{Deserialize, Serialize};

use super::{ColumnId, Table, TableId, quote};

/// What a device needs in order to keep one search index.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SearchPlan {
    pub(crate) name: String,
    /// What follows `USING`: as it was declared, and then for a build that cannot create that.
    pub(crate) modules: Vec<String>,
    pub(crate) feeds: Vec<Feed>,
    /// Set if it keeps no copy of its text.
    pub(crate) content: Option<ContentColumns>,
    /// Its columns, as the app knows them.
    pub(super) columns: Vec<String>,
    /// The synced table that takes the app's writes, if nothing else feeds the index.
    pub(super) own_rows: Option<String>,
}

/// The synced columns that are an index's text, one for each of its own and under the same names. It
/// has an entry for each row of their table, under that row's rowid.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ContentColumns {
    pub(crate) table: TableId,
    pub(crate) columns: Vec<ColumnId>,
}

/// A query that gives an index some of its entries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Feed {
    /// The table of which `select` takes one row's primary key. Without one it takes nothing.
    pub(crate) table: Option<TableId>,
    pub(crate) select: String,
    /// The index's columns that the result fills.
    pub(crate) columns: Vec<String>,
    /// The tables in which a change to any row can change the result for any key.
    pub(crate) also_reads: Vec<TableId>,
}

impl SearchPlan {
    pub(crate) fn has_column(&self, name: &str) -> bool {
        self.columns.iter().any(|it| it.eq_ignore_ascii_case(name))
    }

    /// The synced table that holds its text, if nothing else feeds it.
    pub(crate) fn own_rows(&self) -> Option<&String> {
        self.own_rows.as_ref()
    }
}

impl Feed {
    /// One entry for each row of a table. `values` are expressions over the row.
    pub(crate) fn of_rows(table: &Table, values: &[String], columns: Vec<String>) -> Self {
        Self {
            table: Some(table.id),
            select: format!("SELECT {} {}", values.join(", "), from_row(table)),
            columns,
            also_reads: Vec::new(),
        }
    }
}

/// How the name of each [`keys_table`] begins.
pub(crate) const KEYS_OF_AN_INDEX: &str = "circlestore__keys_of_";

/// The table that says which entries of an index each row gave.
pub(crate) fn keys_table(index: &str) -> String {
    quote(&format!("{KEYS_OF_AN_INDEX}{index}"))
}

pub(crate) fn create_keys_sql(index: &str) -> String {
    format!(
        "CREATE TABLE IF NOT EXISTS {} (feed INTEGER, key BLOB, id INTEGER, hash INTEGER, \
         PRIMARY KEY (feed, key, id)) WITHOUT ROWID",
        keys_table(index)
    )
}

pub(crate) fn drop_sql(index: &str) -> String {
    let (keys, index) = (keys_table(index), quote(index));
    format!("DROP TABLE IF EXISTS {index}; DROP TABLE IF EXISTS {keys}")
}

/// `FROM … WHERE …` for the row whose primary key is the statement's parameters.
fn from_row(table: &Table) -> String {
    // The first comparison finds the row. The second keeps another spelling of its key from
    // indexing it twice.
    let terms = (1..).zip(&table.primary_key).map(|(at, key)| {
        let (column, collation) = (quote(&table.columns[key.column].name), key.collation.sql());
        format!("{column} = ?{at} COLLATE {collation} AND +{column} = ?{at} COLLATE BINARY")
    });
    let terms = terms.collect::<Vec<_>>().join(" AND ");
    format!("FROM main.{} WHERE {terms}", quote(&table.name))
}
