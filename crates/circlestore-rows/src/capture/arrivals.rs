//! What a write's net edits do not show about the rows that come to their keys, and the identities that its changes name.
//!
//! A row that is deleted, and in whose place a different one is inserted, looks like an update. But they are two rows, as they
//! would be after two writes, so both changes are sent. Only in a table that merges inserts is that an edit.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Audience;

use super::meaning::Rekeyed;
use crate::{
    Born, Identity, Result, Value,
    key::{Key, ShortHash},
    schema::{LATEST, Table, TableId},
    state::{
        born::name_in_history, catalog::Catalog, deleted_parents::parent_keys, edit::RowEdit,
        tables::Tables,
    },
    value::Row,
};

/// Where a write's inserted rows come from. By default each is a new row under a free key.
#[derive(Debug, Clone, Default)]
pub(super) struct Arrivals {
    /// What `uuid7()` has returned in the write.
    pub(super) minted: BTreeSet<[u8; 16]>,
    /// The integer keys that the library has made in it.
    pub(super) made_keys: BTreeSet<(TableId, i64)>,
    /// Whether they are the first rows of a new store.
    pub(super) are_first: bool,
    /// The rows that come back, by their primary keys.
    pub(super) returning: BTreeMap<Key, Identity>,
    /// The rows that a restore or an undo is to reach in the place of those that it was made for.
    pub(super) present: BTreeMap<Key, Born>,
    /// The keys whose updates stand for two rows.
    pub(super) replaced: BTreeSet<Key>,
    /// The keys that rows have taken from others of theirs.
    pub(super) rekeyed: BTreeSet<Key>,
}

impl Arrivals {
    /// Notes the write's updates of keys, and the keys that it has `freed` before it inserted a row there.
    pub(super) fn follow<'e>(
        &mut self,
        catalog: &Catalog,
        edits: impl Iterator<Item = &'e RowEdit>,
        (rekeyed, freed): (&Rekeyed, &BTreeSet<Key>),
    ) {
        self.rekeyed = rekeyed.0.iter().map(|it| it.1.clone()).collect();
        let updated = rekeyed.keys();
        let replaced = edits.take_while(|_| !freed.is_empty()).filter_map(|edit| {
            let table = &catalog.schema()[edit.table];
            let key = Key::primary(table, edit.old.as_ref().and(edit.new.as_ref())?);
            let differs = edit.changes_any(&Vec::from_iter(table.changeable_columns(LATEST)));
            let is_another = differs && freed.contains(&key) && !updated.contains(&key);
            (is_another && !table.merges_inserts).then_some(key)
        });
        self.replaced = replaced.collect();
    }

    /// Makes each replacement a delete, and an insert that comes after all the other edits.
    pub(super) fn split_replacements(&self, catalog: &Catalog, edits: &mut Vec<RowEdit>) {
        let mut inserts = Vec::new();
        for edit in edits.iter_mut().take_while(|_| !self.replaced.is_empty()) {
            let (table, old) = (edit.table, edit.old.as_ref());
            if old.is_some_and(|it| {
                (self.replaced).contains(&Key::primary(&catalog.schema()[table], it))
            }) {
                let (old, new) = (None, edit.new.take());
                inserts.push(RowEdit { table, old, new });
            }
        }
        edits.extend(inserts.into_iter().filter(|it| it.new.is_some()));
    }

    /// What the change for an edit names. `tables` are as they were before the write, whose inserts have the `inserted` values.
    pub(super) fn identity_of(
        &self,
        tables: Tables<'_>,
        (audience, edit): (Audience, &RowEdit),
        inserted: &BTreeSet<Key>,
    ) -> Result<Identity> {
        let table = &tables.catalog().schema()[edit.table];
        let mut identity = match (&edit.old, &edit.new) {
            (Some(old), _) => Identity::of(tables.born(audience, &Key::primary(table, old))?),
            (None, Some(new)) => self.identity_of_insert(table, new),
            (None, None) => Identity::default(),
        };
        for reference in table.references.iter().filter(|it| it.holds_at(LATEST)) {
            if let Some(row) = (edit.new.as_ref()).filter(|_| edit.changes_any(&reference.columns))
                && let Some(values) = reference.values(row)
                && let Some(home) = reference.parent_audience(row, audience)
                && let parent = Key::referenced(reference, &values)
                && !inserted.contains(&parent)
            {
                identity.name_parent(reference, tables.born(home, &parent)?);
            }
        }
        Ok(identity)
    }

    /// Those of the [present](Self::present) rows that an edit changes or references.
    pub(super) fn present_rows_of(&self, table: &Table, row: &Row) -> Vec<(ShortHash, Born)> {
        if self.present.is_empty() {
            return Vec::new();
        }
        let keys = parent_keys(table, row, LATEST).chain([Key::primary(table, row)]);
        let named = |key| Some((name_in_history(&key), *self.present.get(&key)?));
        keys.filter_map(named).collect()
    }

    fn identity_of_insert(&self, table: &Table, row: &Row) -> Identity {
        let is_made = |id| match &row[id] {
            Value::Integer(key) => self.made_keys.contains(&(table.id, *key)),
            value => (Value::as_uuid(value)).is_some_and(|it| self.minted.contains(&it)),
        };
        let returning =
            (!self.returning.is_empty()).then(|| self.returning.get(&Key::primary(table, row)));
        match returning.flatten() {
            Some(former) => Identity {
                parents: Vec::new(),
                ..former.clone()
            },
            // No row can have had such a key before.
            None if self.are_first || table.sent_key().any(is_made) => Identity::of(Born::FIRST),
            None => Identity::default(),
        }
    }

    /// The rows that the edits leave alone, and that reference a value which they take from one row and give to another. Readers
    /// must be told that those were meant to stay. `tables` are as they were before the edits.
    pub(super) fn children_left(
        &self,
        tables: Tables<'_>,
        edits: &[RowEdit],
    ) -> Result<BTreeSet<(Audience, Key)>> {
        let (catalog, schema) = (tables.catalog(), tables.catalog().schema());
        let mut children = BTreeSet::new();
        let deletes_any = edits.iter().any(|it| it.new.is_none());
        for edit in edits.iter().filter(|it| deletes_any && it.old.is_none()) {
            let (table, Some(row)) = (&schema[edit.table], &edit.new) else {
                continue;
            };
            let audience = table.audience_of(row);
            let is_new = || !self.rekeyed.contains(&Key::primary(table, row));
            let Some(audience) = audience.filter(|_| !table.referenced_by.is_empty() && is_new())
            else {
                continue;
            };
            for (id, child) in super::cascades::children(tables, table, row, audience)? {
                children.insert((audience, Key::primary(&catalog.schema()[id.child], &child)));
            }
        }
        for edit in edits {
            if let (false, Some(row)) = (children.is_empty(), edit.row())
                && let Some(audience) = schema[edit.table].audience_of(row)
            {
                children.remove(&(audience, Key::primary(&schema[edit.table], row)));
            }
        }
        Ok(children)
    }
}
