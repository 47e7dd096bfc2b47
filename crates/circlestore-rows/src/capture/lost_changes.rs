//! Finding out what writes that a log has lost did to the rows, and doing that again.
//!
//! A device keeps no history. So the changes are the differences between the rows that it held, and the rows at
//! the point where the log left those writes out. A change is made again only where nothing has changed since.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use circlestore_protocol::{Audience, Position};

use super::{
    Draft, LooseRow, MigratedTables,
    arrivals::Arrivals,
    cascades,
    deferring::{Deferred, make_fit},
    held_identities::HeldIdentity,
    restore::{SPELLED_OUT_BYTES, row_of},
    splitting::{bytes_of, in_order, in_writes},
};
use crate::{
    Loss, MissingWrites, OpenedPart, Result, RowChange,
    key::Key,
    schema::{ColumnId, LATEST, Table},
    state::{conflicts, edit::RowEdit, tables::Tables},
    sum::Number,
    value::{Row, pack},
};

/// What lost writes did to one row. An insert has nothing `before` it, and a delete nothing `after`.
#[derive(Debug, Clone)]
pub struct LostChange {
    /// The row without those writes.
    pub before: Option<LooseRow>,
    /// The row with them.
    pub after: Option<LooseRow>,
    /// That row's [identity](super::LooseRows::copy). An insert gives it back, so that queued edits reach the row.
    pub identity: Option<Vec<u8>>,
    /// That of the row without them.
    pub earlier_identity: Option<Vec<u8>>,
}

impl LostChange {
    fn identities(&self) -> [HeldIdentity; 2] {
        [&self.earlier_identity, &self.identity].map(|it| HeldIdentity::read(it.as_ref()))
    }

    /// Whether its two sides are two rows. Where the table merges inserts, that is an edit.
    fn replaces_its_row(&self, table: &Table) -> bool {
        let [earlier, held] = self.identities();
        held.differs_from(&earlier) && !table.merges_inserts
    }
}

/// What the steps of one restore share.
#[derive(Debug, Default)]
struct Meant {
    /// By primary key, the rows that they insert or update.
    identities: BTreeMap<Key, HeldIdentity>,
    /// The keys that the lost writes gave to other rows.
    replaced: BTreeSet<Key>,
    /// The referenced values that they insert.
    inserted: BTreeSet<Key>,
}

/// How a [`LostChange`] stands with the rows in view.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Prospect {
    /// The rows have it.
    Back,
    /// It can be made again.
    Open,
    /// Another write has since changed what it changes.
    Overtaken,
    /// It no longer fits the schema.
    Unfit,
}

/// One write that makes lost changes again.
#[derive(Debug)]
pub struct PuttingBack(Step, Arc<Meant>);

#[derive(Debug)]
enum Step {
    /// In groups that cannot be parted.
    Edits(Vec<Vec<RowEdit>>),
    /// One value of a row that no write can carry whole.
    Fill(Deferred),
}

impl PuttingBack {
    /// The same edits as two writes, in order. One group is handed back as it is.
    pub fn halves(mut self) -> Result<[Self; 2], Self> {
        match &mut self.0 {
            Step::Edits(groups) if groups.len() > 1 => {
                let later = groups.split_off(groups.len() / 2);
                let later = Self(Step::Edits(later), self.1.clone());
                Ok([self, later])
            }
            Step::Edits(_) | Step::Fill(_) => Err(self),
        }
    }
}

/// Pairs the rows that a device held with others, by their keys under the present schema.
pub struct Comparison<'a> {
    tables: Tables<'a>,
    /// Each with the caller's number for it, and a hash of its values.
    held: BTreeMap<Key, (i64, blake3::Hash)>,
    /// The tables of the held rows whose keys are not known.
    unfit: BTreeSet<String>,
    migrated: MigratedTables,
}

/// What was held under a row's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Counterpart {
    /// The row with this number, which has the same values.
    Equal(i64),
    /// The row with this number, which has other values.
    Different(i64),
    /// Nothing.
    Missing,
    /// Nothing, which may be a lost migration's doing.
    Migrated,
    /// The row does not fit the present schema.
    Unknown,
}

impl Comparison<'_> {
    /// Notes a held row under a number, unless one with its key has been noted.
    pub fn note(&mut self, number: i64, held: &LooseRow) -> Result<()> {
        if let Some((key, hash)) = self.outline(held)? {
            self.held.entry(key).or_insert((number, hash));
        } else {
            self.unfit.insert(held.table.clone());
        }
        Ok(())
    }

    /// What has been noted under a row's key.
    pub fn counterpart(&self, row: &LooseRow) -> Result<Counterpart> {
        let Some((key, hash)) = self.outline(row)? else {
            return Ok(Counterpart::Unknown);
        };
        let table = key.table(self.tables.catalog().schema());
        Ok(match self.held.get(&key) {
            _ if self.migrated.untraceable.contains(&table.id) => Counterpart::Unknown,
            Some(&(number, held)) if held == hash => Counterpart::Equal(number),
            Some(&(number, _)) => Counterpart::Different(number),
            None if self.unfit.contains(&row.table) => Counterpart::Unknown,
            None if self.migrated.overwritten.contains(&table.id) => Counterpart::Migrated,
            None => Counterpart::Missing,
        })
    }

    fn outline(&self, row: &LooseRow) -> Result<Option<(Key, blake3::Hash)>> {
        let outline = |(table, row): (&Table, Row)| {
            (
                Key::primary(table, &row),
                blake3::hash(&pack(Vec::new(), &row)),
            )
        };
        Ok(row.read(self.tables)?.map(outline))
    }
}

/// The latest position at which a row with each key is known to have been deleted.
#[derive(Debug, Default)]
pub struct DeletedKeys(BTreeMap<Key, Position>);

/// What some writes have added to each row's `sum` columns.
#[derive(Default)]
pub struct Amounts(BTreeMap<Key, Vec<(ColumnId, Number)>>);

/// Judges lost changes by the rows in view, and drafts the writes that make them again.
pub struct LostChanges<'a> {
    tables: Tables<'a>,
}

impl<'a> LostChanges<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Begins to compare held rows with others. Only the held rows have been `migrated`.
    pub fn comparison(&self, migrated: MigratedTables) -> Comparison<'a> {
        Comparison {
            tables: self.tables,
            held: BTreeMap::new(),
            unfit: BTreeSet::new(),
            migrated,
        }
    }

    /// Notes that a write has deleted this row, at the row's position.
    pub fn note_deleted(&self, deleted: &mut DeletedKeys, row: &LooseRow) -> Result<()> {
        if let Some((table, read)) = row.read(self.tables)? {
            let latest = deleted.0.entry(Key::primary(table, &read)).or_default();
            *latest = row.position.max(*latest);
        }
        Ok(())
    }

    /// Whether a [noted](Self::note_deleted) delete of the change's row comes after `position`.
    pub fn is_deleted_after(
        &self,
        deleted: &DeletedKeys,
        change: &LostChange,
        position: Position,
    ) -> Result<bool> {
        let key = self.key_of(change)?;
        Ok(key.is_some_and(|it| deleted.0.get(&it) > Some(&position)))
    }

    /// Whether a part inserts a row with one of these keys.
    pub fn revives(&self, deleted: &DeletedKeys, audience: Audience, part: &OpenedPart) -> bool {
        let inserts = (part.changes.iter()).filter(|it| matches!(it, RowChange::Insert { .. }));
        (inserts.filter_map(|it| self.tables.row_changed_by(audience, LATEST, it)))
            .any(|(table, row)| deleted.0.contains_key(&Key::primary(table, &row)))
    }

    /// A part's updates of `sum` columns, each with its key and its amounts. `None` if it may add to one by an insert.
    pub fn sums_in(
        &self,
        (audience, position): (Audience, Position),
        part: &OpenedPart,
    ) -> Option<Vec<LooseRow>> {
        let mut sums = Vec::new();
        for (change, read) in part.changes_and_reads() {
            let table = self.tables.catalog().schema().table(change.table())?;
            let adds_up = |id: ColumnId| table.columns.get(id).is_some_and(|it| it.merge.adds_up());
            let mut change = change.clone();
            match &mut change {
                RowChange::Update { values, .. } if values.iter().any(|it| adds_up(it.0)) => {
                    values.retain(|it| adds_up(it.0));
                    sums.push(LooseRow {
                        audience,
                        position,
                        table: table.name_at(position).into(),
                        content: conflicts::content(Some(table), position, &change, read),
                    });
                }
                RowChange::Insert { .. }
                    if table.merges_inserts && (0..table.columns.len()).any(adds_up) =>
                {
                    return None;
                }
                _ => {}
            }
        }
        Some(sums)
    }

    /// Notes one of [those](Self::sums_in). Returns false if it no longer fits the schema.
    pub fn note_amounts(&self, amounts: &mut Amounts, update: &LooseRow) -> Result<bool> {
        let Some(redo) = update.read_as("update", self.tables)? else {
            return Ok(false);
        };
        let RowChange::Update { values, .. } = &redo.change else {
            return Ok(false);
        };
        let (table, row) = row_of(self.tables, update.audience, &redo.change);
        let added = values.iter().filter(|(id, _)| redo.amounts.contains(id));
        let added = Vec::from_iter(added.filter_map(|(id, it)| Some((*id, Number::of(it)?))));
        let is_whole = added.len() == values.len();
        (amounts.0.entry(Key::primary(table, &row)).or_default()).extend(added);
        Ok(is_whole)
    }

    /// A row with its amounts added, if it has any, under the names at the present `position`.
    pub fn add_amounts(
        &self,
        amounts: &Amounts,
        to: &LooseRow,
        position: Position,
    ) -> Result<Option<LooseRow>> {
        Ok(to.read(self.tables)?.and_then(|(table, mut row)| {
            for &(id, amount) in amounts.0.get(&Key::primary(table, &row))? {
                let sum = Number::of(&row[id])?.plus(amount);
                row[id] = sum.stored_as(table.columns[id].affinity)?;
            }
            Some(LooseRow {
                audience: to.audience,
                position,
                table: table.name_at(position).into(),
                content: conflicts::row_content(table, position, &row),
            })
        }))
    }

    /// Whether the change can be made again.
    pub fn prospect(&self, change: &LostChange) -> Result<Prospect> {
        Ok(self.edit_for(change)?.err().unwrap_or(Prospect::Open))
    }

    /// How a change stands if a restore has changed its row after `position`. The row's values then no longer tell.
    pub fn prospect_if_restored(
        &self,
        change: &LostChange,
        position: Position,
    ) -> Result<Option<Prospect>> {
        let read =
            |row: &Option<LooseRow>| row.as_ref().map_or(Ok(None), |it| it.read(self.tables));
        let (before, after) = (read(&change.before)?, read(&change.after)?);
        let listed = change.after.as_ref().or(change.before.as_ref());
        let Some((listed, &(table, _))) = listed.zip(after.as_ref().or(before.as_ref())) else {
            return Ok(None);
        };
        let edit = edit(table, before.map(|it| it.1), after.map(|it| it.1));
        let Some(change) = super::draft::change(table, edit) else {
            return Ok(None);
        };
        let mark = self.tables.restore_mark(listed.audience, &change)?;
        Ok(mark
            .filter(|it| it.position > position)
            .map(|it| match it.is_of(&change) {
                true => Prospect::Back,
                false => Prospect::Overtaken,
            }))
    }

    /// Whether the change sets a column in which a write counts twice if it is made twice.
    pub fn adds_up(&self, change: &LostChange) -> Result<bool> {
        let read =
            |row: &Option<LooseRow>| row.as_ref().map_or(Ok(None), |it| it.read(self.tables));
        let before = read(&change.before)?;
        Ok(read(&change.after)?.is_some_and(|(table, new)| {
            table.changeable_columns(LATEST).any(|id| {
                table.columns[id].merge.adds_up()
                    && before.as_ref().is_none_or(|(_, old)| old[id] != new[id])
            })
        }))
    }

    /// The writes that make the open ones of these changes, in order. Of two with one key the later counts.
    pub fn plan<'c>(
        &self,
        changes: impl IntoIterator<Item = &'c LostChange>,
    ) -> Result<Vec<PuttingBack>> {
        let (catalog, mut edits) = (self.tables.catalog(), BTreeMap::new());
        let mut meant = Meant::default();
        for change in changes {
            if let (Ok(edit), Some(key)) = (self.edit_for(change)?, self.key_of(change)?) {
                let [earlier, held] = change.identities();
                let table = &catalog.schema()[edit.table];
                if change.replaces_its_row(table)
                    && (earlier.has(self.tables, audience_of(change), &key))?
                {
                    meant.replaced.insert(key.clone());
                }
                if let (None, Some(row)) = (&edit.old, &edit.new) {
                    (meant.inserted).extend(catalog.referenced_values(table.id, row));
                }
                meant.identities.insert(key.clone(), held);
                edits.insert(key, edit);
            }
        }
        // A strict write also carries what it has read.
        let bytes = |it: &RowEdit| bytes_of(catalog, it) + pack(Vec::new(), &it.old).len();
        let (mut inserts, mut updates, mut undeletes) = (Vec::new(), Vec::new(), Vec::new());
        let (mut fills, mut replacements) = (Vec::new(), Vec::new());
        for (key, edit) in edits {
            match (&edit.old, &edit.new) {
                (None, _) => inserts.push(edit),
                (_, None) => undeletes.push(reversed(edit)),
                _ if meant.replaced.contains(&key) => replacements.push(edit),
                (Some(old), Some(new)) if bytes(&edit) > SPELLED_OUT_BYTES => {
                    let changed = (0..new.len()).filter(|&id| old[id] != new[id]);
                    fills.extend(changed.map(|column| Deferred {
                        table: edit.table,
                        inserted: old.clone(),
                        column,
                        value: new[column].clone(),
                    }));
                }
                _ => updates.push(edit),
            }
        }
        let (inserts, deferred) = make_fit(catalog, inserts);
        fills.extend(deferred);
        updates.extend(inserts);
        // Parents come before their children, and go after them.
        let deletes = in_order(catalog, undeletes).into_iter().rev();
        let deletes = deletes.map(|group| Vec::from_iter(group.into_iter().map(reversed)));
        let groups = in_order(catalog, updates).into_iter().chain(deletes);
        let sized = |group: Vec<RowEdit>| (group.iter().map(bytes).sum(), vec![group]);
        // A row makes way once its children have gone. Those of the new row are refused until then, and tried again.
        let replacements = in_writes(in_order(catalog, replacements).into_iter().map(sized));
        let steps = in_writes(groups.map(sized)).into_iter().chain(replacements);
        let steps = (steps.map(Step::Edits)).chain(fills.into_iter().map(Step::Fill));
        let meant = Arc::new(meant);
        Ok(steps.map(|it| PuttingBack(it, meant.clone())).collect())
    }

    /// The write for one step, unless it would overwrite or delete more than the lost writes did. The steps before
    /// it must be shown already. It says that it stands for the `missing` writes.
    pub fn draft(
        &self,
        PuttingBack(step, meant): &PuttingBack,
        missing: &[MissingWrites],
    ) -> Result<Option<Draft>> {
        let (edits, is_strict) = match step {
            Step::Edits(groups) => {
                let edits = groups.concat();
                let count = edits.len();
                let edits = cascades::spell_out(self.tables, edits)?;
                if edits.len() > count {
                    return Ok(None);
                }
                (edits, true)
            }
            // A strict write would carry the old value beside the new one, which may not fit.
            Step::Fill(fill) => {
                let table = &self.tables.catalog().schema()[fill.table];
                let old = self.tables.row(table, &fill.inserted)?;
                let Some(old) = old.filter(|it| it[fill.column] == fill.inserted[fill.column])
                else {
                    return Ok(None);
                };
                let mut new = old.clone();
                new[fill.column] = fill.value.clone();
                (vec![edit(table, Some(old), Some(new))], false)
            }
        };
        let Some(arrivals) = self.arrivals(&edits, meant)? else {
            return Ok(None);
        };
        let mut draft = Draft::new(self.tables, edits, &arrivals, is_strict)?;
        for part in draft.parts.values_mut() {
            part.terms.additions.after_loss.stands_for = Some(missing.to_vec());
        }
        Ok(Some(draft))
    }

    /// The rows that these edits bring back. `None` if one would get the children of the row that it replaces. It fails if
    /// one would get another parent than it had.
    fn arrivals(&self, edits: &[RowEdit], meant: &Meant) -> Result<Option<Arrivals>> {
        let (tables, mut arrivals) = (self.tables, Arrivals::default());
        for edit in edits {
            let (table, Some(row)) = (&tables.catalog().schema()[edit.table], &edit.new) else {
                continue;
            };
            let key = Key::primary(table, row);
            let (Some(held), Some(audience)) = (meant.identities.get(&key), table.audience_of(row))
            else {
                continue;
            };
            let mut edit = edit.clone();
            if let Some(old) = edit.old.take_if(|_| meant.replaced.contains(&key)) {
                if !cascades::children(tables, table, &old, audience)?.is_empty() {
                    return Ok(None);
                }
                arrivals.replaced.insert(key.clone());
            }
            if held.is_misled(tables, &edit, &meant.inserted)? {
                let why = format!("another row has the key of a parent of {}", table.name);
                return Err(Loss::ParentMissing.because(why));
            }
            let identity = held.for_an_insert().filter(|_| edit.old.is_none());
            arrivals.returning.extend(identity.map(|it| (key, it)));
        }
        Ok(Some(arrivals))
    }

    /// For each change, which of these steps has its row.
    pub fn steps_of<'c>(
        &self,
        steps: impl IntoIterator<Item = &'c PuttingBack>,
        changes: impl IntoIterator<Item = &'c LostChange>,
    ) -> Result<Vec<Option<usize>>> {
        let (schema, mut places) = (self.tables.catalog().schema(), BTreeMap::new());
        for (index, PuttingBack(step, _)) in steps.into_iter().enumerate() {
            let rows: Vec<_> = match step {
                Step::Edits(groups) => (groups.iter().flatten())
                    .filter_map(|it| Some((it.table, it.row()?)))
                    .collect(),
                Step::Fill(fill) => vec![(fill.table, &fill.inserted)],
            };
            let keys = rows
                .into_iter()
                .map(|(id, row)| Key::primary(&schema[id], row));
            places.extend(keys.map(|key| (key, index)));
        }
        let place = |change| Ok(self.key_of(change)?.and_then(|it| places.get(&it).copied()));
        changes.into_iter().map(place).collect()
    }

    fn key_of(&self, change: &LostChange) -> Result<Option<Key>> {
        let row = change.after.as_ref().or(change.before.as_ref());
        let row = row.map(|it| it.read(self.tables)).transpose()?.flatten();
        Ok(row.map(|(table, row)| Key::primary(table, &row)))
    }

    fn edit_for(&self, change: &LostChange) -> Result<Result<RowEdit, Prospect>> {
        let read = |row: &Option<LooseRow>| row.as_ref().map(|it| it.read(self.tables)).transpose();
        let (before, after) = match (read(&change.before)?, read(&change.after)?) {
            (Some(None), _) | (_, Some(None)) => return Ok(Err(Prospect::Unfit)),
            (before, after) => (before.flatten(), after.flatten()),
        };
        let Some((table, like)) = after.as_ref().or(before.as_ref()) else {
            return Ok(Err(Prospect::Back));
        };
        let now = self.tables.row(table, like)?;
        let (before, after) = (
            before.as_ref().map(|it| &it.1),
            after.as_ref().map(|it| &it.1),
        );
        let changed = Vec::from_iter((table.changeable_columns(LATEST)).filter(|&id| {
            before
                .zip(after)
                .is_none_or(|(old, new)| old[id] != new[id])
        }));
        let is_now = |row: Option<&Row>| match (&now, row) {
            (Some(now), Some(row)) => changed.iter().all(|&id| now[id] == row[id]),
            (now, row) => now.is_none() && row.is_none(),
        };
        // Any other write can bring a sum to the same value.
        let is_an_amount = before.zip(after).is_some()
            && changed.iter().any(|&id| table.columns[id].merge.adds_up());
        if is_now(after) && !is_an_amount {
            return Ok(Err(Prospect::Back));
        } else if !is_now(before) {
            return Ok(Err(Prospect::Overtaken));
        }
        // Another row may have come to the key with the same values in these columns.
        let (key, [earlier, held]) = (Key::primary(table, like), change.identities());
        let is_meant = |it: HeldIdentity| it.has(self.tables, audience_of(change), &key);
        // A replacement takes the whole row, so an edit of any column has overtaken it.
        let is_untouched = !change.replaces_its_row(table)
            || (now.as_ref().zip(before)).is_none_or(|(now, before)| {
                (table.changeable_columns(LATEST)).all(|id| now[id] == before[id])
            });
        if now.is_some()
            && !(is_untouched && is_meant(earlier)?)
            && (change.identity.is_none() || !is_meant(held)?)
        {
            return Ok(Err(Prospect::Overtaken));
        }
        let new = after.map(|after| {
            let mut new = now.clone().unwrap_or_else(|| after.clone());
            changed.iter().for_each(|&id| new[id] = after[id].clone());
            new
        });
        Ok(Ok(edit(table, now, new)))
    }
}

fn edit(table: &Table, old: Option<Row>, new: Option<Row>) -> RowEdit {
    let table = table.id;
    RowEdit { table, old, new }
}

fn reversed(mut edit: RowEdit) -> RowEdit {
    std::mem::swap(&mut edit.old, &mut edit.new);
    edit
}

fn audience_of(change: &LostChange) -> Audience {
    let row = change.after.as_ref().or(change.before.as_ref());
    row.map_or(Audience::Store, |it| it.audience)
}
