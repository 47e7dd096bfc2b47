//! The change feed, in plain data.

use circlestore::Value;
use serde::Serialize;

use crate::value::{write_row, write_value};

/// As [`circlestore::FeedPage`].
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs)]
pub struct FeedPage {
    pub batches: Vec<FeedBatch>,
    pub more: bool,
}

/// As [`circlestore::FeedBatch`], with the fields of its kind.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs)]
pub struct FeedBatch {
    pub cursor: String,
    pub kind: String,
    pub position: u64,
    pub write: Option<String>,
    pub author: Option<String>,
    pub audience: Option<String>,
    pub partial: bool,
    pub tables: Vec<FeedTable>,
    pub changes: Vec<FeedChange>,
    pub erased: bool,
}

/// As [`circlestore::FeedChange`]. Each SDK makes rows of `columns` and the values.
#[derive(Debug, Clone, Serialize)]
#[serde(rename_all = "camelCase")]
#[allow(missing_docs)]
pub struct FeedChange {
    pub audience: String,
    pub table: String,
    pub change: String,
    pub columns: Vec<String>,
    #[serde(serialize_with = "write_row")]
    pub before_values: Option<Vec<Value>>,
    #[serde(serialize_with = "write_row")]
    pub after_values: Option<Vec<Value>>,
}

/// As [`circlestore::FeedTable`].
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs)]
pub struct FeedTable {
    pub id: String,
    pub name: String,
    pub columns: Vec<FeedColumn>,
}

/// As [`circlestore::FeedColumn`].
#[derive(Debug, Clone, Serialize)]
#[serde(rename_all = "camelCase")]
#[allow(missing_docs)]
pub struct FeedColumn {
    pub id: String,
    pub name: String,
    pub declared_type: String,
    pub key: bool,
    #[serde(serialize_with = "write_value")]
    pub earlier_value: Value,
}

impl From<circlestore::FeedPage> for FeedPage {
    fn from(page: circlestore::FeedPage) -> Self {
        Self {
            batches: page.batches.into_iter().map(Into::into).collect(),
            more: page.more,
        }
    }
}

impl From<circlestore::FeedBatch> for FeedBatch {
    fn from(batch: circlestore::FeedBatch) -> Self {
        let (write, author) = batch.kind.write().unzip();
        Self {
            cursor: batch.cursor.to_string(),
            kind: batch.kind.name().into(),
            position: batch.position.0,
            write: write.map(|it| it.to_string()),
            author: author.map(|it| it.to_string()),
            audience: batch.kind.audience().map(|it| it.to_string()),
            erased: batch.has_erased_changes,
            partial: batch.kind.is_partial(),
            tables: batch.tables.iter().map(|it| (&**it).into()).collect(),
            changes: batch.changes.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<circlestore::FeedChange> for FeedChange {
    fn from(change: circlestore::FeedChange) -> Self {
        Self {
            audience: change.audience.to_string(),
            table: change.table.name.clone(),
            change: change.name().into(),
            columns: change
                .table
                .columns
                .iter()
                .map(|it| it.name.clone())
                .collect(),
            before_values: change.before,
            after_values: change.after,
        }
    }
}

impl From<&circlestore::FeedTable> for FeedTable {
    fn from(table: &circlestore::FeedTable) -> Self {
        let columns = table.columns.iter().cloned().map(|it| FeedColumn {
            id: it.id,
            name: it.name,
            declared_type: it.declared_type,
            key: it.is_key,
            earlier_value: it.earlier_value,
        });
        Self {
            id: table.id.clone(),
            name: table.name.clone(),
            columns: columns.collect(),
        }
    }
}
