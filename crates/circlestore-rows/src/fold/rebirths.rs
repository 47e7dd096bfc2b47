//! What a migration does to identities, from format 9.
//!
//! A row keeps its identity through a rebuild, and through a conversion of its referenced values. One that the migration
//! inserts, or gives another primary key, takes the migration's.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position};

use super::{confirmed::Confirmed, verdict};
use crate::{
    Born, Result,
    key::Key,
    schema::{KeyColumn, SideEffectKind, Table},
    state::{conflicts::Origin, edit::RowEdit, tables::Tables},
    value::Row,
};

/// The keys that a migration's rows leave and come to in one audience. None is recorded until all are known, since two rows may
/// swap their values.
pub(super) struct Rebirths<'a> {
    tables: Tables<'a>,
    audience: Audience,
    position: Position,
    /// Each with the `Born` that it had.
    left: BTreeMap<Key, Born>,
    /// `None` for a new row.
    arrived: BTreeMap<Key, Option<Born>>,
    /// The keys that a row has taken from another under the same primary key, in its table or in that one's heir.
    replaced: BTreeSet<Key>,
}

impl<'a> Rebirths<'a> {
    /// `None` before format 9.
    pub(super) fn new(
        tables: Tables<'a>,
        audience: Audience,
        position: Position,
    ) -> Result<Option<Self>> {
        Ok(tables
            .rules_at(position)?
            .rows_have_identities
            .then(|| Self {
                tables,
                audience,
                position,
                left: BTreeMap::new(),
                arrived: BTreeMap::new(),
                replaced: BTreeSet::new(),
            }))
    }

    fn before(&self) -> Position {
        Position(self.position.0 - 1)
    }

    /// Follows an edit. Both its sides are the same row.
    pub(super) fn note(&mut self, edit: &RowEdit) -> Result<()> {
        let table = &self.tables.catalog().schema()[edit.table];
        if table.since == self.position {
            return (edit.new.iter()).try_for_each(|row| self.note_heir(table, row));
        }
        for columns in self.keys_of(table) {
            let [old, new] = [&edit.old, &edit.new].map(|it| key_of(table, columns, it.as_ref()?));
            if old == new {
                continue;
            }
            let born = (old.as_ref()).map(|it| self.tables.born(self.audience, it));
            let born = born.transpose()?;
            self.left.extend(old.zip(born));
            self.arrived.extend(new.map(|it| (it, born)));
        }
        Ok(())
    }

    /// Follows the erasure of a row, or of some of its columns.
    pub(super) fn note_erasure(&mut self, edit: &RowEdit) {
        let keys = self.tables.keys_given_up(self.position, edit).into_iter();
        self.left.extend(keys.map(|it| (it, Born::FIRST)));
    }

    /// Follows a row that has taken the place of another under the same primary key.
    pub(super) fn note_replacement(&mut self, table: &'a Table, row: &Row) {
        let born = Born::from(Origin::of_migration(self.position).write);
        for key in self.keys_of(table).filter_map(|it| key_of(table, it, row)) {
            self.arrived.insert(key.clone(), Some(born));
            self.replaced.insert(key);
        }
    }

    /// Whether the migration has taken a key from one row and given it to a new one.
    pub(super) fn has_passed_on(&self, key: &Key) -> bool {
        let is_of_a_new_row = self.arrived.get(key) == Some(&None);
        self.replaced.contains(key) || is_of_a_new_row && self.left.contains_key(key)
    }

    /// References follow a table's name. So a new table that takes the name of a dropped one takes over the identities of the
    /// keys that have the same names in both. Nothing can have named the rows of any other new table.
    fn note_heir(&mut self, table: &Table, row: &Row) -> Result<()> {
        let (catalog, position) = (self.tables.catalog(), self.position);
        let mut tables = catalog.schema().tables.iter();
        let Some(former) = tables.find(|it| table.has_taken_the_name_of(it, position)) else {
            return Ok(());
        };
        let mut like = vec![Default::default(); former.columns.len()];
        for (id, column) in former.columns.iter().enumerate() {
            let namesake = table.column_named_at(&column.name_at(self.before()), position);
            (namesake.into_iter()).for_each(|it| like[id] = row[it].clone());
        }
        for key in catalog.referenced_keys(former.id) {
            if let Some(values) = key.values(&like)
                && let Some(found) = self.tables.parent(key.references[0], &values)?
                && let Some(old) = self.tables.row(former, &found)?
                && !self.has_become((former, &old), (table, row))?
            {
                self.replaced
                    .extend(catalog.referenced_values(table.id, row));
            }
        }
        let names = |table: &Table, key: &[KeyColumn], at| {
            let names = key.iter().map(|it| table.columns[it.column].name_at(at));
            Vec::from_iter(names.map(|it| it.to_ascii_lowercase()))
        };
        let referenced = catalog.referenced_keys(table.id).iter();
        // A later migration may point a reference at the primary key again.
        let primary = (!former.referenced_by.is_empty()).then_some(&table.primary_key);
        for columns in referenced.map(|it| &it.columns).chain(primary) {
            let own = names(table, columns, position);
            let old = (self.keys_of(former)).find(|it| names(former, it, self.before()) == own);
            let old = old.and_then(|it| key_of(former, it, &like));
            let born = old.map(|it| self.tables.born(self.audience, &it));
            let (born, key) = (born.transpose()?, key_of(table, columns, row));
            let born = born.filter(|_| !key.iter().any(|it| self.replaced.contains(it)));
            self.arrived.extend(key.map(|it| (it, born)));
        }
        Ok(())
    }

    /// Whether a row of a dropped table is this row of its heir. Unless the copy can be followed row by row, their
    /// columns of the same names must have the same values.
    fn has_become(
        &self,
        (former, old): (&Table, &Row),
        (heir, row): (&Table, &Row),
    ) -> Result<bool> {
        let (catalog, position) = (self.tables.catalog(), self.position);
        let schema = catalog.schema();
        for (index, effect) in (schema.rewrites().len()..).zip(schema.side_effects()) {
            if let SideEffectKind::Copied { into, conversion } = &effect.kind
                && (effect.position, effect.table, *into) == (position, former.id, heir.id)
                && let Ok(copy) = verdict(catalog.convert(index, conversion, old))?
                && copy.is_kept
            {
                // The migration may have numbered the copies, or changed their other values afterwards.
                let mut keys = catalog
                    .referenced_keys(heir.id)
                    .iter()
                    .flat_map(|it| &it.columns);
                let outputs = || conversion.outputs.iter().zip(&copy.values);
                return Ok(keys.all(|key| {
                    outputs().all(|(output, value)| {
                        output.column != key.column || value.is_null() || *value == row[key.column]
                    })
                }));
            }
        }
        let is_same = |id: usize| {
            let namesake =
                heir.column_named_at(&former.columns[id].name_at(self.before()), position);
            namesake.is_none_or(|it| row[it] == old[id])
        };
        Ok(heir.merges_inserts || former.changeable_columns(self.before()).all(is_same))
    }

    /// The columns of the keys that have had identities until now.
    fn keys_of(&self, table: &'a Table) -> impl Iterator<Item = &'a [KeyColumn]> + use<'a> {
        let others = self.tables.other_keys(table, self.before());
        others
            .map(|it| &it.columns[..])
            .chain([&table.primary_key[..]])
    }
}

fn key_of(table: &Table, columns: &[KeyColumn], row: &Row) -> Option<Key> {
    let is_whole = columns.iter().all(|it| !row[it.column].is_null());
    is_whole.then(|| Key::of(table.id, columns, row))
}

impl Confirmed<'_> {
    pub(super) fn record_rebirths(&mut self, rebirths: Rebirths<'_>) -> Result<()> {
        let Rebirths {
            audience,
            position,
            left,
            arrived,
            ..
        } = rebirths;
        // A row that leaves a key, while another comes to the same one in another type, has only been converted.
        let freed = left.iter().filter(|(key, _)| !arrived.contains_key(key));
        let freed = freed.take_while(|_| !arrived.is_empty());
        let retyped = BTreeMap::from_iter(freed.map(|(key, born)| (key.without_types(), *born)));
        let own = Born::from(Origin::of_migration(position).write);
        let born = |key: &Key, carried: Option<Born>| {
            (carried.or_else(|| retyped.get(&key.without_types()).copied())).unwrap_or(own)
        };
        let departures = (left.keys().filter(|it| !arrived.contains_key(it))).map(|it| (it, None));
        let arrivals = (arrived.iter()).map(|(key, it)| (key, Some(born(key, *it))));
        let revisions = (self.fold.tables).set_borns(audience, departures.chain(arrivals))?;
        self.account_for_revisions(audience, &revisions)
    }
}
