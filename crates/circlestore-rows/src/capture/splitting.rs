//! Spreading more inserts than one write can carry over several, so that each row comes after those
//! it references.

use std::collections::{BTreeMap, BTreeSet};

use super::{Draft, Sandbox, arrivals::Arrivals, recorder, restore::SPELLED_OUT_BYTES};
use crate::{
    Result,
    key::Key,
    local::LocalTables,
    schema::{LATEST, TableId},
    state::{catalog::Catalog, deleted_parents::parent_keys, edit::RowEdit, tables::Tables},
    value::{Row, pack},
};

/// Some of a new store's first rows, which fit in one write and reference none that comes later.
#[derive(Debug)]
pub struct FirstRows(Vec<RowEdit>);

/// As `finish_capture`, for a store that had no rows before and may now
/// have any number. The result is to be queued in this order.
pub(crate) fn finish_first_capture(
    tables: Tables<'_>,
    sandbox: &Sandbox,
    local_tables: &LocalTables,
) -> Result<Vec<FirstRows>> {
    let edits = recorder::take_edits(tables, sandbox, local_tables)?.edits;
    let writes = if fits_in_one_write(tables.catalog(), &edits) {
        vec![edits]
    } else {
        split(tables.catalog(), edits)
    };
    Ok(writes
        .into_iter()
        .filter(|edits| !edits.is_empty())
        .map(FirstRows)
        .collect())
}

/// The write that inserts them. Those before them must be shown already.
pub(crate) fn draft_first_rows(tables: Tables<'_>, FirstRows(edits): FirstRows) -> Result<Draft> {
    let arrivals = Arrivals {
        are_first: true,
        ..Arrivals::default()
    };
    Draft::new(tables, edits, &arrivals, false)
}

pub(super) fn fits_in_one_write(catalog: &Catalog, inserts: &[RowEdit]) -> bool {
    inserts
        .iter()
        .map(|it| bytes_of(catalog, it))
        .sum::<usize>()
        <= SPELLED_OUT_BYTES
}

/// The inserts of each write, in order. Rows whose references form a cycle stay together, however
/// large they are.
pub(super) fn split(catalog: &Catalog, inserts: Vec<RowEdit>) -> Vec<Vec<RowEdit>> {
    let groups = in_order(catalog, inserts).into_iter();
    in_writes(groups.map(|group| (group.iter().map(|it| bytes_of(catalog, it)).sum(), group)))
}

/// Puts groups of so many bytes into as few writes as their order allows.
pub(super) fn in_writes<T>(groups: impl Iterator<Item = (usize, Vec<T>)>) -> Vec<Vec<T>> {
    let (mut writes, mut room) = (Vec::<Vec<T>>::new(), 0);
    for (bytes, group) in groups {
        match writes.last_mut().filter(|_| bytes <= room) {
            Some(last) => last.extend(group),
            None => {
                writes.push(group);
                room = SPELLED_OUT_BYTES;
            }
        }
        room = room.saturating_sub(bytes);
    }
    writes
}

/// At least the size of the insert, which has the row's values, its table, its kind and its identity.
pub(super) fn bytes_of(catalog: &Catalog, edit: &RowEdit) -> usize {
    const FOR_A_BORN: usize = 16;
    let table = &catalog.schema()[edit.table];
    let borns = 1 + table.references.len() + catalog.referenced_keys(table.id).len();
    pack(Vec::new(), &(edit.table, &edit.new)).len() + borns * FOR_A_BORN
}

/// The rows in groups, none of which references a later one or takes a unique value from it. A group is one row,
/// unless those form a cycle.
pub(super) fn in_order(catalog: &Catalog, edits: Vec<RowEdit>) -> Vec<Vec<RowEdit>> {
    let rows = || {
        edits
            .iter()
            .enumerate()
            .filter_map(|(index, edit)| Some((index, edit.table, edit.new.as_ref()?)))
    };
    let owners: BTreeMap<_, _> = rows()
        .flat_map(|(index, table, row)| {
            catalog
                .referenced_values(table, row)
                .map(move |key| (key, index))
        })
        .collect();
    let mut parents = vec![Vec::new(); edits.len()];
    for (index, table, row) in rows() {
        parents[index].extend(
            parent_keys(&catalog.schema()[table], row, LATEST)
                .filter_map(|key| owners.get(&key).copied()),
        );
    }
    let former = edits.iter().enumerate();
    let former = former.filter_map(|(index, edit)| Some((index, edit.table, edit.old.as_ref()?)));
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for (index, table, row) in former {
        unique_values(catalog, table, row)
            .for_each(|it| holders.entry(it).or_default().push(index));
    }
    for (index, table, row) in rows().filter(|_| !holders.is_empty()) {
        let givers = unique_values(catalog, table, row).filter_map(|it| holders.get(&it));
        // Several rows share a value only outside a partial index.
        parents[index].extend(
            givers
                .filter(|it| it.len() == 1 && it[0] != index)
                .flatten(),
        );
    }

    // A depth-first search, with a stack of its own since a chain of parents can be as long as a
    // table.
    let (mut order, mut is_seen) = (Vec::new(), vec![false; edits.len()]);
    for root in 0..edits.len() {
        let mut stack = vec![(root, false)];
        while let Some((index, has_its_parents)) = stack.pop() {
            if has_its_parents {
                order.push(index);
            } else if !std::mem::replace(&mut is_seen[index], true) {
                stack.push((index, true));
                stack.extend(parents[index].iter().map(|&parent| (parent, false)));
            }
        }
    }

    // Only a row in a cycle still has a parent after it, and its group goes on until that parent
    // has come.
    let (mut edits, mut awaited): (Vec<_>, _) =
        (edits.into_iter().map(Some).collect(), BTreeSet::new());
    let (mut groups, mut group) = (Vec::new(), Vec::new());
    for index in order {
        group.extend(edits[index].take());
        awaited.remove(&index);
        awaited.extend(
            parents[index]
                .iter()
                .copied()
                .filter(|&parent| edits[parent].is_some()),
        );
        if awaited.is_empty() {
            groups.push(std::mem::take(&mut group));
        }
    }
    groups
}

/// What a row holds in each of its table's unique indexes, with that index's number.
fn unique_values(
    catalog: &Catalog,
    table: TableId,
    row: &Row,
) -> impl Iterator<Item = (usize, Key, Vec<u8>)> {
    let uniques = catalog.schema()[table].uniques.iter().enumerate();
    let claimed = uniques.filter(|(_, it)| it.columns.iter().all(|it| !row[it.column].is_null()));
    claimed.map(move |(number, it)| {
        // What an expression reads stands for its value.
        let inputs = Vec::from_iter(it.inputs.iter().filter(|_| !it.plain).map(|&id| &row[id]));
        (
            number,
            Key::of(table, &it.columns, row),
            pack(Vec::new(), &inputs),
        )
    })
}
