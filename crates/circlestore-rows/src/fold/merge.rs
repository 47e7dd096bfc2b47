//! One audience's stored rows with one part's changes laid over them, in memory.
//!
//! Rules are judged on these merged rows, so the order of a part's changes, and the order in which
//! SQLite happens to return rows, decide nothing.
//!
//! Once it holds many rows, it keeps only the keys of those that it deletes, and leaves their values
//! [on disk](crate::state::removed). From format 8 that makes no difference to the outcome.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
};

use circlestore_protocol::{Audience, Position, WriteId};
use serde::{Deserialize, Serialize};

use super::{
    Fold,
    identities::{Identified, Naming},
    permission::Source,
    reach::Reach,
    shape::malformed,
};
use crate::{
    Born, Identity, KeptIdentity, Loss, OpenedPart, Read, Result, RowChange, Value, WritePurpose,
    key::Key,
    schema::{ColumnId, ReferenceId, Table, TableId},
    state::{
        catalog::{Catalog, can_cross},
        conflicts::Conflict,
        deletions::{Deleted, legacy::vacated::KeyMoves, superseding::Reasserted},
        edit::RowEdit,
        reference_history::Gone,
        removed::Removed,
    },
    value::{Row, memory_of},
};

/// How much memory the rows that one part deletes may take. It must not change: in format 7,
/// [what is filed](circlestore_protocol::Rules::only_deletes_cut_references) depends on whether they fit.
const HELD_BYTES: usize = 2 << 20;

/// A reference, and the parent's key that it names.
pub(super) type ParentKey = (ReferenceId, Key);

/// The rows whose changes set one link.
pub(super) struct Linked {
    pub(super) values: Vec<Value>,
    pub(super) parent_audience: Audience,
    pub(super) rows: Vec<Key>,
    /// The parents that those changes name, of the rows that did not have the link before.
    pub(super) named: BTreeSet<Option<Born>>,
    /// Whether one of them was named before a migration pointed the reference at another table or key.
    pub(super) is_retargeted: bool,
}

/// How many more rows have a referenced value than before.
#[derive(Default)]
struct Life {
    gained: i64,
    /// Whether a row that had it is gone, even if another has it now.
    has_lost_a_row: bool,
    in_reference_history: bool,
}

pub(super) struct RowMerge<'a> {
    pub(super) fold: Fold<'a>,
    pub(super) catalog: &'a Catalog,
    pub(super) audience: Audience,
    pub(super) strict: bool,
    /// Whether the part restates rows after a restart, and so is under no write rule. In a circle only a
    /// manager's does.
    pub(super) restates: bool,
    /// Whether it [retires rows or brings them back](super::archiving), which no write rule governs.
    pub(super) is_archiving: bool,
    pub(super) is_undisputed: bool,
    pub(super) restated_by: BTreeSet<WriteId>,
    /// For a circle's part that is given back: the store values that it must take as missing.
    pub(super) replaced_parents: Option<BTreeSet<Key>>,
    /// The writes that its author had [seen](crate::Additions::seen).
    pub(super) seen: BTreeSet<WriteId>,
    /// `None` before format 9.
    pub(super) naming: Option<Naming<'a>>,
    needs_rows: bool,
    keeps_missed_deletes: bool,
    pub(super) reach: &'a Reach,
    /// Every row looked at so far, by primary key.
    pub(super) rows: BTreeMap<Key, RowEdit>,
    /// But for the stored rows that it deletes and does not hold.
    pub(super) removed: BTreeSet<Key>,
    /// What is left of [`HELD_BYTES`].
    room: Cell<usize>,
    pub(super) written_links: BTreeMap<ParentKey, Linked>,
    /// The links whose parent is gone, with their values.
    pub(super) broken_links: BTreeMap<ParentKey, Vec<Value>>,
    /// Those of them that the part's own deletes have broken.
    pub(super) links_cut_by_writer: BTreeSet<ParentKey>,
    /// Those of them whose key another parent now has. Only the rows that the part links by one are orphans.
    pub(super) links_to_replaced: BTreeSet<ParentKey>,
    /// Those of them that deletes in the store have broken. Their children cost no [`Reach`].
    pub(super) free_links: BTreeSet<ParentKey>,
    /// Whether the links that are being broken are such.
    pub(super) follows_store_freely: bool,
    /// As in [`Merged`].
    pub(super) handed_over: BTreeSet<Key>,
    pub(super) new_keys: BTreeMap<Key, Key>,
    pub(super) displaced: Vec<(TableId, Row)>,
    pub(super) conflicts: Vec<Conflict>,
    pub(super) wanted_parents: Vec<Key>,
    pub(super) foreseen: Vec<Position>,
    pub(super) has_nulled: bool,
    pub(super) set_aside: BTreeSet<Key>,
    pub(super) retired: Vec<Deleted>,
    is_a_move: bool,
    /// Its inserts are older than any row that has their key, so they must not be merged into it.
    is_an_acceptance: bool,
    pub(super) is_an_edit: bool,
    lives: BTreeMap<Key, Life>,
    /// Whether the writer manages the audience, once a rule has asked.
    writer_manages: Option<bool>,
}

/// What an audience's fold decided, before SQLite has checked it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Merged {
    pub(super) edits: Vec<RowEdit>,
    pub(super) conflicts: Vec<Conflict>,
    /// What the rows that were set aside reference.
    pub(super) wanted_parents: Vec<Key>,
    /// For the store: the values that circles may reference and that were born.
    pub(super) births: Vec<Key>,
    /// For the store: the deaths that circles must follow.
    pub(super) deaths: Vec<Gone>,
    /// For a circle that is behind the store: where the store values that it has come to reference
    /// will die.
    pub(super) foreseen: Vec<Position>,
    /// Whether SET NULL has changed a row.
    pub(super) has_nulled: bool,
    /// The keys of the rows that it has set aside.
    pub(super) set_aside: BTreeSet<Key>,
    /// Those of them that have gone with a retired row, and are old enough themselves. They are no conflicts.
    #[serde(skip)]
    pub(super) retired: Vec<Deleted>,
    /// Whether its deleted rows live on in another audience, which this one's readers may not read.
    pub(super) is_a_move: bool,
    /// Whether the app's own statements have inserted its rows. It is set only once the log has confirmed it.
    #[serde(skip)]
    pub(super) is_an_edit: bool,
    /// The keys that rows have left, each with the one that its row has taken. It is complete only by then.
    #[serde(skip)]
    pub(super) new_keys: BTreeMap<Key, Key>,
    /// `None` before format 9.
    #[serde(skip)]
    pub(super) identified: Option<Identified>,
    /// In format 8, what its rows do to keys, once the log has confirmed it.
    #[serde(skip)]
    pub(super) moves: KeyMoves,
    /// The deleted parents of the conflicts that it carries over, likewise.
    #[serde(skip)]
    pub(super) carried_parents: Vec<String>,
    /// The keys that name one row before it and another after it.
    #[serde(skip)]
    pub(super) handed_over: BTreeSet<Key>,
    /// The rows that it deletes and whose keys it gives to others. No edit shows them as deleted.
    #[serde(skip)]
    pub(super) displaced: Vec<(TableId, Row)>,
    /// The references that it sets and does not change.
    #[serde(skip)]
    pub(super) reasserted: Vec<Reasserted>,
    /// The keys of the rows that a large delete takes and does not set aside. If there are any, no edit does so.
    #[serde(skip)]
    pub(super) removed_keys: BTreeSet<Key>,
    /// Those rows, once they have left their tables.
    #[serde(skip)]
    pub(super) removed: Option<Removed>,
}

impl<'a> RowMerge<'a> {
    pub(super) fn new(
        fold: Fold<'a>,
        audience: Audience,
        part: &OpenedPart,
        reach: &'a Reach,
    ) -> Result<Self> {
        let terms = &part.terms;
        Ok(Self {
            fold,
            catalog: fold.tables.catalog(),
            audience,
            strict: terms.strict,
            restates: terms.restates && (audience == Audience::Store || fold.manages(audience)?),
            is_archiving: terms.purpose.archive_step().is_some(),
            is_undisputed: terms
                .undisputed
                .is_some_and(|it| it != crate::Undisputed::Nothing),
            restated_by: terms.restated_by.iter().copied().collect(),
            replaced_parents: terms.given_back.as_ref().map(|it| it.keys()),
            seen: part.writes_seen(),
            naming: (fold.rules()?.rows_have_identities).then(|| Naming::new(fold, audience, part)),
            needs_rows: terms.needs_rows,
            keeps_missed_deletes: terms.additions.after_loss.keeps_missed_deletes,
            reach,
            rows: BTreeMap::new(),
            removed: BTreeSet::new(),
            room: Cell::new(HELD_BYTES),
            written_links: BTreeMap::new(),
            broken_links: BTreeMap::new(),
            conflicts: Vec::new(),
            wanted_parents: Vec::new(),
            foreseen: Vec::new(),
            has_nulled: false,
            set_aside: BTreeSet::new(),
            retired: Vec::new(),
            is_a_move: terms.purpose == WritePurpose::Move,
            is_an_acceptance: part.acceptance().is_some(),
            is_an_edit: terms.purpose == WritePurpose::Edit,
            lives: BTreeMap::new(),
            links_cut_by_writer: BTreeSet::new(),
            links_to_replaced: BTreeSet::new(),
            free_links: BTreeSet::new(),
            follows_store_freely: false,
            new_keys: BTreeMap::new(),
            displaced: Vec::new(),
            handed_over: BTreeSet::new(),
            writer_manages: None,
        })
    }

    pub(super) fn writer_manages(&mut self) -> Result<bool> {
        match self.writer_manages {
            Some(known) => Ok(known),
            None => Ok(*self
                .writer_manages
                .insert(self.fold.manages(self.audience)?)),
        }
    }

    pub(super) fn apply(
        &mut self,
        (change, named): (&RowChange, &Identity),
        source: Source,
        read: &Read,
    ) -> Result<()> {
        if let Some(table) = self.fold.rewritten_and_dropped(self.audience, change)? {
            self.note_dropped(table, change, read);
            return Ok(());
        }
        let (table, mut row) = self.fold.check_shape(self.audience, change)?;
        if !self.note_dropped(table, change, read) {
            return Ok(());
        }
        let key = Key::primary(table, &row);
        self.note_named(&key, named);
        if self.follows_its_delete(change, &key) {
            return self.replace((table, key), (change, source), row, named);
        } else if self.rows.contains_key(&key) || self.removed.contains(&key) {
            return Err(malformed(table, "is the second for its row"));
        }
        self.fold.note_row(&key);
        let mut old = self.fold.tables.row(table, &row)?;
        let is_anothers = old.is_some()
            && !matches!(change, RowChange::Insert { .. })
            && self.is_another_row(&key, named)?;
        if is_anothers {
            self.refuse_if_replaced(&key)?;
            old = None;
        }
        self.permit_change(table, (change, source), &row, old.as_ref())?;
        self.check_read(table, change, read, old.as_ref())?;
        let new = match (change, &old) {
            (RowChange::Insert { values, .. }, Some(old))
                if self.merges_insert(table, read)? && self.may_merge()? =>
            {
                let merged = self.merged_insert(table, old, (&row, values.len()))?;
                self.permit_upsert(table, old, &merged)?;
                self.note_merger((table, &key), &row, named);
                self.note_links((table, &key), (Some(old), &merged), named, |_| true)?;
                Some(merged)
            }
            (RowChange::Insert { .. }, Some(_)) => {
                return Err(Loss::DuplicateKey
                    .because(format!("{} already has a row with this key", table.name)));
            }
            (RowChange::Insert { .. }, None) => {
                self.fold.clear_dropped(table, &mut row);
                self.count(table, &row, 1);
                self.note_arrival((table, &key), &row, named);
                self.note_links((table, &key), (None, &row), named, |_| true)?;
                Some(row)
            }
            (RowChange::Update { values, .. }, Some(old)) => {
                let mut row = old.clone();
                for (id, value) in values
                    .iter()
                    .filter(|(id, _)| table.keeps(*id, self.fold.position))
                {
                    row[*id] = self.merged_value(table, *id, read, &old[*id], value)?;
                }
                self.note_links((table, &key), (Some(old), &row), named, |column| {
                    values.iter().any(|(id, _)| *id == column)
                })?;
                Some(row)
            }
            (RowChange::Update { .. }, None) if self.needs_rows => {
                return Err(Loss::ParentMissing
                    .because(format!("the row of {} has been deleted", table.name)));
            }
            (RowChange::Delete { .. }, None) if !self.keeps_missed_deletes => None,
            (RowChange::Update { .. } | RowChange::Delete { .. }, None) => {
                let (schema, at) = (self.catalog.schema(), self.fold.position);
                let is_named = self
                    .naming
                    .as_ref()
                    .is_some_and(|it| !it.predates_identities());
                let identity =
                    is_named.then(|| KeptIdentity::from(named.clone()).within(schema, table, at));
                (self.conflicts)
                    .push(Conflict::row_deleted(schema, at, change, read).meaning(identity));
                None
            }
            (RowChange::Delete { .. }, Some(row)) if !self.has_room_for(row) => {
                self.remove_stored(&key, table, row.clone());
                return Ok(());
            }
            (RowChange::Delete { .. }, Some(old)) => {
                self.count(table, old, -1);
                None
            }
        };
        // The row that has the key stays a stored one, which a delete action can still reach.
        if is_anothers {
            return Ok(());
        }
        self.rows.insert(
            key,
            RowEdit {
                table: table.id,
                old,
                new,
            },
        );
        Ok(())
    }

    /// Whether the part's inserts may be merged into rows. An undo, a restore or a move carries a
    /// whole row, which would be counted twice or overwrite another.
    fn may_merge(&self) -> Result<bool> {
        Ok(self.is_an_edit && !self.is_an_acceptance || !self.fold.rules()?.only_edits_merge)
    }

    /// Whether a row that is being deleted can still be held. If so, it is counted.
    fn has_room_for(&self, row: &Row) -> bool {
        let left = self.room.get().checked_sub(memory_of(row));
        self.room.set(left.unwrap_or(0));
        left.is_some()
    }

    /// Takes a row out of the merged rows, unless it is gone already.
    pub(super) fn remove(&mut self, key: &Key) -> Result<Option<(&'a Table, Row)>> {
        if let Some(edit) = self.rows.get_mut(key) {
            let (table, row) = (&self.catalog.schema()[edit.table], edit.new.take());
            row.iter().for_each(|row| self.count(table, row, -1));
            return Ok(row.map(|row| (table, row)));
        }
        let (table, row) = self.fold.tables.row_with(key)?;
        let row = row.filter(|_| !self.removed.contains(key));
        (row.iter()).for_each(|row| self.remove_stored(key, table, row.clone()));
        Ok(row.map(|row| (table, row)))
    }

    /// Deletes a stored row that is not among the merged rows, and keeps only its key.
    fn remove_stored(&mut self, key: &Key, table: &Table, row: Row) {
        self.count(table, &row, -1);
        self.fold.note_edits(&[RowEdit {
            table: table.id,
            old: Some(row),
            new: None,
        }]);
        self.removed.insert(key.compact());
    }

    /// Whether a merged row of this audience has the referenced value.
    pub(super) fn has_parent(&self, (id, key): &ParentKey, values: &[Value]) -> Result<bool> {
        self.fold.note_parent(key);
        match self.lives.get(key).map_or(0, |life| life.gained) {
            0 => self.fold.tables.has_parent(*id, values),
            gained => Ok(gained > 0),
        }
    }

    /// Whether the part inserts a row with a referenced value that no row had.
    pub(super) fn gives_birth_to(&self, value: &Key) -> bool {
        self.lives.get(value).is_some_and(|life| life.gained > 0)
    }

    /// Whether the part deletes a row that had this referenced value.
    pub(super) fn has_lost(&self, value: &Key) -> bool {
        self.lives
            .get(value)
            .is_some_and(|life| life.has_lost_a_row)
    }

    /// Whether another row has taken over any such value.
    pub(super) fn has_passed_a_value_on(&self) -> bool {
        (self.lives.values()).any(|life| life.has_lost_a_row && life.gained >= 0)
    }

    /// The merged rows that have this link.
    pub(super) fn children(&mut self, link: &ParentKey, values: &[Value]) -> Result<BTreeSet<Key>> {
        self.find_children(link, values, false)
    }

    /// The same. If they `are_doomed`, those for which there is no room are left on disk for [`Self::remove`].
    pub(super) fn find_children(
        &mut self,
        link: &ParentKey,
        values: &[Value],
        are_doomed: bool,
    ) -> Result<BTreeSet<Key>> {
        let (table, reference) = (
            &self.catalog.schema()[link.0.child],
            self.catalog.reference(link.0),
        );
        if !table.can_hold(self.audience) || !reference.holds_at(self.fold.position) {
            return Ok(BTreeSet::new());
        }
        self.fold.note_children(&link.1);
        let has_link = |row: &Row| {
            (reference.values(row)).is_some_and(|it| Key::referenced(reference, &it) == link.1)
        };
        let keep = |row: Row| {
            let key = Key::primary(table, &row).compact();
            let is_held = !are_doomed || !has_link(&row) || self.has_room_for(&row);
            (key, is_held.then_some(row))
        };
        let is_replaced = self.links_to_replaced.contains(link);
        let stored = |most| match is_replaced {
            true => Ok(Vec::new()),
            false => (self.fold.tables).first_children(link.0, values, (self.audience, most), keep),
        };
        let stored = match self.free_links.contains(link) {
            true => stored(usize::MAX)?,
            false => self.reach.read(&self.fold, self.audience, stored)?,
        };
        let written = self.written_links.get(link).into_iter();
        let mut keys = Vec::from_iter(written.flat_map(|linked| linked.rows.iter().cloned()));
        for (key, row) in stored {
            if self.removed.contains(&key) {
                continue;
            }
            self.fold.note_row(&key);
            if let Some(row) = row {
                let unchanged = || RowEdit {
                    table: table.id,
                    old: Some(row.clone()),
                    new: Some(row),
                };
                self.rows.entry(key.clone()).or_insert_with(unchanged);
            }
            keys.push(key);
        }
        keys.retain(|key| {
            (self.rows.get(key)).is_none_or(|it| it.new.as_ref().is_some_and(has_link))
        });
        Ok(keys.into_iter().collect())
    }

    pub(super) fn finish(mut self) -> Merged {
        // All its deletes go one way, so that they are filed in the order of their keys.
        if !self.removed.is_empty() {
            let is_deleted = |key: &Key, edit: &mut RowEdit| {
                edit.deleted().is_some() && !self.set_aside.contains(key)
            };
            for (key, edit) in self.rows.extract_if(.., is_deleted) {
                self.fold.note_edits(&[edit]);
                self.removed.insert(key);
            }
        }
        let edits = self
            .rows
            .into_values()
            .filter(|edit| edit.old != edit.new)
            .collect();
        let mut merged = Merged {
            edits,
            conflicts: self.conflicts,
            wanted_parents: self.wanted_parents,
            foreseen: self.foreseen,
            has_nulled: self.has_nulled,
            set_aside: self.set_aside,
            retired: self.retired,
            is_a_move: self.is_a_move,
            removed_keys: self.removed,
            new_keys: self.new_keys,
            handed_over: self.handed_over,
            displaced: self.displaced,
            ..Merged::default()
        };
        if self.audience == Audience::Store {
            let died = |key: &Key| self.lives.get(key).is_some_and(|life| life.gained < 0);
            let crossing = self
                .broken_links
                .into_iter()
                .filter(|((id, key), _)| died(key) && can_cross(self.catalog.schema(), *id));
            merged.deaths = crossing
                .map(|((reference, _), values)| Gone { reference, values })
                .collect();
            let born = self
                .lives
                .into_iter()
                .filter(|(_, life)| life.in_reference_history && life.gained > 0);
            merged.births = born.map(|(key, _)| key).collect();
        }
        merged
    }

    /// Referenced columns never change, so only inserts and deletes affect which values exist.
    pub(super) fn count(&mut self, table: &Table, row: &Row, gained: i64) {
        for key in self.catalog.referenced_keys(table.id) {
            if key.columns.iter().all(|key| !row[key.column].is_null()) {
                let life = self
                    .lives
                    .entry(Key::of(table.id, &key.columns, row).compact())
                    .or_default();
                *life = Life {
                    gained: life.gained + gained,
                    has_lost_a_row: life.has_lost_a_row || gained < 0,
                    in_reference_history: key.in_reference_history,
                };
            }
        }
    }

    pub(super) fn note_links(
        &mut self,
        (table, key): (&Table, &Key),
        (old, row): (Option<&Row>, &Row),
        named: &Identity,
        written: impl Fn(ColumnId) -> bool,
    ) -> Result<()> {
        for (id, reference) in table.references_with_ids() {
            let written = reference.holds_at(self.fold.position)
                && reference.columns.iter().any(|&column| written(column));
            let Some(values) = written.then(|| reference.values(row)).flatten() else {
                continue;
            };
            let parent_audience = reference.parent_audience(row, self.audience);
            let parent_audience =
                parent_audience.ok_or_else(|| malformed(table, "references another audience"))?;
            let link = (id, Key::referenced(reference, &values));
            let linked = Linked {
                values,
                parent_audience,
                rows: Vec::new(),
                named: BTreeSet::new(),
                is_retargeted: false,
            };
            let linked = self.written_links.entry(link).or_insert(linked);
            linked.rows.push(key.clone());
            if old.is_none_or(|old| reference.columns.iter().any(|&id| old[id] != row[id])) {
                let parent = named.parent(table, reference, self.fold.position);
                linked.named.insert(parent);
                linked.is_retargeted |= parent.is_some() && !named.knows(reference);
            }
        }
        Ok(())
    }
}
