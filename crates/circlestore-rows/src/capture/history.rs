//! Picking, out of a part from the log, the changes that an audit asks about.

use circlestore_protocol::Position;

use crate::{
    Error, OpenedPart, Result, RowChange, Value,
    key::canonical,
    schema::{Collation, LATEST, Table, TableId},
    state::{catalog::Catalog, conflicts},
};

/// Some rows: all, a table's, or the one with a key.
#[derive(Debug, Clone, Default)]
pub struct RowFilter {
    table: Option<TableId>,
    key: Vec<Value>,
}

/// One change that a write asked for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LoggedChange {
    /// The table's name today, or when it was dropped.
    pub table: String,
    /// `insert`, `update` or `delete`.
    pub change: &'static str,
    /// A JSON object, as in `circlestore_conflicts`: the row, or its key and what changed, or only
    /// its key.
    pub content: String,
}

/// Describes the changes of logged writes by the names in the schema.
pub struct LogDescriber<'a> {
    catalog: &'a Catalog,
}

impl<'a> LogDescriber<'a> {
    pub(crate) fn new(catalog: &'a Catalog) -> Self {
        Self { catalog }
    }

    /// A table's rows, or with `key` one of them. The key leaves out the audience column, and may
    /// spell numbers as text.
    pub fn row_filter(&self, table: &str, key: &[Value]) -> Result<RowFilter> {
        let schema = self
            .catalog
            .installed_schema()
            .ok_or(Error::StoreReloading)?;
        let found = schema
            .table_named(table)
            .ok_or_else(|| Error::UnknownTable(table.into()))?;
        if !key.is_empty() && key.len() != found.sent_key().count() {
            return Err(Error::WrongParameters { given: key.len() });
        }
        Ok(RowFilter {
            table: Some(found.id),
            key: key.to_vec(),
        })
    }

    /// The changes of the part at `position` that pass the filter.
    pub fn logged_changes(
        &self,
        position: Position,
        part: &OpenedPart,
        filter: &RowFilter,
    ) -> Vec<LoggedChange> {
        let logged = part.changes_and_reads().filter_map(|(change, read)| {
            let table = self
                .catalog
                .schema()
                .table(change.table())
                .filter(|table| filter.passes(table, change))?;
            let named_at = table
                .past
                .dropped
                .map_or(LATEST, |at| Position(at.0.saturating_sub(1)));
            let content = conflicts::content(Some(table), position, change, read);
            Some(LoggedChange {
                table: table.name_at(named_at).into_owned(),
                change: change.kind(),
                content,
            })
        });
        // As in the outbox. It stands for the changes that a restore only names, too.
        let resolved = part
            .terms
            .purpose
            .resolved()
            .into_iter()
            .filter(|_| filter.passes_all())
            .map(|position| LoggedChange {
                table: "circlestore_conflicts".into(),
                change: "delete",
                content: format!(r#"{{"position":{position}}}"#),
            });
        logged.chain(resolved).collect()
    }
}

impl RowFilter {
    /// Whether it is for every table.
    pub fn passes_all(&self) -> bool {
        self.table.is_none()
    }

    fn passes(&self, table: &Table, change: &RowChange) -> bool {
        let value = |(at, column)| match change {
            // A key's columns are as old as their table, so no later column comes before them.
            RowChange::Insert { values, .. } => values.get(
                table
                    .sent_columns(table.since)
                    .position(|id| id == column)?,
            ),
            RowChange::Update { key, .. } | RowChange::Delete { key, .. } => key.get(at),
        };
        let matches = |((at, column), wanted)| {
            let key = table.primary_key.iter().find(|key| key.column == column);
            key.zip(value((at, column)))
                .is_some_and(|(key, found)| is_same(found, wanted, key.collation))
        };
        self.table.is_none_or(|id| id == table.id)
            && table.sent_key().enumerate().zip(&self.key).all(matches)
    }
}

fn is_same(found: &Value, wanted: &Value, collation: Collation) -> bool {
    let canonical = |value: &Value| canonical(value, collation).unwrap_or_else(|| value.clone());
    match (canonical(found), canonical(wanted)) {
        (Value::Integer(found), Value::Text(wanted)) => wanted.parse() == Ok(found),
        (Value::Real(found), Value::Text(wanted)) => wanted.parse() == Ok(found),
        (found, wanted) => found == wanted,
    }
}
