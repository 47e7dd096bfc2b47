//! Rows on their way from an existing database, and their share of the digest.

use std::sync::Arc;

use super::CopyPlan;
use crate::{
    Error, Value,
    schema::{ColumnId, Table, TableId},
    state::{catalog::Catalog, digest::Sum},
    value::Row,
};

/// A key's text is cut to this length in a message.
const SHOWN_CHARACTERS: usize = 80;

/// Some rows of one table.
pub struct RowBatch {
    pub(super) table: TableId,
    pub(super) rows: Vec<Row>,
    /// One for each row, if the table has a rowid beside its key and the source has one too.
    pub(super) rowids: Vec<i64>,
    /// The columns that the source lacks, each with a query for its default. They are NULL until it is inserted.
    pub(super) defaults: Vec<(ColumnId, String)>,
}

impl RowBatch {
    /// How many rows it has.
    pub fn row_count(&self) -> usize {
        self.rows.len()
    }
}

/// The share in the digest of some of the copied rows. Shares add up in any order.
pub struct CopiedDigest {
    catalog: Arc<Catalog>,
    sum: Sum,
}

impl CopiedDigest {
    /// The share of no rows.
    pub fn new(plan: &CopyPlan) -> Self {
        Self {
            catalog: plan.catalog().clone(),
            sum: Sum::default(),
        }
    }

    /// Takes a batch that has been inserted, since that may have converted some values.
    pub fn add(&mut self, batch: &RowBatch) {
        for row in &batch.rows {
            self.sum.add_row(&self.catalog, batch.table, row);
        }
    }

    pub(super) fn sum(&self) -> &Sum {
        &self.sum
    }
}

/// Says which row broke a rule. `rowid` is its rowid in the source, where that is not its key.
pub(super) fn blame(table: &Table, row: &Row, rowid: Option<i64>, cause: Error) -> Error {
    let key = table.primary_key.iter().map(|key| {
        let name = match table.hidden_key() == Some(key.column) {
            true => "rowid",
            false => &table.columns[key.column].name,
        };
        format!("{name} = {}", shown(&row[key.column]))
    });
    let rowid = rowid.map(|rowid| format!("rowid = {rowid}"));
    Error::BadRow {
        table: table.name.clone(),
        key: key.chain(rowid).collect::<Vec<_>>().join(", "),
        cause: cause.into(),
    }
}

/// Much as SQL would write it.
pub(super) fn shown(value: &Value) -> String {
    let text = match value {
        Value::Null => return "NULL".into(),
        Value::Integer(integer) => return integer.to_string(),
        Value::Real(real) => return format!("{real:?}"),
        Value::Text(text) => format!("'{}'", text.escape_debug()),
        Value::Blob(bytes) => format!("x'{}'", data_encoding::HEXLOWER.encode(bytes)),
    };
    match text.char_indices().nth(SHOWN_CHARACTERS) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text,
    }
}
