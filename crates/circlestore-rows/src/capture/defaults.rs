//! `ON DELETE SET DEFAULT`, which a write must carry since no reader derives it.
//!
//! It is no change of its author's own. So a lost write's conflicts leave it out, and a retry runs it on today's rows.

use std::collections::BTreeSet;

use super::retried_keys::{Edits, edit_of};
use crate::{
    Error, Result, Value,
    key::Key,
    schema::{ColumnId, LATEST, OnDelete, Table},
    state::{deletions::legacy::defaults_in, edit::RowEdit, tables::Tables},
    value::Row,
};

/// An updated row as it would be without that action, or SET NULL, for the parents whose values are `gone`.
pub(super) fn take_back(
    tables: Tables<'_>,
    table: &Table,
    (old, mut new): (&Row, Row),
    gone: &BTreeSet<Key>,
) -> Result<Row> {
    for reference in table
        .references
        .iter()
        .filter(|it| it.sets_default || it.on_delete == OnDelete::SetNull)
    {
        if (reference.values(old)).is_some_and(|it| gone.contains(&Key::referenced(reference, &it)))
        {
            let defaults = defaults_in(tables, table, &new)?;
            let is_reset = |&id: &ColumnId| match table.columns[id].default {
                Some(_) if reference.sets_default => defaults.iter().any(|it| it.0 == id),
                _ => new[id].is_null(),
            };
            if (reference.columns.iter()).all(|id| new[*id] == old[*id] || is_reset(id)) {
                (reference.columns.iter()).for_each(|&id| new[id] = old[id].clone());
            }
        }
    }
    Ok(new)
}

/// Runs it for the rows that these edits delete, and for those that their cascades take. Returns whether it reached any.
pub(super) fn run(tables: Tables<'_>, edits: &mut Edits) -> Result<bool> {
    let (catalog, schema) = (tables.catalog(), tables.catalog().schema());
    if !(schema.tables.iter().flat_map(|it| &it.references)).any(|it| it.sets_default) {
        return Ok(false);
    }
    let deleted = |it: &RowEdit| Some((&schema[it.table], it.deleted()?.clone()));
    let mut due = Vec::from_iter(edits.values().filter_map(deleted));
    let (mut gone, mut orphans) = (BTreeSet::new(), Vec::new());
    while let Some((table, parent)) = due.pop() {
        if !gone.insert(Key::primary(table, &parent)) {
            continue;
        }
        let audience = table.audience_of(&parent).ok_or(Error::STRAY_ROW)?;
        for key in catalog.referenced_keys(table.id) {
            let holding = key
                .references
                .iter()
                .filter(|&&it| catalog.reference(it).holds_at(LATEST));
            for (&id, values) in holding.filter_map(|id| Some((id, key.values(&parent)?))) {
                let (table, reference) = (&schema[id.child], catalog.reference(id));
                for child in tables.children(id, &values, audience)? {
                    let edit = edits.get(&Key::primary(table, &child));
                    if edit.is_some_and(|it| it.changes_any(&reference.columns)) {
                        continue;
                    } else if reference.on_delete == OnDelete::Cascade {
                        due.push((table, child));
                    } else if reference.sets_default {
                        orphans.push((id, child));
                    }
                }
            }
        }
    }
    orphans.retain(|(id, child)| !gone.contains(&Key::primary(&schema[id.child], child)));
    for (id, child) in &orphans {
        let (table, reference) = (&schema[id.child], catalog.reference(*id));
        let defaults = reference
            .columns
            .iter()
            .map(|&it| default_of(tables, table, it, child));
        let mut values: Vec<_> = defaults.collect::<Result<_>>()?;
        // The parent has them as their columns' affinity makes them.
        if let Some(parent) = tables.parent(*id, &values)? {
            let spelled = reference
                .parent_columns
                .iter()
                .map(|it| parent[it.column].clone());
            values = spelled.collect();
        }
        if let Some(row) = &mut edit_of(tables, edits, table, child)?.new {
            (reference.columns.iter().zip(values)).for_each(|(&id, value)| row[id] = value);
        }
    }
    Ok(!orphans.is_empty())
}

fn default_of(tables: Tables<'_>, table: &Table, id: ColumnId, row: &Row) -> Result<Value> {
    if table.is_audience_column(id) {
        return Ok(row[id].clone());
    }
    let select = format!(
        "SELECT {}",
        table.columns[id].default.as_deref().unwrap_or("NULL")
    );
    let value = tables
        .connection()
        .query_one(&select, [], |it| Ok(Value::from_sql(it.get_ref(0)?)))?;
    value.ok_or(Error::InvalidText)
}
