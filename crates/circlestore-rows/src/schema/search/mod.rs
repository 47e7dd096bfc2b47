//! A schema's FTS tables, which become search indexes on each device.
//!
//! No write carries an index's entries, and the checker never asks SQLite to create one, since
//! builds differ in their FTS modules and tokenizers. So an index decides no verdict.
//!
//! - `condition` tells what a trigger's condition says of a row, where there is no `old`.
//! - `declaration` reads `CREATE VIRTUAL TABLE`.
//! - `feeds` works out which queries over synced tables give an index its entries.
//! - `own_row` tells whether a trigger's query reads no other row of the trigger's table.
//! - `replacements` finds the table and the columns that an app's own index follows after a rebuild.
//! - `surroundings` reads what else in a trigger decides its entry.
//! - `writes` replaces the statements by which the app and its triggers would write to an index.

pub(super) mod declaration;
pub(super) mod feeds;
mod own_row;
mod replacements;
mod surroundings;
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
    /// An UPDATE trigger, and its table, whose entries no INSERT trigger gives. A row does not show whether it has ever
    /// been updated, so such an index cannot be searched. A schema stores this after all the rest.
    #[serde(skip)]
    pub(crate) only_on_update: Option<(String, String)>,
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
    /// For a trigger's feed, what a device runs in the place of `select`. A schema stores these after all the rest.
    #[serde(skip)]
    pub(crate) as_triggered: Option<TriggeredQuery>,
}

/// A trigger's INSERT as a query, in which `new.column` compares just as it does in the trigger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TriggeredQuery {
    /// Its one value, if it has any, is what [`GATHER`] makes of the entries.
    pub(crate) select: String,
    pub(crate) on_taken: OnTaken,
}

/// What becomes of an entry whose rowid an earlier one has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum OnTaken {
    Fail,
    Ignore,
    Replace,
}

/// The aggregate function that packs a row's entries into one value. It takes the place of the rowid among an entry's
/// values, whether a later entry replaces one with that rowid, and then the values.
pub(crate) const GATHER: &str = "circlestore_entries";

/// The system tables and views whose changes an index follows. The last is only behind the others.
pub(crate) const DIRECTORY: [&str; 6] = [
    "circlestore_audiences",
    "circlestore_circles",
    "circlestore_former_users",
    "circlestore_members",
    "circlestore_users",
    "circlestore__members",
];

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
            as_triggered: None,
        }
    }

    /// The place of the rowid among its values, if it gives one.
    pub(crate) fn rowid_place(&self) -> Option<usize> {
        (self.columns.iter()).position(|it| it.eq_ignore_ascii_case("rowid"))
    }

    /// Whether it reads one of the [`DIRECTORY`].
    pub(crate) fn reads_the_directory(&self) -> bool {
        let select = self
            .as_triggered
            .as_ref()
            .map_or(&self.select, |it| &it.select);
        DIRECTORY.iter().any(|it| is_mentioned(it, select))
    }

    pub(crate) fn on_taken(&self) -> OnTaken {
        self.as_triggered
            .as_ref()
            .map_or(OnTaken::Fail, |it| it.on_taken)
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
         PRIMARY KEY (feed, key, id), UNIQUE (id, feed, key)) WITHOUT ROWID",
        keys_table(index)
    )
}

pub(crate) fn drop_sql(index: &str) -> String {
    let (keys, index) = (keys_table(index), quote(index));
    format!("DROP TABLE IF EXISTS {index}; DROP TABLE IF EXISTS {keys}")
}

/// `FROM … WHERE …` for the row whose primary key is the statement's parameters.
fn from_row(table: &Table) -> String {
    // The first comparison finds the row. The second keeps a key from before a change of its type from
    // indexing it twice.
    let terms = (1..).zip(&table.primary_key).map(|(at, key)| {
        let (column, collation) = (quote(&table.columns[key.column].name), key.collation.sql());
        format!("{column} = ?{at} COLLATE {collation} AND +{column} = ?{at} COLLATE {collation}")
    });
    let terms = terms.collect::<Vec<_>>().join(" AND ");
    format!("FROM main.{} WHERE {terms}", quote(&table.name))
}
