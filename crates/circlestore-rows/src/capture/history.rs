//! Picking, out of a part from the log, the changes that an audit asks about.

use circlestore_protocol::Position;

use crate::{
    Error, OpenedPart, Result, RowChange, Value, WritePurpose,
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

    /// The changes of the part at `position` that pass the filter. An undo does if `has_deleted` says that
    /// the write which it names had such a change.
    pub fn logged_changes(
        &self,
        position: Position,
        part: &OpenedPart,
        filter: &RowFilter,
        has_deleted: impl FnOnce(Position) -> bool,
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
        // As in the outbox. These stand for the changes that a restore or an undo only names, too.
        let purpose = &part.terms.purpose;
        let undoes = matches!(purpose, WritePurpose::Undo(it) if has_deleted(it.position));
        let named = named_records(purpose).filter(|_| undoes || filter.passes_all());
        let named = named.map(|(table, content)| LoggedChange {
            table: table.into(),
            change: "delete",
            content,
        });
        logged.chain(named).collect()
    }
}

/// What a write uses up of deleted rows and conflicts, each as the name of its system table and a JSON object.
pub(super) fn named_records(
    purpose: &WritePurpose,
) -> impl Iterator<Item = (&'static str, String)> + use<> {
    let undone = match purpose {
        WritePurpose::Undo(undone) => {
            let (position, rows) = (undone.position, purpose.undone_rows());
            Some(format!(r#"{{"position":{position},"rows":{rows}}}"#))
        }
        _ => None,
    };
    let resolved = purpose.resolved().into_iter();
    let resolved = resolved.map(|at| ("circlestore_conflicts", format!(r#"{{"position":{at}}}"#)));
    let undone = undone.map(|it| ("circlestore_deletions", it));
    undone.into_iter().chain(resolved)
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
