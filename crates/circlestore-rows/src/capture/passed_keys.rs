//! The keys that have passed to other rows since some position, as this device shows its rows.
//!
//! Conflicts, deleted rows and rejected writes name rows by the keys of their time. A restore, an undo or a retry must not
//! give them to the rows that have those keys now.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position, WriteId};

use super::{Draft, converted_parents::converts_a_referenced_value, restore::SPELLED_OUT_BYTES};
use crate::{
    Result, Undo, Value,
    key::Key,
    schema::{LATEST, ReferenceId, Table},
    state::{
        conflicts::Origin,
        deletions::{
            Record,
            vacated::{KeyHistory, keys_of, values_of},
        },
        holders::{Holder, ShortHash},
        tables::Tables,
    },
    value::{Row, memory_of},
};

/// Undecided writes are taken to follow this position, which no log reaches.
const BEYOND_THE_LOG: u64 = 1 << 62;

/// One of this device's undecided writes that is shown.
#[derive(Debug)]
pub struct ShownWrite {
    /// Its id.
    pub id: WriteId,
    /// What it asks for.
    pub draft: Draft,
    /// What it has done.
    pub undo: Undo,
}

/// Tells which primary keys and referenced values no longer name the rows that they named just before one position.
#[derive(Debug, Clone, Default)]
pub(crate) struct PassedKeys {
    /// Each with the write that has brought its present row.
    keys: BTreeMap<ShortHash, WriteId>,
    /// The referenced values of the deleted parents that those keep from coming back.
    barred: BTreeSet<ShortHash>,
}

impl PassedKeys {
    /// For these audiences and the store. The `undecided` writes are in order.
    pub(crate) fn since(
        tables: Tables<'_>,
        position: Position,
        audiences: &[Audience],
        undecided: &[ShownWrite],
    ) -> Result<Self> {
        let audiences = [audiences, &[Audience::Store]].concat();
        Self::knowing(tables, (position, &audiences), undecided, &[])
    }

    /// For just these audiences, and a caller who knows some `parents` that the store had then. The store may have forgotten those.
    pub(crate) fn knowing(
        tables: Tables<'_>,
        (position, audiences): (Position, &[Audience]),
        undecided: &[ShownWrite],
        parents: &[(&Table, Row)],
    ) -> Result<Self> {
        let mut passed = Self::default();
        for &audience in BTreeSet::from_iter(audiences) {
            let mut history = KeyHistory::new(tables, audience);
            for (at, write) in (BEYOND_THE_LOG..).zip(undecided) {
                let origin = Origin {
                    write: write.id,
                    ..Origin::of_migration(Position(at))
                };
                let part = write.draft.parts.get(&audience);
                history.follow(origin, &write.undo.key_moves(tables, audience, part)?)?;
            }
            let mut holders = history.holders.clone();
            tables.scan_holders(audience, |key, holder| {
                if holder.arrived_at >= position {
                    holders.entry(key).or_insert(holder);
                }
                true
            })?;
            for (key, holder) in holders {
                let is_typed_in_again = holder.since == Holder::UNCOMPARED
                    && tables.awaited_row(audience, key)? == Some(holder.arrived_as);
                if !is_typed_in_again && is_another_row(&history, position, key, &holder)? {
                    passed.keys.insert(key, holder.arrived_by);
                }
            }

            let mut comparison = Comparison {
                tables,
                history,
                since: position,
                passed: &mut passed,
                compared: BTreeSet::new(),
            };
            let bytes: usize = parents.iter().map(|it| memory_of(&it.1)).sum();
            for (table, row) in parents.iter().filter(|_| audience == Audience::Store) {
                // What is too large for one write comes back without some of its values at first.
                if bytes > SPELLED_OUT_BYTES && comparison.has_been_brought_back(table, row)? {
                    continue;
                }
                // In format 7 the records are all that tells of an undo.
                if tables.records(audience, position, &(0..1)).next().is_none() {
                    comparison.compare((position, WriteId::default()), table, row)?;
                }
            }
            let deleted = "is_state AND change = 'delete' AND NOT is_undoing";
            let mut rewrites = tables.catalog().schema().rewrites().iter();
            let first = match rewrites.any(|it| it.position >= position) {
                true => Position::START,
                false => position,
            };
            for record in tables.records_where(audience, deleted).since(first) {
                let record = record?;
                if record.origin.position < position {
                    comparison.compare_earlier(&record)?;
                } else if let Some((table, row)) = tables.row_of_record(&record, LATEST)? {
                    comparison.compare(
                        (record.origin.position, record.origin.write),
                        table,
                        &row,
                    )?;
                }
            }
        }
        Ok(passed)
    }

    /// For a write that builds on these, and so means the rows that they have brought.
    pub(super) fn building_on(mut self, earlier: &[WriteId]) -> Self {
        self.keys.retain(|_, by| !earlier.contains(by));
        self
    }

    /// It may be true of a key that no row has at present.
    pub(crate) fn contains(&self, key: &Key) -> bool {
        self.keys.contains_key(&key.into())
    }

    pub(super) fn bar(&mut self, value: &Key) {
        self.barred.insert(value.into());
    }

    pub(super) fn is_barred(&self, value: &Key) -> bool {
        self.barred.contains(&value.into())
    }

    /// Whether a reference with these values cannot lead to the parent that it had.
    pub(super) fn misleads(
        &self,
        tables: Tables<'_>,
        id: ReferenceId,
        values: &[Value],
    ) -> Result<bool> {
        let parent = Key::referenced(tables.catalog().reference(id), values);
        Ok(self.is_barred(&parent) || self.contains(&parent) && tables.has_parent(id, values)?)
    }
}

/// Whether a key's holder is still there, and is not the row that had the key just before a position.
fn is_another_row(
    history: &KeyHistory<'_>,
    position: Position,
    key: ShortHash,
    holder: &Holder,
) -> Result<bool> {
    let has_passed = match history.first_vacated(key, position)? {
        Some(former) => former.since != holder.since,
        None => holder.passed_at >= position,
    };
    let came_at = match holder.since {
        Holder::UNCOMPARED => holder.passed_at,
        since => since,
    };
    Ok((has_passed || came_at >= position) && !history.has_left(key, holder)?)
}

/// Compares former rows with the present ones, where the fold could not: they left before format 8, their records have been
/// forgotten, or a migration has changed their values since.
struct Comparison<'a> {
    tables: Tables<'a>,
    history: KeyHistory<'a>,
    since: Position,
    passed: &'a mut PassedKeys,
    /// Only the first row to leave a key is the one that had it.
    compared: BTreeSet<ShortHash>,
}

impl Comparison<'_> {
    fn has_been_brought_back(&self, table: &Table, row: &Row) -> Result<bool> {
        for key in keys_of(self.tables.catalog(), table, LATEST, row).into_keys() {
            if let Some(holder) = self.history.holder(key)? {
                return Ok(!holder.has_passed());
            }
        }
        Ok(false)
    }

    /// For a row that was gone already, and that a lost write may have meant all the same. The holders know nothing of it once a
    /// migration has converted its referenced values.
    fn compare_earlier(&mut self, record: &Record) -> Result<()> {
        let (tables, catalog, left_at) =
            (self.tables, self.tables.catalog(), record.origin.position);
        let Some((then, old)) = tables.row_of_record(record, left_at)? else {
            return Ok(());
        };
        let is_renamed = then.past.dropped.is_some()
            || converts_a_referenced_value(catalog, then.id, self.since..=LATEST);
        let Some((table, row)) = is_renamed
            .then(|| tables.row_of_record(record, LATEST))
            .transpose()?
            .flatten()
        else {
            return Ok(());
        };
        for referenced in catalog.referenced_keys(table.id) {
            let former = match then.id == table.id {
                true => Key::of(table.id, &referenced.columns, &old),
                false => Key::primary(then, &old),
            };
            let passed_at = self
                .history
                .holder((&former).into())?
                .unwrap_or_default()
                .passed_at;
            if !(left_at..self.since).contains(&passed_at)
                && let Some(values) = referenced.values(&row)
                && catalog.reference(referenced.references[0]).holds_at(LATEST)
                && let Some(like) = tables.parent(referenced.references[0], &values)?
                && let Some(present) = tables.row(table, &like)?
                && values_of(catalog, table, LATEST, &present)
                    != values_of(catalog, table, LATEST, &row)
            {
                let key = Key::of(table.id, &referenced.columns, &row);
                (self.passed.keys.entry((&key).into())).or_insert(record.origin.write);
            }
        }
        Ok(())
    }

    fn compare(
        &mut self,
        (left_at, left_by): (Position, WriteId),
        table: &Table,
        row: &Row,
    ) -> Result<()> {
        let (tables, catalog) = (self.tables, self.tables.catalog());
        let mut successors = vec![tables.row(table, row)?];
        for referenced in catalog.referenced_keys(table.id) {
            if let Some(values) = referenced.values(row)
                && catalog.reference(referenced.references[0]).holds_at(LATEST)
                && let Some(like) = tables.parent(referenced.references[0], &values)?
            {
                successors.push(tables.row(table, &like)?);
            }
        }
        for present in successors.into_iter().flatten() {
            let is_converted = !(catalog.schema().migrations_between(left_at, LATEST)).is_empty();
            let (values, keys) = (
                values_of(catalog, table, LATEST, row),
                keys_of(catalog, table, LATEST, row),
            );
            let shared = keys_of(catalog, table, LATEST, &present).into_keys();
            for key in shared.filter(|it| keys.contains_key(it) && self.compared.insert(*it)) {
                let is_the_same = values_of(catalog, table, LATEST, &present) == values
                    || (self.history.holder(key)?).is_some_and(|it| it.arrived_as == values);
                let vacated = self.history.first_vacated(key, self.since)?;
                // The row that had the key has left it in another way than by a delete.
                if vacated.is_some_and(|it| it.at < left_at) {
                    continue;
                }
                let is_on_record = vacated.is_some_and(|it| it.at == left_at);
                if is_the_same && (is_converted || !is_on_record) {
                    self.passed.keys.remove(&key);
                } else if !is_the_same && !is_on_record {
                    self.passed.keys.entry(key).or_insert(left_by);
                }
            }
        }
        Ok(())
    }
}
