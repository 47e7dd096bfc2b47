//! Spelling out what a strict write's deletes take with them, so that it can insist on those rows
//! too.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Audience;

use crate::{
    Result, Value,
    key::Key,
    schema::{OnDelete, ReferenceId, Table},
    state::{edit::RowEdit, tables::Tables},
    value::Row,
};

/// The stored rows of one audience that reference it, each with its reference.
pub(super) fn children(
    tables: Tables<'_>,
    table: &Table,
    row: &Row,
    audience: Audience,
) -> Result<Vec<(ReferenceId, Row)>> {
    let mut found = Vec::new();
    let applies = |id: &&ReferenceId| {
        tables.catalog().schema()[id.child].can_hold(audience)
            && tables.catalog().reference(**id).dropped.is_none()
    };
    for &id in table.referenced_by.iter().filter(applies) {
        let columns = &tables.catalog().reference(id).parent_columns;
        let values: Vec<Value> = columns.iter().map(|key| row[key.column].clone()).collect();
        found.extend(
            tables
                .children(id, &values, audience)?
                .into_iter()
                .map(|child| (id, child)),
        );
    }
    Ok(found)
}

/// Adds a delete for each row that a cascade within one audience would remove. `tables` are as they
/// were before the edits.
pub(super) fn spell_out(tables: Tables<'_>, edits: Vec<RowEdit>) -> Result<Vec<RowEdit>> {
    let (catalog, schema) = (tables.catalog(), &tables.catalog().schema());
    let (mut by_key, mut kept_values, mut dead) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
    let mut written = BTreeMap::<Key, Vec<_>>::new();
    for edit in edits {
        let Some(row) = edit.row() else { continue };
        if edit.new.is_none() {
            dead.push((edit.table, row.clone()));
        } else if edit.old.is_none() {
            kept_values.extend(catalog.referenced_values(edit.table, row));
        }
        for (id, reference) in schema[edit.table].references_with_ids() {
            if let Some(values) = reference
                .values(row)
                .filter(|_| reference.dropped.is_none())
            {
                written
                    .entry(Key::referenced(reference, &values))
                    .or_default()
                    .push((id, row.clone()));
            }
        }
        by_key.insert(Key::primary(&schema[edit.table], row), edit);
    }
    while let Some((table, parent)) = dead.pop() {
        let Some(audience) = schema[table].audience_of(&parent) else {
            continue;
        };
        let mut found = children(tables, &schema[table], &parent, audience)?;
        let newcomers = catalog
            .referenced_values(table, &parent)
            .filter_map(|value| written.remove(&value))
            .flatten();
        found.extend(
            newcomers.filter(|(id, child)| schema[id.child].audience_of(child) == Some(audience)),
        );
        for (id, child) in found {
            let reference = catalog.reference(id);
            let value = Key::of(table, &reference.parent_columns, &parent);
            if reference.on_delete != OnDelete::Cascade || kept_values.contains(&value) {
                continue;
            }
            let unchanged = RowEdit {
                table: id.child,
                old: Some(child.clone()),
                new: Some(child.clone()),
            };
            let edit = by_key
                .entry(Key::primary(&schema[id.child], &child))
                .or_insert(unchanged);
            let still_references = |row: &mut Row| {
                reference
                    .values(row)
                    .is_some_and(|values| Key::referenced(reference, &values) == value)
            };
            dead.extend(
                edit.new
                    .take_if(still_references)
                    .map(|_| (id.child, child)),
            );
        }
    }
    Ok(by_key
        .into_values()
        .filter(|edit| edit.old != edit.new)
        .collect())
}
