//! Picking, out of a part from the log, the changes that an audit asks about.

use circlestore_protocol::{Audience, Position};
use data_encoding::HEXLOWER;

use crate::{
    Error, OpenedPart, Result, RowChange, Value, WritePurpose,
    key::canonical,
    schema::{Collation, ColumnId, LATEST, Table, TableId},
    state::{catalog::Catalog, conflicts},
};

/// Some rows: all, a table's, or the one with a key.
#[derive(Debug, Clone, Default)]
pub struct RowFilter {
    /// The table and then its predecessors, each with the values that columns of its key must have.
    tables: Vec<(TableId, Vec<(ColumnId, Value)>)>,
    may_mistake_rows: bool,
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
    /// spell numbers as text, and blobs in hexadecimal.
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
        let wanted = Vec::from_iter(found.sent_key().map(|id| &found.columns[id]).zip(key));
        let key_in = |table: &Table| {
            let value = |id: ColumnId| {
                let column = found.column_in_place_of(table, &table.columns[id])?;
                let (_, value) = wanted.iter().find(|(it, _)| it.name == column.name)?;
                Some((id, (*value).clone()))
            };
            let values = Vec::from_iter(table.sent_key().filter_map(value));
            (key.is_empty() || !values.is_empty()).then_some((table.id, values))
        };
        let tables = [found].into_iter().chain(schema.predecessors_of(found));
        Ok(RowFilter {
            tables: tables.filter_map(key_in).collect(),
            may_mistake_rows: !key.is_empty() && schema.may_have_changed_keys(found),
        })
    }

    /// Whether the rows that pass the filter can only be in other audiences. This one's log may still have
    /// writes that asked for them, and lost.
    pub fn are_elsewhere(&self, filter: &RowFilter, audience: Audience) -> bool {
        let mut tables = filter
            .tables
            .iter()
            .map(|(id, _)| &self.catalog.schema()[*id]);
        !filter.passes_all() && !tables.any(|it| it.can_hold(audience))
    }

    /// Whether the migration at `position` may have changed rows that pass the filter.
    pub fn lists_migration(&self, position: Position, filter: &RowFilter) -> bool {
        let schema = self.catalog.schema();
        let mut tables = filter.tables.iter().filter_map(|(id, _)| schema.table(*id));
        filter.passes_all() || tables.any(|it| schema.may_have_written(it, position))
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
    let archived = purpose
        .archive_step()
        .map(|it| ("circlestore_archives", it.describe()));
    undone.into_iter().chain(archived).chain(resolved)
}

impl RowFilter {
    /// Whether it is for every table.
    pub fn passes_all(&self) -> bool {
        self.tables.is_empty()
    }

    /// Whether a migration may have changed keys, so that earlier writes to this key were to another row.
    pub fn may_mistake_rows(&self) -> bool {
        self.may_mistake_rows
    }

    fn passes(&self, table: &Table, change: &RowChange) -> bool {
        let value = |column| match change {
            // A key's columns are as old as their table, so no later column comes before them.
            RowChange::Insert { values, .. } => values.get(
                table
                    .sent_columns(table.since)
                    .position(|id| id == column)?,
            ),
            RowChange::Update { key, .. } | RowChange::Delete { key, .. } => {
                key.get(table.sent_key().position(|id| id == column)?)
            }
        };
        let matches = |&(column, ref wanted): &(ColumnId, Value)| {
            let key = table.primary_key.iter().find(|key| key.column == column);
            key.zip(value(column))
                .is_some_and(|(key, found)| is_same(found, wanted, key.collation))
        };
        let mut tables = self.tables.iter();
        self.passes_all() || tables.any(|(id, key)| *id == table.id && key.iter().all(matches))
    }
}

fn is_same(found: &Value, wanted: &Value, collation: Collation) -> bool {
    let canonical = |value: &Value| canonical(value, collation).unwrap_or_else(|| value.clone());
    if let (Value::Real(found), Value::Text(wanted)) = (found, wanted) {
        return wanted.parse() == Ok(*found);
    }
    match (canonical(found), canonical(wanted)) {
        (Value::Integer(found), Value::Text(wanted)) => wanted.parse() == Ok(found),
        (Value::Text(found), Value::Integer(wanted)) => found == wanted.to_string(),
        (Value::Blob(found), Value::Text(wanted)) => {
            let digits = wanted.to_ascii_lowercase().replace(['\'', '-'], "");
            digits.rsplit('x').next() == Some(&HEXLOWER.encode(&found))
        }
        (found, wanted) => found == wanted,
    }
}
