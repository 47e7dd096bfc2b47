//! What the author of a strict write did, as opposed to what readers are sent.
//!
//! They are sent each row that a cascade deletes, each child that follows a new key, and a whole row for an update of
//! its key. A retry of those changes would undo what others have written since. So the part also says what its
//! conflicts are to keep if it loses: her own deletes and assignments.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Draft, cascades, defaults,
    departures::Departure,
    dependencies::Fingerprint,
    key_updates::KeyUpdate,
    restore::{key_of, row_of},
};
use crate::{
    Handover, Identity, OpenedPart, Read, Result, RowChange, Value,
    key::Key,
    schema::{ReferenceId, TableId},
    state::{catalog::Catalog, edit::RowEdit, tables::Tables},
    value::Row,
};

/// For each row whose key a write has updated, its first key and its last.
#[derive(Default)]
pub(super) struct Rekeyed(pub(super) Vec<(Key, Key)>);

impl Rekeyed {
    /// Follows the departures of a write, in order. `tables` are as they were before it. Also returns the keys to which it
    /// has brought rows that it had inserted.
    pub(super) fn of(
        tables: Tables<'_>,
        departures: &[(Key, Departure)],
    ) -> Result<(Self, BTreeSet<Key>)> {
        let catalog = tables.catalog();
        let (mut first_keys, mut left) = (BTreeMap::new(), BTreeSet::new());
        let mut of_new_rows = BTreeSet::new();
        for (key, departure) in departures {
            let update = match departure {
                Departure::Rekeyed(update) => Some(update),
                Departure::Deleted => None,
                Departure::Succeeded => {
                    of_new_rows.insert(key.clone());
                    None
                }
                Departure::Reached(_) | Departure::Assigned(_) => continue,
            };
            // A row that has a key which another has left was inserted by this write, unless it came from elsewhere.
            let is_the_first = left.insert(key);
            let first = first_keys
                .remove(key)
                .unwrap_or(is_the_first.then_some(key));
            if let Some(update) = update {
                let table = &catalog.schema()[update.table];
                first_keys.insert(Key::primary(table, &update.new), first);
            }
        }
        let mut pairs = Vec::new();
        for (last, first) in first_keys {
            match first {
                // Whichever rows have had the key meanwhile, its first is back.
                Some(first) if *first == last => drop(of_new_rows.remove(&last)),
                Some(first) if tables.row_with(first)?.1.is_some() => {
                    pairs.push((first.clone(), last))
                }
                _ => drop(of_new_rows.insert(last)),
            }
        }
        Ok((Self(pairs), of_new_rows))
    }

    /// The keys that rows have left or taken.
    pub(super) fn keys(&self) -> BTreeSet<&Key> {
        self.0
            .iter()
            .flat_map(|(first, last)| [first, last])
            .collect()
    }

    /// Has each of the draft's parts [say](crate::Additions::rekeyed) which of its changes these are, and which keys
    /// [pass to other rows](crate::Handovers). A later write that uses such a key builds on this one.
    pub(super) fn mark(&self, tables: Tables<'_>, draft: &mut Draft) -> Result<()> {
        let lasts = BTreeSet::from_iter(self.0.iter().map(|it| &it.1));
        for (&audience, part) in draft.parts.iter_mut().filter(|_| !self.0.is_empty()) {
            let keys = part.changes.iter().map(|it| key_of(tables, audience, it));
            let indexes = BTreeMap::from_iter(keys.zip(0..));
            let pair =
                |(first, last): &(Key, Key)| Some((*indexes.get(first)?, *indexes.get(last)?));
            part.terms.additions.rekeyed = self.0.iter().filter_map(pair).collect();

            let mut passed = BTreeSet::new();
            let mut handovers = std::mem::take(&mut part.terms.additions.handovers);
            for key in self.keys() {
                let change = indexes.get(key).map(|&it| &part.changes[it as usize]);
                if (lasts.contains(key) || !matches!(change, Some(RowChange::Delete { .. })))
                    && let (table, Some(row)) = tables.row_with(key)?
                    && table.audience_of(&row) == Some(audience)
                {
                    passed.insert(key);
                    draft.used.insert((audience, Fingerprint::of(table, &row)));
                    draft.inserted.0.push(Fingerprint::of(table, &row));
                    let children = cascades::children(tables, table, &row, audience)?;
                    let schema = tables.catalog().schema();
                    let children =
                        (children.iter()).map(|(id, it)| Key::primary(&schema[id.child], it));
                    (handovers.children_seen)
                        .extend(children.filter(|it| !indexes.contains_key(it)));
                }
            }
            for (first, last) in &self.0 {
                if passed.contains(first) || passed.contains(last) {
                    let table = first.table(tables.catalog().schema());
                    let [from, to] = [first, last].map(|key| match indexes.get(key) {
                        Some(&index) => {
                            Ok(row_of(tables, audience, &part.changes[index as usize]).1)
                        }
                        None => {
                            (tables.row_with(key)).map(|it| it.1.unwrap_or_else(|| key.like(table)))
                        }
                    });
                    let [from, to] = [from?, to?]
                        .map(|row| table.sent_key().map(|id| row[id].clone()).collect());
                    for key in [first, last] {
                        let born = (tables.row_with(key)?.1).map(|_| tables.born(audience, key));
                        let seen = born.transpose()?.map(Identity::of).unwrap_or_default();
                        part.identities.handovers.push(seen);
                    }
                    handovers.rows.push(Handover {
                        table: table.id,
                        from,
                        to,
                    });
                }
            }
            part.terms.strict |= !passed.is_empty();
            part.terms.additions.handovers = handovers;
        }
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Meaning {
    /// The rows whose changes are not hers as they stand.
    pub(super) implied: BTreeSet<Key>,
    /// What she did to those. A row's old and new keys may differ.
    pub(super) meant: Vec<RowEdit>,
}

impl Meaning {
    /// `deleted` has the rows that were deleted before cascades were spelled out. A row that is `replaced` is sent as she meant it.
    pub(super) fn of(
        tables: Tables<'_>,
        edits: &[RowEdit],
        deleted: &BTreeSet<Key>,
        (rekeyed, replaced): (&Rekeyed, &BTreeSet<Key>),
    ) -> Result<Self> {
        let catalog = tables.catalog();
        let key_of =
            |edit: &RowEdit| Some(Key::primary(&catalog.schema()[edit.table], edit.row()?));
        let mut by_key: BTreeMap<_, _> =
            (edits.iter().filter_map(|it| Some((key_of(it)?, it)))).collect();
        // A key that has passed to an equal row has no edit.
        let mut unchanged = Vec::new();
        for key in rekeyed
            .keys()
            .into_iter()
            .filter(|it| !by_key.contains_key(it))
        {
            let (table, old) = tables.row_with(key)?;
            unchanged.push(RowEdit {
                table: table.id,
                new: old.clone(),
                old,
            });
        }
        by_key.extend(unchanged.iter().filter_map(|it| Some((key_of(it)?, it))));
        let (mut meaning, mut updates) = (Self::default(), Vec::new());
        let (mut firsts, mut lasts) = (BTreeSet::new(), BTreeSet::new());
        for (first, last) in &rekeyed.0 {
            if let (Some(from), Some(to)) = (by_key.get(first), by_key.get(last))
                && let (Some(old), Some(new)) = (from.old.clone(), to.new.clone())
            {
                let table = from.table;
                updates.push(KeyUpdate { table, old, new });
                firsts.insert(first);
                lasts.insert(last);
            }
        }
        let actions = Actions::of(catalog, &updates);
        for update in &updates {
            let new = actions.take_back(&update.old, &update.new, update.table);
            meaning.meant.push(RowEdit {
                table: update.table,
                old: Some(update.old.clone()),
                new: Some(new),
            });
        }
        let removed = by_key.iter().filter(|(key, it)| {
            !firsts.contains(key)
                && (it.new.is_none() || lasts.contains(key) || replaced.contains(key))
        });
        let removed = removed.filter_map(|(_, it)| Some((it.table, it.old.as_ref()?)));
        let gone = BTreeSet::from_iter(
            removed.flat_map(|(table, row)| catalog.referenced_values(table, row)),
        );
        let without_actions = |table, old, new| {
            let new = actions.take_back(old, new, table);
            defaults::take_back(tables, &catalog.schema()[table], (old, new), &gone)
        };
        for (key, &edit) in by_key.iter().filter(|it| !replaced.contains(it.0)) {
            let (has_left, has_come) = (firsts.contains(key), lasts.contains(key));
            let (old, new) = match (&edit.old, &edit.new) {
                (old, new) if has_left || has_come => (
                    old.clone().filter(|_| !has_left),
                    new.clone().filter(|_| !has_come),
                ),
                (Some(_), None) if !deleted.contains(key) => (None, None),
                (Some(old), Some(new)) => match without_actions(edit.table, old, new)? {
                    own if own == *new => continue,
                    own => (Some(old.clone()), Some(own)),
                },
                _ => continue,
            };
            let table = edit.table;
            meaning.implied.insert(key.clone());
            meaning.meant.push(RowEdit { table, old, new });
        }
        meaning.meant.retain(|it| it.old != it.new);
        Ok(meaning)
    }
}

/// For a part whose meaning is not known. If it may update a key, this keeps its conflicts from being restored, by having it
/// [expect](crate::Additions::expected) a value in a column that no table has.
pub(super) fn mark_as_unknown(part: &mut OpenedPart) {
    const NO_COLUMN: usize = u32::MAX as usize;
    if !part.terms.strict {
        return;
    }
    let deletes = (part.changes.iter()).filter(|it| matches!(it, RowChange::Delete { .. }));
    let tables = BTreeSet::from_iter(deletes.map(RowChange::table));
    let may_arrive =
        |it: &RowChange| matches!(it, RowChange::Insert { table, .. } if tables.contains(table));
    if let Some(index) = part.changes.iter().position(may_arrive) {
        let expected = &mut part.terms.additions.expected;
        expected.resize(index, Read::new());
        expected.push(vec![(NO_COLUMN, Value::Null)]);
    }
}

/// The updates of keys, by each reference and value that children may have followed.
struct Actions<'a> {
    catalog: &'a Catalog,
    updates: BTreeMap<(ReferenceId, Key), &'a KeyUpdate>,
}

impl<'a> Actions<'a> {
    fn of(catalog: &'a Catalog, updates: &'a [KeyUpdate]) -> Self {
        let links = updates.iter().flat_map(|update| {
            update.references(catalog).map(move |(id, reference)| {
                let value = Key::of(update.table, &reference.parent_columns, &update.old);
                ((id, value), update)
            })
        });
        Self {
            catalog,
            updates: links.collect(),
        }
    }

    /// A row as it would be if no ON UPDATE action had run on it.
    fn take_back(&self, old: &Row, new: &Row, table: TableId) -> Row {
        let mut own = new.clone();
        for (id, reference) in self.catalog.schema()[table].references_with_ids() {
            let link = reference
                .values(old)
                .map(|it| (id, Key::referenced(reference, &it)));
            let update = link.and_then(|it| self.updates.get(&it));
            if let Some(values) = update.and_then(|it| it.values_for_children(reference))
                && reference.columns.iter().map(|&id| &new[id]).eq(&values)
            {
                (reference.columns.iter()).for_each(|&id| own[id] = old[id].clone());
            }
        }
        own
    }
}
