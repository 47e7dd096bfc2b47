//! Turning conflicts back into a write, or into one that only dismisses them.
//!
//! A retry is its author's change, made again: it deletes and overwrites only what she did.
//! The changes are worked out here, from the conflicts' content and the rows as they are now, and
//! then judged by the fold like any others. Triggers do not run: what they did the first time is
//! among the conflicts.
//!
//! Rows that were set aside can be many times larger than a write, so the restore only names them.
//! It spells out lost changes, so that a row's history in the log shows them, unless that would
//! make it too large.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use circlestore_protocol::{Audience, Position, WriteId, limits};
use rusqlite::Connection;

use super::{
    Draft,
    arrivals::Arrivals,
    defaults,
    dependencies::Assumptions,
    late_writes::with_dropped_values,
    meaning::Rekeyed,
    other_rows::{ListedParent, Onto, OtherRows, listed_parents},
    retried_keys,
    stranded::take_stranded,
    undeleting::Recorded,
};
use crate::{
    Error, Identities, Loss, OpenedPart, Read, Restored, Result, RowChange, Value, WritePurpose,
    fold::is_beyond_a_refill,
    key::{Key, ShortHash},
    schema::{LATEST, OnDelete, Table},
    state::{
        edit::RowEdit,
        kept::{Kept, Redo, Redoing, Unreadable},
        position_at, sql,
        tables::Tables,
    },
    sum::Number,
    value::Row,
};

const UNREADABLE: Error = Error::CannotRestore(
    "its content does not fit the schema, or a migration has changed that in a way that it cannot follow",
);
const NOT_WHOLE: Error = Error::CannotRestore(
    "the write spanned several audiences, and can only be restored in all of them at once, by someone who reads \
     them all and before any part is dismissed",
);
const MAY_HAVE_APPLIED: Error = Error::CannotRestore(
    "another copy of its device may have sent the write, so it could apply twice; if its changes are missing, \
     make them again, and dismiss the conflict",
);
const PARENT_LOST: Error = Error::CannotRestore(
    "a migration has changed its deleted parent in a way that a restore cannot follow; insert the parent again, and \
     then restore",
);
pub(super) const KEY_HAS_PASSED: &str = "the key of a row that it changes or references belongs to another row now; if it is meant for that row, ask for it \
     to go onto the present rows";
const NEW_CHILDREN: Error = Error::CannotRestore(
    "it puts a new row in the place of one whose children have changed since; make the change again",
);
const ALL: Range<u32> = 0..u32::MAX;
/// The most bytes that a restore spells out. The rest of a write's limit is for the names and the
/// conditions.
pub(super) const SPELLED_OUT_BYTES: usize = limits::WRITE_BYTES - (64 << 10);

impl From<Unreadable> for Error {
    fn from(Unreadable: Unreadable) -> Self {
        UNREADABLE
    }
}

/// A conflict whose change the fold can work out for itself.
struct Nameable {
    audience: Audience,
    ordinal: u32,
    is_set_aside: bool,
    read: Read,
}

/// The rows as the restored changes leave them.
pub(super) struct Restoration<'a> {
    tables: Tables<'a>,
    edits: BTreeMap<Key, RowEdit>,
    /// By row. The fold takes one change for each, so a row that several conflicts concern is not
    /// here.
    nameable: BTreeMap<Key, Nameable>,
    /// What it has passed over or taken from the rows in view, where an undecided write may have put it.
    assumptions: Assumptions,
    /// Whether every row is taken to be absent.
    ignores_present_rows: bool,
    /// Whether a deleted parent could not be converted. That matters only if no row has taken its place.
    lacks_a_parent: bool,
    others: OtherRows,
    /// The writes whose rows a change from before format 9 means too.
    builds_on: BTreeSet<WriteId>,
    pub(super) arrivals: Arrivals,
    /// For each part, a hash of the children that its author left under the rows that she replaced.
    children_seen: BTreeSet<ShortHash>,
    /// Whether it carries a delete action, and so must be strict.
    sends_an_action: bool,
}

/// Which of a write's conflicts come back.
#[derive(Clone, Copy)]
pub(super) enum Returning<'a> {
    All,
    /// For an undo, which knows the other rows: only those that were set aside.
    SetAside(&'a OtherRows),
}

/// Drafts the writes that dismiss or restore conflicts.
pub struct ConflictResolver<'a> {
    tables: Tables<'a>,
    onto: Onto,
    builds_on: &'a [WriteId],
}

impl<'a> ConflictResolver<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self {
            tables,
            onto: Onto::default(),
            builds_on: &[],
        }
    }

    /// For a restore that may reach these rows.
    pub fn onto(self, onto: Onto) -> Self {
        Self { onto, ..self }
    }

    /// For the restore of a write from before format 9, which also means the rows that these writes have brought to their keys.
    pub fn building_on(self, builds_on: &'a [WriteId]) -> Self {
        Self { builds_on, ..self }
    }

    /// A write that takes away the conflicts of `write`, in one audience or in all that are shown.
    pub fn draft_dismissal(&self, write: WriteId, audience: Option<Audience>) -> Result<Draft> {
        let (position, audiences) = find_conflicts(self.tables.connection(), write, audience)?;
        let mut draft = Draft::default();
        for audience in audiences {
            let mut positions = self.find_repeats(write, position, audience)?;
            positions.insert(0, position);
            draft.parts.entry(audience).or_default().terms.purpose =
                WritePurpose::Dismiss(positions);
        }
        Ok(draft)
    }

    /// A write that does so too, and also makes the lost changes again and puts back the rows that
    /// were set aside, with the store rows that they need. If those may be too many, see
    /// [`RestorePlanner::plan_parents`](crate::RestorePlanner::plan_parents).
    pub fn draft_restoration(&self, write: WriteId, audience: Option<Audience>) -> Result<Draft> {
        self.draft_return(write, audience, Returning::All)
    }

    pub(super) fn draft_return(
        &self,
        write: WriteId,
        audience: Option<Audience>,
        returning: Returning<'_>,
    ) -> Result<Draft> {
        let (position, audiences) = find_conflicts(self.tables.connection(), write, audience)?;
        let in_doubt =
            "SELECT 1 FROM circlestore_conflicts WHERE write = ? AND position = ? AND error = ?";
        let row = (write.to_string(), sql(position), Loss::DeviceCopied.name());
        if self
            .tables
            .connection()
            .prepare_cached(in_doubt)?
            .exists(row)?
        {
            return Err(MAY_HAVE_APPLIED);
        }
        let (tables, mut kept) = (self.tables, Vec::new());
        for &audience in &audiences {
            kept.extend(tables.kept(audience, position, &ALL)?);
        }
        if kept.iter().any(|conflict| conflict.parts > audiences.len()) {
            return Err(NOT_WHOLE);
        }

        let count = kept.len();
        tables.leave_out_deleted_since(&mut kept)?;
        let has_left_out = kept.len() < count;
        let (mut carried_over, others) = match returning {
            Returning::SetAside(others) => (
                Vec::from_iter(kept.extract_if(.., |it| !it.is_set_aside())),
                others.clone(),
            ),
            Returning::All => (
                Vec::new(),
                OtherRows::at(tables, (position, &audiences), self.onto)?,
            ),
        };
        carried_over.extend(take_stranded(tables, &mut kept, &others)?);
        if kept.is_empty() && !carried_over.is_empty() {
            return Err(Loss::ParentMissing
                .because("each row to be restored references one that is gone, or whose key another row has now"));
        }

        let mut restoration = Restoration::new(tables, others, self.builds_on);
        // A lost change may be to a row that the same write set aside.
        kept.sort_by_key(|conflict| !conflict.is_set_aside());
        let mut dropped = Vec::new();
        for conflict in &kept {
            dropped.extend(
                conflict
                    .with_what_is_dropped(tables)?
                    .map(|it| (conflict.audience, it)),
            );
        }
        let rekeyed = restoration.redo_all(kept)?;
        let is_strict = !rekeyed.0.is_empty() || restoration.sends_an_action;
        // Only a change that is sent can follow the delete of its key.
        if is_strict || !restoration.arrivals.replaced.is_empty() {
            restoration.nameable.clear();
        }
        if rekeyed.0.is_empty() && !tables.rules_at(position)?.parts_have_additions {
            retried_keys::refuse_stale_pairs(tables, &restoration.edits)?;
        }
        if restoration.edits.is_empty() && !has_left_out {
            return Err(Error::CannotRestore(
                "their tables or columns have been dropped",
            ));
        }
        restoration.bring_back_parents(position, &audiences)?;

        let mut nameable = std::mem::take(&mut restoration.nameable);
        let lacks_a_parent = restoration.lacks_a_parent;
        let (edits, assumptions) = restoration.finish()?;
        let mut draft = match Draft::new(tables, edits, &restoration.arrivals, is_strict) {
            Err(Error::Rule(it)) if it.loss == Loss::ParentMissing && lacks_a_parent => {
                return Err(PARENT_LOST);
            }
            draft => draft?,
        };
        draft.assumptions = assumptions;
        for key in send_dropped_values(tables, &mut draft, dropped) {
            nameable.remove(&key);
        }
        for audience in audiences {
            let restored = Restored {
                position,
                named: Vec::new(),
                padding: Vec::new(),
                repeats: self.find_repeats(write, position, audience)?,
            };
            let terms = &mut draft.parts.entry(audience).or_default().terms;
            terms.purpose = WritePurpose::Restore(Some(restored));
            terms.rewrites_seen = tables.catalog().schema().rewrites_seen_in(audience);
        }
        // A store part that only brings parents back must leave no conflicts either, if it loses.
        for part in draft
            .parts
            .values_mut()
            .filter(|part| part.terms.purpose == WritePurpose::Edit)
        {
            part.terms.purpose = WritePurpose::Restore(None);
        }
        let recorded = Recorded::rows_at(tables, Audience::Store, position)?;
        recorded.name_in(tables, &mut draft);
        carried_over.sort_by_key(|it| it.ordinal);
        for conflict in carried_over {
            let terms = &mut draft.parts.entry(conflict.audience).or_default().terms;
            terms.additions.carried_over.push(conflict.ordinal);
            conflict.carried_to(tables, LATEST)?.ok_or(UNREADABLE)?;
        }
        let name_all =
            |parts: &BTreeMap<Audience, OpenedPart>, only_set_aside: bool| -> BTreeMap<_, _> {
                let chosen: BTreeMap<_, _> = nameable
                    .iter()
                    .filter(|(_, it)| it.is_set_aside || !only_set_aside)
                    .collect();
                parts
                    .iter()
                    .map(|(&audience, part)| {
                        (
                            audience,
                            padded(naming(tables, audience, part, &chosen), parts.len()),
                        )
                    })
                    .collect()
            };
        let parts = name_all(&draft.parts, true);
        let fits = parts
            .values()
            .map(|part| part.encode().len())
            .sum::<usize>()
            <= SPELLED_OUT_BYTES;
        draft.parts = if fits {
            parts
        } else {
            draft.spelled_out = parts;
            name_all(&draft.parts, false)
        };
        rekeyed.mark(tables, &mut draft)?;
        restoration.check_children(&draft)?;
        Ok(draft)
    }

    /// What `part` must name to restore the rows that `delete` has set aside this time, when both are logged
    /// again after a restart. `None` if it needs no other names, or has not paid for so many.
    pub fn renumbering(
        &self,
        delete: WriteId,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<Option<Vec<std::ops::Range<u32>>>> {
        let Some(first) = part.only_names() else {
            return Ok(None);
        };
        let draft = match self.draft_restoration(delete, Some(audience)) {
            Err(Error::NoSuchConflict(_)) => return Ok(Some(Vec::new())),
            Err(Error::CannotRestore(_) | Error::Rule(_)) => return Ok(None),
            draft => draft?,
        };
        let is_paid_for =
            |it: &&OpenedPart| it.terms.purpose.named_rows() <= part.terms.purpose.named_rows();
        let now = draft.parts.get(&audience).filter(is_paid_for);
        let named = now.and_then(OpenedPart::only_names).map(|it| &it.named);
        Ok(named.filter(|it| **it != first.named).cloned())
    }

    /// Where the write at `first` lost again, because other copies of its device sent it too.
    ///
    /// Rows that were set aside never count. Their deleter may not be able to read them, and must
    /// not get them dismissed by using an id twice.
    fn find_repeats(
        &self,
        write: WriteId,
        first: Position,
        audience: Audience,
    ) -> Result<Vec<Position>> {
        let mut select = self.tables.connection().prepare_cached(
            "SELECT position FROM circlestore_conflicts \
             WHERE write = ?1 AND audience = ?3 AND position > ?2 \
             AND author = (SELECT author FROM circlestore_conflicts WHERE write = ?1 AND position = ?2) \
             GROUP BY position HAVING NOT max(error = 'ParentDeleted') ORDER BY position",
        )?;
        let parameters = (write.to_string(), sql(first), audience.to_string());
        let positions = select.query_map(parameters, |row| position_at(row, 0))?;
        Ok(positions.collect::<Result<_, _>>()?)
    }
}

/// Where the conflicts of `write` are. A writer chooses her ids, so a later write may have
/// taken this one's to be restored with it. Only the first counts.
pub(super) fn find_conflicts(
    connection: &Connection,
    write: WriteId,
    audience: Option<Audience>,
) -> Result<(Position, Vec<Audience>)> {
    let mut select = connection.prepare_cached(
        "SELECT DISTINCT position, audience FROM circlestore_conflicts \
         WHERE write = ?1 AND audience = coalesce(?2, audience) \
         AND position = (SELECT min(position) FROM circlestore_conflicts \
         WHERE write = ?1 AND audience = coalesce(?2, audience))",
    )?;
    let read = |row: &rusqlite::Row<'_>| -> Result<(Position, Audience)> {
        let audience = row
            .get::<_, String>(1)?
            .parse()
            .map_err(|_| Error::Damaged("record of conflicts"))?;
        Ok((position_at(row, 0)?, audience))
    };
    let parameters = (
        write.to_string(),
        audience.map(|audience| audience.to_string()),
    );
    let found: Vec<_> = select
        .query_and_then(parameters, read)?
        .collect::<Result<_>>()?;
    let (position, _) = *found.first().ok_or(Error::NoSuchConflict(write))?;
    Ok((
        position,
        found.into_iter().map(|(_, audience)| audience).collect(),
    ))
}

/// Adds what lost changes had set in dropped columns, so that readers keep it as `ColumnDropped`. Returns those rows' keys.
fn send_dropped_values(
    tables: Tables<'_>,
    draft: &mut Draft,
    originals: Vec<(Audience, RowChange)>,
) -> Vec<Key> {
    let keyed = |(audience, change)| (key_of(tables, audience, &change), (audience, change));
    let mut originals = BTreeMap::from_iter(originals.into_iter().map(keyed));
    let keys = Vec::from_iter(originals.keys().cloned());
    for (&audience, part) in draft.parts.iter_mut().filter(|_| !keys.is_empty()) {
        for change in &mut part.changes {
            if let Some((_, original)) = originals.remove(&key_of(tables, audience, change)) {
                *change = with_dropped_values(tables, change.clone(), &original);
            }
        }
    }
    // These have nothing else left to change.
    for (audience, original) in originals.into_values() {
        let part = draft.parts.entry(audience).or_default();
        if let (RowChange::Update { table, key, .. }, false) = (original.clone(), part.terms.strict)
        {
            let nothing = RowChange::Update {
                table,
                key,
                values: Vec::new(),
            };
            part.changes
                .push(with_dropped_values(tables, nothing, &original));
        }
    }
    keys
}

/// The part, with the chosen conflicts named in the place of their changes.
fn naming(
    tables: Tables<'_>,
    audience: Audience,
    part: &OpenedPart,
    chosen: &BTreeMap<&Key, &Nameable>,
) -> OpenedPart {
    let (mut changes, mut reads) = (Vec::new(), Vec::new());
    let mut identities = Identities {
        present: part.identities.present.clone(),
        ..Identities::default()
    };
    for ((change, read), identity) in part.changes_and_reads().zip(part.identities.changes.iter()) {
        let (table, row) = row_of(tables, audience, change);
        if !chosen.contains_key(&Key::primary(table, &row)) {
            changes.push(change.clone());
            reads.push(read.clone());
            identities.changes.push(identity.clone());
        }
    }
    identities.changes.trim();
    let mut terms = crate::PartConditions {
        strict: part.terms.strict,
        purpose: part.terms.purpose.clone(),
        rewrites_seen: part.terms.rewrites_seen,
        ..crate::PartConditions::default()
    };
    (terms.additions.carried_over).clone_from(&part.terms.additions.carried_over);
    (terms.additions.handovers).clone_from(&part.terms.additions.handovers);
    if let WritePurpose::Restore(Some(Restored { named, padding, .. })) = &mut terms.purpose {
        let mut own = Vec::from_iter(chosen.iter().filter(|(_, it)| it.audience == audience));
        own.sort_by_key(|(_, it)| it.ordinal);
        *padding = crate::named_rows::marks_for(tables, audience, own.iter().map(|(key, _)| **key));
        for (_, Nameable { ordinal, read, .. }) in own {
            match named.last_mut().filter(|last| last.end == *ordinal) {
                Some(last) => last.end += 1,
                None => named.push(*ordinal..ordinal + 1),
            }
            reads.push(read.clone());
        }
    }
    reads.truncate(
        reads
            .iter()
            .rposition(|read| !read.is_empty())
            .map_or(0, |last| last + 1),
    );
    terms.reads = reads;
    OpenedPart {
        changes,
        identities,
        terms,
        ..OpenedPart::default()
    }
}

/// The part, with the padding that it needs in a write of so many parts.
fn padded(mut part: OpenedPart, part_count: usize) -> OpenedPart {
    let bytes = Restored::padding_for(part.conflicts_named(), part_count);
    if let WritePurpose::Restore(Some(restored)) = &mut part.terms.purpose {
        restored.padding.resize(bytes, 0);
    }
    part
}

/// The primary key of the change's row.
pub(super) fn key_of(tables: Tables<'_>, audience: Audience, change: &RowChange) -> Key {
    let (table, row) = row_of(tables, audience, change);
    Key::primary(table, &row)
}

/// The change's table, and a row with its key. For an insert that is the whole row.
pub(super) fn row_of<'a>(
    tables: Tables<'a>,
    audience: Audience,
    change: &RowChange,
) -> (&'a Table, Row) {
    let table = &tables.catalog().schema()[change.table()];
    let mut row = tables.catalog().blank_row(table, audience);
    let (columns, values): (Vec<_>, _) = match change {
        RowChange::Insert { values, .. } => (table.sent_columns(LATEST).collect(), values),
        RowChange::Update { key, .. } | RowChange::Delete { key, .. } => {
            (table.sent_key().collect(), key)
        }
    };
    for (id, value) in columns.into_iter().zip(values) {
        row[id] = value.clone();
    }
    (table, row)
}

impl<'a> Restoration<'a> {
    pub(super) fn new(tables: Tables<'a>, others: OtherRows, builds_on: &[WriteId]) -> Self {
        Self {
            tables,
            edits: BTreeMap::new(),
            nameable: BTreeMap::new(),
            assumptions: Assumptions::default(),
            ignores_present_rows: false,
            lacks_a_parent: false,
            sends_an_action: false,
            others,
            builds_on: builds_on.iter().copied().collect(),
            arrivals: Arrivals::default(),
            children_seen: BTreeSet::new(),
        }
    }

    /// One that inserts each parent as the conflicts keep it, even if it is there again.
    pub(super) fn of_kept_parents(tables: Tables<'a>, others: OtherRows) -> Self {
        Self {
            ignores_present_rows: true,
            ..Self::new(tables, others, &[])
        }
    }

    /// Makes one write's changes again. Returns the keys that they update.
    pub(super) fn redo_all(&mut self, changes: Vec<Kept>) -> Result<Rekeyed> {
        // An insert may take a key that an update gives up.
        let (inserts, others): (Vec<_>, Vec<_>) = changes.into_iter().partition(Kept::is_an_insert);
        others.iter().try_for_each(|it| self.redo(it))?;
        self.sends_an_action = defaults::run(self.tables, &mut self.edits)?;
        let rekeyed = retried_keys::follow_new_keys(self.tables, &mut self.edits)?;
        let freed = self.edits.iter().filter(|it| it.1.deleted().is_some());
        let freed = BTreeSet::from_iter(freed.map(|it| it.0.clone()));
        inserts.iter().try_for_each(|it| self.redo(it))?;
        (self.arrivals).follow(
            self.tables.catalog(),
            self.edits.values(),
            (&rekeyed, &freed),
        );
        Ok(rekeyed)
    }

    /// Refuses the draft of these edits if it leaves other children under a replaced row than its author did. A child that has
    /// come since would pass to the new row.
    pub(super) fn check_children(&self, draft: &Draft) -> Result<()> {
        let parts = draft.parts.values().map(|it| &it.terms.additions.handovers);
        let mut left = parts.filter(|it| it.rows.is_empty() || !self.arrivals.replaced.is_empty());
        let is_new = |hash: ShortHash| !self.children_seen.contains(&hash);
        match left.any(|it| it.hash_of_children_seen().is_some_and(is_new)) {
            true => Err(NEW_CHILDREN),
            false => Ok(()),
        }
    }

    fn redo(&mut self, conflict: &Kept) -> Result<()> {
        let tables = self.tables;
        let redo = conflict.redo(tables, Redoing::Drafting)??;
        // After a migration, readers may make something else of a conflict that is only named.
        let folding = || Ok::<_, Error>(Redoing::Folding(LATEST, tables.format_at(LATEST)?));
        let is_read_alike = tables.catalog().schema().latest_position() <= conflict.position
            || (conflict.redo(tables, folding()?)?).is_ok_and(|it| it == redo);
        let Some(Redo {
            mut change,
            amounts,
        }) = redo
        else {
            return Ok(());
        };
        (self.children_seen).extend(conflict.recorded_identity().and_then(|it| it.children_seen));
        let is_redirected = self.keep_to_its_rows(conflict, &mut change)?;
        let (table, row) = row_of(tables, conflict.audience, &change);
        let key = Key::primary(table, &row);
        let mut is_nameable = is_read_alike && !is_redirected && !self.edits.contains_key(&key);
        let (edit, mut read) = (self.edit_of(table, &row)?, Read::new());
        let mut relies_on_row = false;
        match (change, &mut edit.new) {
            (RowChange::Delete { .. }, new) => relies_on_row = new.take().is_none(),
            (RowChange::Update { .. }, None) => {
                return Err(Error::CannotRestore("a row that it updates is gone"));
            }
            (RowChange::Update { values, .. }, Some(current)) => {
                for (id, value) in values {
                    let column = &table.columns[id];
                    if amounts.contains(&id) {
                        let terms = Number::of(&current[id]).zip(Number::of(&value));
                        let sum = terms.and_then(|(held, amount)| {
                            held.plus(amount).stored_as(column.affinity)
                        });
                        current[id] = sum.ok_or(Error::CannotRestore(
                            "an amount cannot be added to what its column holds now",
                        ))?;
                        continue;
                    }
                    let version = || {
                        let version = tables.version(conflict.audience, table, current)?;
                        Ok(version.of_column(id))
                    };
                    read.push((id, column.merge.read(&current[id], version)?));
                    // A value that is there already is not sent.
                    relies_on_row |= current[id] == value;
                    current[id] = value;
                }
                read.retain(|(_, it)| !it.is_null());
            }
            (RowChange::Insert { .. }, new @ None) => *new = Some(row),
            (RowChange::Insert { .. }, Some(current)) => {
                // A row that was set aside may have been typed in again. A lost insert is
                // different: to pass over it would make the rest of its write happen a second time
                // for one row.
                let is_back = table
                    .changeable_columns(LATEST)
                    .all(|id| current[id] == row[id]);
                if !(conflict.is_set_aside() && is_back) {
                    let taken = format!(
                        "{} has another row under the key of one to be restored",
                        table.name
                    );
                    return Err(Loss::DuplicateKey.because(taken));
                }
                is_nameable = false;
                relies_on_row = true;
            }
        }
        if relies_on_row {
            self.assumptions.add_row(conflict.audience, &key);
        }
        if is_nameable {
            let Kept {
                audience, ordinal, ..
            } = *conflict;
            self.nameable.insert(
                key,
                Nameable {
                    audience,
                    ordinal,
                    is_set_aside: conflict.is_a_former_row(),
                    read,
                },
            );
        } else {
            self.nameable.remove(&key);
        }
        Ok(())
    }

    /// Fails if a change would reach another row than it was made for, and takes from it the references that it can do without and
    /// that would. Returns whether readers would give it other rows than it has here, if it were only named.
    fn keep_to_its_rows(&mut self, conflict: &Kept, change: &mut RowChange) -> Result<bool> {
        let (tables, audience) = (self.tables, conflict.audience);
        let meant = conflict.identity(tables, (LATEST, change), &self.builds_on)?;
        let (table, mut row) = row_of(tables, audience, change);
        let (key, is_an_insert) = (
            Key::primary(table, &row),
            matches!(change, RowChange::Insert { .. }),
        );
        if !is_an_insert && let Some(present) = tables.row(table, &row)? {
            if self.others.has_taken(tables, (audience, &key), &meant)? {
                return Err(Error::CannotRestore(KEY_HAS_PASSED));
            }
            row = present;
        }
        // A row that was set aside comes back with the same restore, and has the rest of an update's references.
        if let Some(coming) = self
            .edits
            .get(&key)
            .and_then(|it| it.new.as_ref())
            .filter(|_| !is_an_insert)
        {
            row = coming.clone();
        }
        if let RowChange::Update { values, .. } = &*change {
            (values.iter()).for_each(|(id, value)| row[*id] = value.clone());
        }
        (self.arrivals.present).extend(self.others.redirections(tables, (table, &row), &meant)?);
        let is_redirected = conflict.recorded_identity().is_none() && !self.builds_on.is_empty();
        if (self.others).cut_off(tables, (table, &mut row), &meant, &mut self.assumptions)? {
            return Err(Error::CannotRestore(KEY_HAS_PASSED));
        }
        match change {
            RowChange::Insert { values, .. } => {
                *values = table
                    .sent_columns(LATEST)
                    .map(|id| std::mem::take(&mut row[id]))
                    .collect();
                self.arrivals.returning.insert(key, meant);
            }
            RowChange::Update { values, .. } => {
                (values.iter_mut()).for_each(|(id, value)| *value = row[*id].clone());
            }
            RowChange::Delete { .. } => {}
        }
        Ok(is_redirected)
    }

    /// Adds the deleted store rows that these audiences' conflicts at `position` keep.
    pub(super) fn bring_back_parents(
        &mut self,
        position: Position,
        audiences: &[Audience],
    ) -> Result<()> {
        for &audience in audiences {
            // Conflicts that were carried over keep their parents only to tell them from other rows.
            if self.tables.basis_of(audience, position)?.first_filed_at != position {
                continue;
            }
            let (listed, is_whole) = listed_parents(self.tables, audience, position)?;
            self.lacks_a_parent |= !is_whole;
            let rows = Vec::from_iter(listed.iter().map(|it| (it.table, it.row.clone())));
            for parent in listed {
                self.bring_back(parent, audience, position)?;
            }
            self.bring_back_large_parents(audience, position, &rows)?;
        }
        Ok(())
    }

    /// A parent that the conflicts have not `listed` is taken from the records of deleted rows: the store's, or before
    /// format 9 the circle's.
    ///
    /// A record from before format 7 may be made up. So it adds a row only where one is missing.
    fn bring_back_large_parents(
        &mut self,
        audience: Audience,
        position: Position,
        listed: &[(&Table, Row)],
    ) -> Result<()> {
        let (tables, mut large) = (self.tables, Vec::new());
        for parent in tables.unused_records(audience, position, "change = 'parent'") {
            large.extend(tables.named_row_of_record(&parent?, LATEST)?);
        }
        if audience != Audience::Store && tables.rules_at(position)?.history_keeps_no_rows {
            let listed =
                BTreeSet::from_iter(listed.iter().map(|(table, row)| Key::primary(table, row)));
            let is_unlisted = |(table, row, _): &(&Table, Row, _)| {
                !table.referenced_by.is_empty() && !listed.contains(&Key::primary(table, row))
            };
            for parent in tables.records_of_parents(position) {
                large.extend(
                    tables
                        .named_row_of_record(&parent?, LATEST)?
                        .filter(is_unlisted),
                );
            }
        }
        if large.is_empty() {
            return Ok(());
        }
        large.retain(|(table, row, _)| !is_beyond_a_refill(table, LATEST, row));
        let mut wanted = BTreeMap::new();
        for (table, row) in listed {
            wanted.extend(parents_in_view(tables, table, row)?);
        }
        let mut kept = tables.kept(audience, position, &ALL)?;
        kept.retain(Kept::is_set_aside);
        for conflict in kept {
            if let Ok(Some(Redo { change, .. })) = conflict.redo(tables, Redoing::Drafting)? {
                let (table, row) = row_of(tables, audience, &change);
                wanted.extend(parents_in_view(tables, table, &row)?);
            }
        }
        let values_of = |table: &Table, row: &Row| {
            Vec::from_iter(tables.catalog().referenced_values(table.id, row))
        };
        let mut supplied =
            BTreeSet::from_iter(listed.iter().flat_map(|(table, row)| values_of(table, row)));
        while let Some(index) = (large.iter()).position(|(table, row, _)| {
            values_of(table, row)
                .iter()
                .any(|it| wanted.contains_key(it))
        }) {
            let (table, row, identity) = large.remove(index);
            let (values, shown) = (values_of(table, &row), tables.row(table, &row)?);
            let is_anothers = |it| shown.is_none() && wanted.get(it) == Some(&true);
            if (values.iter()).any(|it| supplied.contains(it) || is_anothers(it)) {
                continue;
            }
            supplied.extend(values);
            wanted.extend(parents_in_view(
                tables,
                table,
                shown.as_ref().unwrap_or(&row),
            )?);
            self.bring_back(
                ListedParent {
                    table,
                    row,
                    identity,
                },
                audience,
                position,
            )?;
        }
        Ok(())
    }

    /// Another circle may have brought the parent back already, and it may have been edited since.
    fn bring_back(
        &mut self,
        ListedParent {
            table,
            mut row,
            identity,
        }: ListedParent<'_>,
        kept_in: Audience,
        position: Position,
    ) -> Result<()> {
        let key = Key::primary(table, &row);
        if self.others.leaves_out(self.tables, table, &row)?
            || self.tables.row(table, &row)?.is_none()
                && (self.others).cut_off(
                    self.tables,
                    (table, &mut row),
                    &identity,
                    &mut self.assumptions,
                )?
        {
            return Ok(());
        }
        self.arrivals.returning.insert(key.clone(), identity);
        self.nameable.remove(&key);
        // A migration keeps some of the rows that it deletes as they were before its conversion.
        let mut rewrites = self.tables.catalog().schema().rewrites_at(position);
        let is_in_doubt = rewrites.any(|it| it.table == table.id && it.conversion.is_some());
        let edit = self.edit_of(table, &row)?;
        if edit.new.is_none() && is_in_doubt {
            self.lacks_a_parent = true;
            return Ok(());
        }
        edit.new.get_or_insert(row);
        if edit.old.is_some() {
            self.assumptions.add_present_row(kept_in, &key);
        }
        Ok(())
    }

    fn edit_of(&mut self, table: &Table, like: &Row) -> Result<&mut RowEdit> {
        let old = self.tables.row(table, like)?;
        let old = old.filter(|_| !self.ignores_present_rows);
        Ok(self
            .edits
            .entry(Key::primary(table, like))
            .or_insert(RowEdit {
                table: table.id,
                new: old.clone(),
                old,
            }))
    }

    /// Takes the edits out.
    pub(super) fn finish(&mut self) -> Result<(Vec<RowEdit>, Assumptions)> {
        let mut edits = Vec::from_iter(std::mem::take(&mut self.edits).into_values());
        null_missing_parents(self.tables, &mut edits, &mut self.assumptions)?;
        edits.retain(|edit| edit.old != edit.new);
        Ok((edits, std::mem::take(&mut self.assumptions)))
    }
}

/// Each value that the row references, and whether a row has it now.
fn parents_in_view(tables: Tables<'_>, table: &Table, row: &Row) -> Result<Vec<(Key, bool)>> {
    let mut parents = Vec::new();
    for (id, reference) in table.references_with_ids() {
        if let Some(values) = reference.values(row).filter(|_| reference.holds_at(LATEST)) {
            let is_there = tables.has_parent(id, &values)?;
            parents.push((Key::referenced(reference, &values), is_there));
        }
    }
    Ok(parents)
}

/// Nulls the SET NULL references whose parents have gone since, as the fold would have.
pub(super) fn null_missing_parents(
    tables: Tables<'_>,
    edits: &mut [RowEdit],
    assumptions: &mut Assumptions,
) -> Result<()> {
    let rows = edits
        .iter()
        .filter_map(|edit| Some((edit.table, edit.new.as_ref()?)));
    let present: BTreeSet<Key> = rows
        .flat_map(|(table, row)| tables.catalog().referenced_values(table, row))
        .collect();
    for RowEdit { table, old, new } in edits {
        let table = &tables.catalog().schema()[*table];
        for (id, reference) in table.references_with_ids() {
            if let Some(row) = new
                .as_mut()
                .filter(|_| reference.on_delete == OnDelete::SetNull && reference.dropped.is_none())
                && let Some(values) = reference.values(row)
                && let parent = Key::referenced(reference, &values)
                && !present.contains(&parent)
                && old
                    .as_ref()
                    .is_none_or(|it| reference.values(it).as_ref() != Some(&values))
                && !tables.has_parent(id, &values)?
            {
                if let Some(audience) = table.audience_of(row) {
                    assumptions.add_missing_parent(audience, &parent);
                }
                reference
                    .columns
                    .iter()
                    .for_each(|&id| row[id] = Value::Null);
            }
        }
    }
    Ok(())
}
