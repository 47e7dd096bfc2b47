//! Rows that were set aside and cannot come back yet, because another of their parents has gone meanwhile.
//!
//! They must not keep the others out. So a restore [carries them over](crate::Additions::carried_over) as its own conflicts.

use std::collections::{BTreeMap, BTreeSet};

use super::{other_rows::OtherRows, restore::row_of};
use crate::{
    Result,
    key::Key,
    schema::{LATEST, OnDelete},
    state::{
        kept::{Kept, Redoing},
        tables::Tables,
    },
};

/// Takes them out of `kept`, with their descendants. A row whose parent's key another row has taken is one of them.
pub(super) fn take_stranded(
    tables: Tables<'_>,
    kept: &mut Vec<Kept>,
    others: &OtherRows,
) -> Result<Vec<Kept>> {
    let catalog = tables.catalog();
    // The rows that wait for each parent which is not there, and the values by which each row can be referenced.
    let (mut waiting, mut values) = (BTreeMap::<Key, Vec<usize>>::new(), BTreeMap::new());
    let mut due = Vec::new();
    for (index, conflict) in kept
        .iter()
        .enumerate()
        .filter(|it| it.1.is_set_aside() || it.1.is_an_insert())
    {
        let Ok(Some(redo)) = conflict.redo(tables, Redoing::Drafting)? else {
            continue;
        };
        let (table, row) = row_of(tables, conflict.audience, &redo.change);
        let meant = conflict.identity(tables, (LATEST, &redo.change), &BTreeSet::new())?;
        let misled = others.misled(tables, (table, &row), &meant)?;
        values.insert(
            index,
            Vec::from_iter(catalog.referenced_values(table.id, &row)),
        );
        for (id, reference) in table
            .references_with_ids()
            .filter(|_| conflict.is_set_aside())
        {
            let Some(named) = reference
                .values(&row)
                .filter(|_| reference.holds_at(LATEST))
            else {
                continue;
            };
            let parent = Key::referenced(reference, &named);
            // A parent in the store comes back with the restore, or its conflicts would lose their copy of it.
            let is_in_the_circle =
                reference.parent_audience(&row, conflict.audience) == Some(conflict.audience);
            if reference.on_delete == OnDelete::SetNull {
                continue;
            } else if misled.contains(&id) {
                due.push(index);
            } else if is_in_the_circle && !tables.has_parent(id, &named)? {
                waiting.entry(parent).or_default().push(index);
            }
        }
    }
    let coming = BTreeSet::from_iter(values.values().flatten());
    due.extend(
        waiting
            .extract_if(.., |parent, _| !coming.contains(parent))
            .flat_map(|it| it.1),
    );
    let mut stranded = BTreeSet::new();
    while let Some(index) = due.pop() {
        stranded.insert(index);
        due.extend(
            values[&index]
                .iter()
                .filter_map(|it| waiting.remove(it))
                .flatten(),
        );
    }
    let mut indexes = 0..;
    Ok(kept
        .extract_if(.., |_| {
            indexes.next().is_some_and(|it| stranded.contains(&it))
        })
        .collect())
}
