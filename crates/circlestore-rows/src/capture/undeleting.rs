//! Undoing a delete, from the [records](crate::state::deletions) that the fold has filed of it.
//!
//! An undo names those records, and every reader uses them up. So each row comes back once at most, whoever else
//! undoes the same delete. It names only what is still missing and what its author may bring back, so it can be
//! repeated, and each person can do her share. A large one takes several writes, parents first.
//!
//! The records of a delete from before format 7 are not the same on all readers, so those rows are
//! [spelled out](crate::state::deletions::spelled_out).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use circlestore_protocol::{Audience, Position, UserId, WriteId};

use super::{
    Draft,
    arrivals::Arrivals,
    deferring::{Deferred, is_too_large, make_fit},
    dependencies::Assumptions,
    other_rows::{Onto, OtherRows},
    parents::{RestoreStep, steps_to_edit, steps_to_insert},
    restore::{ConflictResolver, Returning, null_missing_parents, row_of},
    splitting::{bytes_of, in_order, in_writes},
};
use crate::{
    Access, Error, Restored, Result, RowChange, Undo, Undone, Value, WritePurpose,
    key::Key,
    schema::{LATEST, OnDelete, Table},
    state::{
        catalog::Catalog,
        conflicts,
        deletions::{self, Kind, Record},
        edit::RowEdit,
        tables::Tables,
    },
    value::{Row, memory_of},
};

/// What an edit can take in a write beyond its row: the versions of the columns that it sets, or its ordinal
/// and its padding.
const BESIDE_A_ROW: usize = 64;

/// How much memory the rows of one slice may take.
const SLICE_BYTES: usize = 8 << 20;
/// About what the plan holds for each row, in its keys and its order.
const BESIDE_A_PLANNED_ROW: usize = 256;
/// Each pass over the records brings back at least one more generation of children. A longer chain is planned whole.
const PASSES: u32 = 8;

/// The two stages of an undo in an audience.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UndoStage {
    /// Its deleted rows are inserted again. One whose parent stays missing is left out.
    Rows,
    /// Its nulled references are set again, where they are as the delete left them and their parents are back.
    References,
}

/// How far one stage has come.
///
/// A delete may have taken more rows than fit in memory. So its records are gone through in slices, and each gives the
/// rows whose parents are back by then. Whatever is left over is planned whole, as a small undo is.
#[derive(Debug)]
pub struct UndoProgress {
    stage: UndoStage,
    /// The ordinal at which the next slice begins. `None` once the stage is over.
    next: Option<u32>,
    passes_left: u32,
    has_advanced_in_this_pass: bool,
}

impl From<UndoStage> for UndoProgress {
    fn from(stage: UndoStage) -> Self {
        Self {
            stage,
            next: Some(0),
            passes_left: PASSES,
            has_advanced_in_this_pass: false,
        }
    }
}

/// Some of a delete's records in an audience.
#[derive(Clone, Copy)]
struct Slice {
    /// `None` for those of both.
    stage: Option<UndoStage>,
    first: u32,
    /// It ends once its edits take so much memory.
    bytes: usize,
}

const WHOLE: Slice = Slice {
    stage: None,
    first: 0,
    bytes: usize::MAX,
};

/// A delete that one user is undoing.
#[derive(Debug)]
pub struct Undeleting {
    write: WriteId,
    position: Position,
    audiences: Vec<Audience>,
    user: UserId,
    is_admin: bool,
    others: OtherRows,
    is_forgotten_in_the_store: bool,
    /// How many rows were set aside in each audience when it began.
    set_aside: BTreeMap<Audience, usize>,
}

impl Undeleting {
    /// The audiences to go through, in this order. The store is first, since circles reference it.
    pub fn audiences(&self) -> &[Audience] {
        &self.audiences
    }

    /// Whether the store has forgotten what the delete took from it. Nothing then tells how many of those rows are still gone.
    pub fn is_forgotten_in_the_store(&self) -> bool {
        self.is_forgotten_in_the_store
    }

    /// Whether the table's write rules let the user make the edit that reverses this record.
    fn may_make(&self, table: &Table, record: &Record, edit: &RowEdit) -> bool {
        let (rules, user) = (table.rules(), Value::from(self.user.to_string()));
        let is_own = |id| (edit.old.iter().chain(&edit.new)).all(|row: &Row| row[id] == user);
        let may_write = (edit.old.is_none() || !rules.append) && rules.author.is_none_or(is_own);
        (self.is_admin || !rules.admins_write)
            && (may_write
                || record.is_state
                    && (record.origin.author == self.user || record.is_beyond_its_writers(table)))
    }
}

/// The records that a write can name in the place of their changes: all of one delete, in one audience.
#[derive(Debug, Default)]
pub(super) struct Recorded {
    place: Option<(Audience, Position)>,
    /// By their rows' primary keys, and by whether they insert those.
    ordinals: BTreeMap<(Key, bool), u32>,
    /// Whether this is for the undo of a delete from before format 7, which names that delete and none of its records.
    is_legacy: bool,
    /// Which rows come back, for those that are spelled out.
    pub(super) arrivals: Arrivals,
}

impl Recorded {
    /// Those of the rows that the write at `position` has deleted.
    pub(super) fn rows_at(
        tables: Tables<'_>,
        audience: Audience,
        position: Position,
    ) -> Result<Self> {
        let mut recorded = Self::default();
        for record in tables.unused_records(audience, position, "change = 'delete'") {
            let record = record?;
            if let Some((table, row)) = tables.row_of_record(&record, LATEST)? {
                recorded.add(&record, Key::primary(table, &row));
            }
        }
        Ok(recorded)
    }

    fn add(&mut self, record: &Record, key: Key) {
        if record.is_state {
            self.place = Some((record.audience, record.origin.position));
            (self.ordinals).insert((key, record.kind == Kind::Delete), record.ordinal);
        }
    }

    pub(super) fn has(&self, tables: Tables<'_>, edit: &RowEdit) -> bool {
        let key = |row| Key::primary(&tables.catalog().schema()[edit.table], row);
        (edit.row()).is_some_and(|row| self.ordinals.contains_key(&(key(row), edit.old.is_none())))
    }

    /// A named row takes next to no room in a write. It counts in full all the same, since every reader holds all
    /// of a write's rows in memory.
    pub(super) fn room_for(catalog: &Catalog, edit: &RowEdit) -> usize {
        bytes_of(catalog, edit) + BESIDE_A_ROW
    }

    /// Takes values out of those inserts that have to be spelled out, until each fits in a write. A row that is
    /// there already cannot be named, and may still lack such values.
    pub(super) fn make_fit(
        &self,
        tables: Tables<'_>,
        inserts: Vec<RowEdit>,
    ) -> Result<(Vec<RowEdit>, Vec<Deferred>)> {
        let (mut named, mut others) = (Vec::new(), Vec::new());
        for edit in inserts {
            let table = &tables.catalog().schema()[edit.table];
            match &edit.new {
                Some(row) if self.has(tables, &edit) && tables.row(table, row)?.is_none() => {
                    named.push(edit)
                }
                _ => others.push(edit),
            }
        }
        let (others, deferred) = make_fit(tables.catalog(), others);
        named.extend(others);
        Ok((named, deferred))
    }

    /// Has the draft's part for the audience name what it can, if all that it does is to bring rows back.
    pub(super) fn name_in(&self, tables: Tables<'_>, draft: &mut Draft) {
        let part_count = draft.parts.len();
        let Some((audience, position)) = self.place else {
            return;
        };
        let part = draft.parts.get_mut(&audience);
        let Some(part) = part.filter(|it| it.terms.purpose == WritePurpose::Restore(None)) else {
            return;
        };
        let (mut ordinals, mut spelled_out) = (BTreeMap::new(), Vec::new());
        let mut identities = Vec::new();
        for ((change, read), identity) in
            part.changes_and_reads().zip(part.identities.changes.iter())
        {
            let (table, row) = row_of(tables, audience, change);
            let is_an_insert = matches!(change, RowChange::Insert { .. });
            match self
                .ordinals
                .get(&(Key::primary(table, &row), is_an_insert))
            {
                Some(&ordinal) => drop(ordinals.insert(ordinal, Key::primary(table, &row))),
                None => {
                    spelled_out.push((change.clone(), read.clone()));
                    identities.push(identity.clone());
                }
            }
        }
        if ordinals.is_empty() && !self.is_legacy {
            return;
        }
        let mut named = Vec::<Range<u32>>::new();
        for &ordinal in ordinals.keys() {
            match named.last_mut().filter(|last| last.end == ordinal) {
                Some(last) => last.end += 1,
                None => named.push(ordinal..ordinal + 1),
            }
        }
        (part.changes, part.terms.reads) = spelled_out.into_iter().unzip();
        part.identities.changes = identities.into_iter().collect();
        let mut padding = crate::named_rows::marks_for(tables, audience, ordinals.values());
        padding.resize(Restored::padding_for(ordinals.len(), part_count), 0);
        part.terms.purpose = WritePurpose::Undo(Undone {
            position,
            named,
            padding,
        });
    }
}

/// What an audience still lacks.
#[derive(Default)]
struct Missing {
    /// The inserts and the updates that the user may make.
    rows: Vec<RowEdit>,
    references: Vec<RowEdit>,
    recorded: Recorded,
    /// How many others there are: those that are not hers to make, do not fit the schema or have lost their rows.
    out_of_reach: usize,
    /// That the other rows are back, and that the references are as they are shown.
    assumptions: Assumptions,
    /// The first record that the slice had no room for.
    rest: Option<u32>,
}

/// Plans the writes that bring back what a write deleted.
pub struct UndoPlanner<'a> {
    tables: Tables<'a>,
}

impl<'a> UndoPlanner<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Finds what `write` deleted, in one audience or in all that this device reads.
    pub fn start_undeleting(
        &self,
        write: WriteId,
        only: Option<Audience>,
        (user, is_admin): (UserId, bool),
        onto: Onto,
    ) -> Result<Undeleting> {
        let unknown = Error::NothingToUndo {
            write,
            why: "this device has no record of rows that it deleted; sync first, and check that it is no older than the store's retention",
        };
        let (position, mut audiences) =
            deletions::find(self.tables.connection(), write)?.ok_or(unknown)?;
        let is_forgotten_in_the_store = only.is_none_or(|it| it == Audience::Store)
            && !audiences.contains(&Audience::Store)
            && self.tables.has_forgotten(Audience::Store, position)?;
        // An earlier undo may have filed what is left of a circle's conflicts at its own position.
        audiences.extend(deletions::circles_reached_by(
            self.tables.connection(),
            write,
        )?);
        audiences.retain(|it| only.is_none_or(|only| only == *it));
        let audiences = Vec::from_iter(audiences);
        let count = |&it| Ok((it, self.count_set_aside(write, it)?));
        Ok(Undeleting {
            set_aside: audiences.iter().map(count).collect::<Result<_>>()?,
            others: OtherRows::at(self.tables, (position, &audiences), onto)?,
            is_forgotten_in_the_store,
            write,
            position,
            audiences,
            user,
            is_admin,
        })
    }

    /// The stage's next writes, to be queued in this order before the next call. `None` once it is over.
    pub fn plan_next(
        &self,
        undo: &Undeleting,
        audience: Audience,
        progress: &mut UndoProgress,
    ) -> Result<Option<Vec<RestoreStep>>> {
        let Some(first) = progress.next else {
            return Ok(None);
        };
        let (stage, bytes) = (
            Some(progress.stage),
            if progress.passes_left > 0 {
                SLICE_BYTES
            } else {
                usize::MAX
            },
        );
        let missing = self.missing(
            undo,
            audience,
            Slice {
                stage,
                first,
                bytes,
            },
        )?;
        let (rest, is_all) = (missing.rest, first == 0 && missing.rest.is_none());
        let steps = match progress.stage {
            UndoStage::Rows => self.reinsertion(missing, is_all)?,
            UndoStage::References => self.relinking(missing)?,
        };
        progress.next = (!is_all).then_some(rest.unwrap_or(0));
        progress.has_advanced_in_this_pass |= !steps.is_empty();
        if rest.is_none() {
            progress.passes_left = match std::mem::take(&mut progress.has_advanced_in_this_pass) {
                true => progress.passes_left.saturating_sub(1),
                false => 0,
            };
        }
        Ok(Some(steps))
    }

    /// Unless this `is_all` that is missing, a row waits even for a parent that it could do without.
    fn reinsertion(&self, missing: Missing, is_all: bool) -> Result<Vec<RestoreStep>> {
        let catalog = self.tables.catalog();
        let Missing {
            rows,
            recorded,
            mut assumptions,
            ..
        } = missing;
        let (mut inserts, mut coming) = (Vec::new(), BTreeSet::new());
        for group in in_order(catalog, rows) {
            let rows = || {
                group
                    .iter()
                    .filter_map(|it| Some((it.table, it.new.as_ref()?)))
            };
            let own = rows().flat_map(|(table, row)| catalog.referenced_values(table, row));
            let (mut own, mut has_parents) = (BTreeSet::from_iter(own), true);
            for edit in &group {
                has_parents &=
                    self.has_parents(edit, is_all, |it| own.contains(it) || coming.contains(it))?;
            }
            if has_parents {
                coming.extend(std::mem::take(&mut own));
                inserts.extend(group);
            }
        }
        null_missing_parents(self.tables, &mut inserts, &mut assumptions)?;
        let (inserts, deferred) = recorded.make_fit(self.tables, inserts)?;
        Ok(steps_to_insert(
            catalog,
            inserts,
            deferred,
            (assumptions, recorded),
        ))
    }

    /// The write that puts back the rows which the delete set aside in a circle. There is none if they
    /// need rows that the store still lacks. The delete's other conflicts, and the rows that cannot come back, become that write's.
    pub fn draft_return_of_set_aside(
        &self,
        undo: &Undeleting,
        audience: Audience,
    ) -> Result<Option<Draft>> {
        // If some have come back with the store's rows, the log will have moved the others by the time that this got there.
        let set_aside = self.count_set_aside(undo.write, audience)?;
        if set_aside == 0 || undo.set_aside.get(&audience) != Some(&set_aside) {
            return Ok(None);
        }
        match ConflictResolver::new(self.tables).draft_return(
            undo.write,
            Some(audience),
            Returning::SetAside(&undo.others),
        ) {
            Ok(draft) => Ok(Some(draft).filter(|it| !it.parts.contains_key(&Audience::Store))),
            Err(Error::Rule(_) | Error::CannotRestore(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn relinking(&self, missing: Missing) -> Result<Vec<RestoreStep>> {
        let mut updates = Vec::new();
        for edit in missing.references {
            if self.has_parents(&edit, false, |_| false)? {
                updates.push((Recorded::room_for(self.tables.catalog(), &edit), vec![edit]));
            }
        }
        Ok(steps_to_edit(
            in_writes(updates.into_iter()),
            (missing.assumptions, missing.recorded),
        ))
    }

    /// A write with no changes that relies on all that the undo passes over in an audience. It can name
    /// the undecided writes that have changed that, where no other write of the undo does.
    pub fn draft_reliance(&self, undo: &Undeleting, audience: Audience) -> Result<Draft> {
        let mut draft = Draft {
            assumptions: self.missing(undo, audience, WHOLE)?.assumptions,
            ..Draft::default()
        };
        draft.parts.entry(audience).or_default().terms.purpose = WritePurpose::Restore(None);
        Ok(draft)
    }

    /// The rows that an undecided write has inserted, by what would take it off again. Its draft may name others,
    /// since a migration can have changed their keys.
    pub fn rows_inserted_by(&self, shown: &Undo) -> Vec<Access> {
        let schema = self.tables.catalog().schema();
        let inserted = |edit: &RowEdit| {
            let row = edit.new.as_ref().filter(|_| edit.old.is_none())?;
            Some(Access::changing_row(&Key::primary(
                schema.table(edit.table)?,
                row,
            )))
        };
        shown.edits().filter_map(inserted).collect()
    }

    /// How many of the audience's rows are still gone, or still have a nulled reference.
    pub fn count_still_deleted(&self, undo: &Undeleting, audience: Audience) -> Result<usize> {
        let missing = self.missing(undo, audience, WHOLE)?;
        let in_conflicts = self.count_set_aside(undo.write, audience)?;
        Ok(missing.rows.len() + missing.references.len() + missing.out_of_reach + in_conflicts)
    }

    /// How many rows the `draft` of [`Self::draft_return_of_set_aside`] leaves out, because they lack a parent or later writes have
    /// deleted them too. Ask before that write is queued, since it takes away the conflicts that tell of them.
    pub fn count_left_out(
        &self,
        undo: &Undeleting,
        audience: Audience,
        draft: &Draft,
    ) -> Result<usize> {
        let position = conflicts::position_of(self.tables.connection(), audience, undo.write)?;
        let mut kept =
            self.tables
                .kept(audience, position.unwrap_or(undo.position), &deletions::ALL)?;
        self.tables.leave_out_deleted_since(&mut kept)?;
        let carried_over = &draft.parts[&audience].terms.additions.carried_over;
        kept.retain(|it| it.is_set_aside() && carried_over.binary_search(&it.ordinal).is_err());
        Ok(self.count_set_aside(undo.write, audience)? - kept.len())
    }

    fn count_set_aside(&self, write: WriteId, audience: Audience) -> Result<usize> {
        let mut select = self.tables.connection().prepare_cached(
            "SELECT count(*) FROM circlestore_conflicts WHERE audience = ? AND write = ? AND error = 'ParentDeleted'",
        )?;
        let place = (audience.to_string(), write.to_string());
        Ok(select.query_one(place, |row| row.get::<_, u32>(0))? as usize)
    }

    fn missing(&self, undo: &Undeleting, audience: Audience, slice: Slice) -> Result<Missing> {
        let (tables, mut missing, mut seen) = (self.tables, Missing::default(), BTreeSet::new());
        let (mut back_since, mut brought_back) = Default::default();
        if !tables.rules_at(undo.position)?.deleted_rows_are_state {
            back_since = tables.keys_seen_again(audience, undo.position)?;
            brought_back = tables.brought_back(audience, LATEST)?;
            missing.recorded.place = Some((audience, undo.position));
            missing.recorded.is_legacy = true;
        }
        let kinds = match slice.stage {
            Some(UndoStage::References) => "+change = 'update'",
            Some(UndoStage::Rows) | None => "change IN ('delete', 'update', 'too long', 'expired')",
        };
        let mut room = slice.bytes;
        for record in tables
            .unused_records(audience, undo.position, kinds)
            .starting_at(slice.first)
        {
            let record = record?;
            if room == 0 {
                missing.rest = Some(record.ordinal);
                break;
            }
            let Ok(change) = record.reversal(tables, LATEST)? else {
                missing.out_of_reach += 1;
                continue;
            };
            let Some(change) = change else { continue };
            let (table, row) = row_of(tables, audience, &change);
            let (key, shown) = (Key::primary(table, &row), tables.row(table, &row)?);
            if !seen.insert((key.clone(), record.kind == Kind::Delete)) {
                continue;
            }
            if record.kind == Kind::Update {
                missing.assumptions.add_row(audience, &key);
            } else if shown.is_some() {
                missing.assumptions.add_present_row(audience, &key);
            }
            if record.kind == Kind::Update && slice.stage == Some(UndoStage::Rows) {
                continue;
            }
            let meant = record.identity(tables, LATEST, &change)?;
            let mut new = match (&change, &shown) {
                (_, Some(_)) if undo.others.has_taken(tables, (audience, &key), &meant)? => {
                    missing.out_of_reach += 1;
                    continue;
                }
                (RowChange::Update { values, .. }, Some(old)) => {
                    record.relinked_as_shown(tables, (table, old), values)?
                }
                // The row has been deleted or moved since, and may yet come back without its reference.
                (RowChange::Update { .. }, None) => {
                    missing.out_of_reach += 1;
                    continue;
                }
                (_, Some(_)) => continue,
                (_, None) => row,
            };
            let redirections = undo.others.redirections(tables, (table, &new), &meant)?;
            missing.recorded.arrivals.present.extend(redirections);
            let lacks_a_parent = match &shown {
                Some(old) => {
                    (undo.others.misled(tables, (table, &new), &meant)?.iter()).any(|&id| {
                        let mut columns = tables.catalog().reference(id).columns.iter();
                        columns.any(|&id| old[id] != new[id])
                    })
                }
                None => (undo.others).cut_off(
                    tables,
                    (table, &mut new),
                    &meant,
                    &mut missing.assumptions,
                )?,
            };
            let edit = RowEdit {
                table: table.id,
                old: shown,
                new: Some(new),
            };
            let format = tables.format_at(LATEST)?;
            let is_unsendable = |row: &Row| !record.is_state && is_too_large(table, row, format);
            if edit.old == edit.new || !back_since.contains(&key) && brought_back.has(&key, &change)
            {
                continue;
            } else if !undo.may_make(table, &record, &edit)
                || lacks_a_parent
                || back_since.contains(&key)
                || edit.new.iter().any(is_unsendable)
            {
                missing.out_of_reach += 1;
                continue;
            }
            if edit.old.is_none() {
                missing
                    .recorded
                    .arrivals
                    .returning
                    .insert(key.clone(), meant);
            }
            missing.recorded.add(&record, key);
            room = room.saturating_sub(
                edit.old
                    .iter()
                    .chain(&edit.new)
                    .map(|it| memory_of(it) + BESIDE_A_PLANNED_ROW)
                    .sum(),
            );
            match edit.old {
                None => missing.rows.push(edit),
                Some(_) => missing.references.push(edit),
            }
        }
        if tables
            .unused_records(audience, undo.position, "change = 'missed'")
            .next()
            .is_some()
        {
            let missed = tables.missed_that_matter(audience, LATEST)?;
            let own = missed.range((undo.position, 0)..=(undo.position, u32::MAX));
            missing.out_of_reach += own.map(|it| it.1).sum::<usize>();
        }
        Ok(missing)
    }

    /// Whether each parent that the edit needs is there, or `is_coming`. If it `may_be_nulled`, it can do without
    /// one that it references with SET NULL.
    fn has_parents(
        &self,
        edit: &RowEdit,
        may_be_nulled: bool,
        is_coming: impl Fn(&Key) -> bool,
    ) -> Result<bool> {
        for (id, reference) in self.tables.catalog().schema()[edit.table].references_with_ids() {
            let is_needed = reference.holds_at(LATEST)
                && edit.changes_any(&reference.columns)
                && !(may_be_nulled && reference.on_delete == OnDelete::SetNull);
            if let Some(values) = edit
                .new
                .as_ref()
                .filter(|_| is_needed)
                .and_then(|row| reference.values(row))
                && let parent = Key::referenced(reference, &values)
                && !is_coming(&parent)
                && !self.tables.has_parent(id, &values)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
