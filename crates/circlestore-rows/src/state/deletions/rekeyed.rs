//! Keys that have passed to other rows since a delete.
//!
//! A record names its row's parents by their keys. If another row has such a key by now, bringing the child back would give it
//! to that row. So the fold also files each update of a key, and an undo leaves such a child out.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position};

use super::Deleted;
use crate::{
    OpenedPart, Result, RowChange, Value,
    key::Key,
    schema::{ColumnId, LATEST, Schema},
    state::{sql, tables::Tables},
};

impl Deleted {
    pub(crate) fn rekeyed(schema: &Schema, at: Position, (from, to): (&Key, &Key)) -> Self {
        let table = from.table(schema);
        let of = |key: &Key| Self::of(table, at, &key.like(table), table.sent_key());
        Self {
            defaults: of(to).values,
            ..of(from)
        }
    }
}

impl Tables<'_> {
    /// The keys that the part deletes, each with the key under which it says that it writes their row.
    pub(crate) fn keys_left_by(
        &self,
        audience: Audience,
        at: Position,
        part: &OpenedPart,
    ) -> Vec<(Key, Key)> {
        let keys = |&(from, to): &(u32, u32)| {
            let [from, to] = [from, to].map(|it| part.changes.get(it as usize));
            let is_a_delete = |it: &&RowChange| matches!(it, RowChange::Delete { .. });
            let from = from.filter(is_a_delete)?;
            let to = to.filter(|it| !is_a_delete(it) && it.table() == from.table())?;
            self.key_changed_by(audience, at, from)
                .zip(self.key_changed_by(audience, at, to))
        };
        part.terms
            .additions
            .rekeyed
            .iter()
            .filter_map(keys)
            .collect()
    }

    /// The old and the new key of each row whose key an undecided part updates.
    pub(crate) fn keys_updated_by(
        &self,
        audience: Audience,
        part: &OpenedPart,
    ) -> BTreeMap<Key, Key> {
        let handovers = part.terms.additions.handovers.rows.iter().filter_map(|it| {
            let [from, to] = [&it.from, &it.to].map(|key| {
                let (table, key) = (it.table, key.clone());
                self.key_changed_by(audience, LATEST, &RowChange::Delete { table, key })
            });
            from.zip(to)
        });
        handovers
            .chain(self.keys_left_by(audience, LATEST, part))
            .collect()
    }

    fn key_changed_by(&self, audience: Audience, at: Position, change: &RowChange) -> Option<Key> {
        let (table, row) = self.row_changed_by(audience, at, change)?;
        Some(Key::primary(table, &row))
    }
}

/// Tells which keys, and which referenced values, no longer name the row that they named just before one delete.
#[derive(Debug, Default)]
pub(crate) struct PassedKeys {
    /// For each key that a row has left or taken: the key that its present row had then, if that is known.
    origins: BTreeMap<Key, Option<Key>>,
    /// The values of the deleted rows whose keys belong to different rows now.
    taken: BTreeSet<Key>,
    /// The keys among `origins` that are free for their deleted rows to come back to.
    free: BTreeSet<Key>,
}

impl PassedKeys {
    /// For the delete at `position`. The `undecided` parts are those that this device shows, in order.
    pub(crate) fn since(
        tables: Tables<'_>,
        position: Position,
        audiences: &BTreeSet<Audience>,
        undecided: &[(Audience, OpenedPart)],
    ) -> Result<Self> {
        let mut passed = Self::default();
        for &audience in audiences {
            let filed = filed_since(tables, audience, position)?.into_values();
            let parts = undecided.iter().filter(|it| it.0 == audience);
            let shown = parts.map(|(_, part)| tables.keys_updated_by(audience, part));
            filed.chain(shown).for_each(|it| passed.follow(it));
            passed.compare_deleted_rows(tables, audience, position)?;
        }
        Ok(passed)
    }

    pub(crate) fn contains(&self, key: &Key) -> bool {
        let is_anothers = |origin: &Option<Key>| origin.as_ref() != Some(key);
        self.taken.contains(key)
            || self.origins.get(key).is_some_and(is_anothers) && !self.free.contains(key)
    }

    /// Follows one write, whose keys all change at once.
    fn follow(&mut self, new_keys: BTreeMap<Key, Key>) {
        let arrivals = Vec::from_iter(new_keys.into_iter().map(|(from, to)| {
            (
                to,
                self.origins
                    .insert(from.clone(), None)
                    .unwrap_or(Some(from)),
            )
        }));
        self.origins.extend(arrivals);
    }

    /// A row that has been typed in again just as it was counts as the same one.
    fn compare_deleted_rows(
        &mut self,
        tables: Tables<'_>,
        audience: Audience,
        position: Position,
    ) -> Result<()> {
        // A later write may have deleted the parent. Only the first row to leave a key is the one that had it.
        let mut records = tables.records_where(
            audience,
            "is_state AND change = 'delete' AND NOT is_undoing",
        );
        records.next.0 = sql(position);
        let mut compared = BTreeSet::new();
        for record in records {
            let record = record?;
            let Some((table, row)) = tables.row_of_record(&record, LATEST)? else {
                continue;
            };
            let key = Key::primary(table, &row);
            match tables.row(table, &row)? {
                Some(_) if !compared.insert(key.clone()) => {}
                Some(shown)
                    if table
                        .changeable_columns(LATEST)
                        .any(|id| shown[id] != row[id]) =>
                {
                    (self.taken).extend(tables.catalog().referenced_values(table.id, &row));
                    self.taken.insert(key);
                }
                None if record.origin.position == position && self.origins.contains_key(&key) => {
                    self.free.insert(key);
                }
                Some(_) | None => {}
            }
        }
        Ok(())
    }
}

/// The old and new keys that each write has filed, from `first` on.
fn filed_since(
    tables: Tables<'_>,
    audience: Audience,
    first: Position,
) -> Result<BTreeMap<Position, BTreeMap<Key, Key>>> {
    let (catalog, mut filed) = (tables.catalog(), BTreeMap::<_, BTreeMap<_, _>>::new());
    let mut records = tables.records_where(audience, "change = 'rekeyed'");
    records.next.0 = sql(first);
    for record in records {
        let record = record?;
        if let Some(deleted) = record.deleted(catalog.schema()) {
            let table = &catalog.schema()[deleted.table];
            let key = |values: Vec<(ColumnId, Value)>| {
                let mut row = catalog.blank_row(table, audience);
                values.into_iter().for_each(|(id, value)| row[id] = value);
                Key::primary(table, &row)
            };
            (filed.entry(record.origin.position).or_default())
                .insert(key(deleted.values), key(deleted.defaults));
        }
    }
    Ok(filed)
}
