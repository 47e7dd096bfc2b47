//! Retrying an update of a primary key, on the row and the children that there are today.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    cascades,
    departures::Departure,
    key_updates::{self, KeyUpdate},
    meaning::Rekeyed,
};
use crate::{
    Error, Loss, Result, Value,
    key::Key,
    schema::{LATEST, OnDelete, OnUpdate, Table, TableId},
    state::{edit::RowEdit, tables::Tables},
    value::{Row, pack},
};

/// Edits by the keys that their rows have in the tables.
pub(super) type Edits = BTreeMap<Key, RowEdit>;

/// Runs the ON UPDATE actions of the edits that give their rows other keys, and makes each of those a delete and an
/// insert. Returns their keys.
pub(super) fn follow_new_keys(tables: Tables<'_>, edits: &mut Edits) -> Result<Rekeyed> {
    let (catalog, schema) = (tables.catalog(), tables.catalog().schema());
    let has_a_new_key = |key: &Key, edit: &RowEdit| {
        (edit.new.as_ref()).is_some_and(|new| Key::primary(&schema[edit.table], new) != *key)
    };
    let due = edits.iter().filter(|(key, edit)| has_a_new_key(key, edit));
    let mut due = Vec::from_iter(due.map(|(key, _)| key.clone()));
    while let Some(key) = due.pop() {
        let RowEdit {
            table,
            old: Some(old),
            new: Some(new),
        } = edits[&key].clone()
        else {
            continue;
        };
        let update = KeyUpdate { table, old, new };
        for (id, reference) in update.references(catalog) {
            for child in update.children(tables, id)? {
                let edit = edit_of(tables, edits, &schema[id.child], &child)?;
                let columns = || reference.columns.iter().copied();
                let is_left = |row: &&mut Row| columns().all(|id| row[id] == child[id]);
                let Some(row) = edit.new.as_mut().filter(is_left) else {
                    continue;
                };
                let values = update.values_for_children(reference).ok_or_else(|| {
                    match reference.on_update {
                        OnUpdate::SetDefault => Error::CannotRestore(
                            "a row has come to reference the key that it updates; run the UPDATE again",
                        ),
                        _ => Loss::RowStillReferenced.because(format!(
                            "{}, whose key this write updates",
                            catalog.describe_reference(id)
                        )),
                    }
                })?;
                columns()
                    .zip(values)
                    .for_each(|(id, value)| row[id] = value);
                due.push(Key::primary(&schema[id.child], &child));
            }
        }
        let departure = RowEdit {
            table,
            old: Some(update.old.clone()),
            new: None,
        };
        key_updates::check_edit(catalog, &departure, Some(&Departure::Rekeyed(update)))?;
    }

    let taken = edits.iter().filter(|(key, edit)| has_a_new_key(key, edit));
    let taken =
        taken.filter_map(|(_, it)| edits.get(&Key::primary(&schema[it.table], it.new.as_ref()?)));
    let displaced = Vec::from_iter(taken.filter_map(|it| Some((it.table, it.deleted()?.clone()))));
    run_delete_actions(tables, edits, displaced)?;

    let leaving = edits
        .iter_mut()
        .filter(|(key, edit)| has_a_new_key(key, edit));
    let arrivals =
        Vec::from_iter(leaving.filter_map(|(key, it)| Some((key.clone(), it.new.take()?))));
    let mut rekeyed = Rekeyed::default();
    for (first, row) in arrivals {
        let table = first.table(schema);
        rekeyed.0.push((first, Key::primary(table, &row)));
        if (edit_of(tables, edits, table, &row)?.new.replace(row)).is_some() {
            let taken = format!("{} already has a row with the new key", table.name);
            return Err(Loss::DuplicateKey.because(taken));
        }
    }
    Ok(rekeyed)
}

/// Readers run no action for a deleted row whose key another has taken, so the write must carry them.
fn run_delete_actions(
    tables: Tables<'_>,
    edits: &mut Edits,
    mut deleted: Vec<(TableId, Row)>,
) -> Result<()> {
    let (catalog, schema) = (tables.catalog(), tables.catalog().schema());
    let mut survivors = Vec::new();
    while let Some((table, parent)) = deleted.pop() {
        let audience = schema[table].audience_of(&parent);
        let audience = audience.ok_or(Error::Damaged("audience column"))?;
        for (id, child) in cascades::children(tables, &schema[table], &parent, audience)? {
            let reference = catalog.reference(id);
            let edit = edit_of(tables, edits, &schema[id.child], &child)?;
            if edit.changes_any(&reference.columns) {
                continue;
            } else if reference.on_delete == OnDelete::Cascade {
                edit.new = None;
                deleted.push((id.child, child));
            } else {
                survivors.push((id, child));
            }
        }
    }
    for (id, child) in survivors {
        let reference = catalog.reference(id);
        let Some(row) = &mut edit_of(tables, edits, &schema[id.child], &child)?.new else {
            continue;
        };
        if reference.on_delete != OnDelete::SetNull {
            let reference = catalog.describe_reference(id);
            return Err(
                Loss::RowStillReferenced.because(format!("{reference}, which this write deletes"))
            );
        }
        reference
            .columns
            .iter()
            .for_each(|&id| row[id] = Value::Null);
    }
    Ok(())
}

pub(super) fn edit_of<'e>(
    tables: Tables<'_>,
    edits: &'e mut Edits,
    table: &Table,
    like: &Row,
) -> Result<&'e mut RowEdit> {
    let old = tables.row(table, like)?;
    Ok(edits.entry(Key::primary(table, like)).or_insert(RowEdit {
        table: table.id,
        new: old.clone(),
        old,
    }))
}

/// Before format 7, conflicts kept an update of a key as a delete and an insert. This refuses to retry such a pair unless
/// the inserted row is the deleted one as it is today, and all its children are dealt with.
pub(super) fn refuse_stale_pairs(tables: Tables<'_>, edits: &Edits) -> Result<()> {
    let schema = tables.catalog().schema();
    let content = |table: &Table, row: &Row| {
        let columns = table
            .changeable_columns(LATEST)
            .filter(|&id| !table.is_key(id));
        pack(Vec::new(), &Vec::from_iter(columns.map(|id| &row[id])))
    };
    let mut inserted = BTreeMap::<_, BTreeSet<_>>::new();
    for edit in edits.values() {
        if let (None, Some(row)) = (&edit.old, &edit.new) {
            (inserted.entry(edit.table).or_default()).insert(content(&schema[edit.table], row));
        }
    }
    for edit in edits.values().filter(|it| it.new.is_none()) {
        let table = &schema[edit.table];
        let (Some(old), Some(inserted)) = (&edit.old, inserted.get(&edit.table)) else {
            continue;
        };
        let audience = table
            .audience_of(old)
            .ok_or(Error::Damaged("audience column"))?;
        let mut children = cascades::children(tables, table, old, audience)?.into_iter();
        if !inserted.contains(&content(table, old))
            || !children.all(|(id, row)| edits.contains_key(&Key::primary(&schema[id.child], &row)))
        {
            return Err(Error::CannotRestore(
                "it may be the update of a key, and would take back what has been written since; make the change again",
            ));
        }
    }
    Ok(())
}
