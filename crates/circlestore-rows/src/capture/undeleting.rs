//! Undoing a delete, from what this device [noted](crate::state::deletions) when it folded it
//! or loaded a checkpoint.
//!
//! Other readers may lack that record, so an undo is made of ordinary inserts and updates, in as many
//! writes as they need. It brings back only what is still missing, and only what its author may write.
//! It can therefore be repeated, and each person can do her share. What [has come back](crate::state::returns)
//! once is left to the writes that have changed it since.
//!
//! Another undo may reach the log after this one was planned. No verdict can see that, so the device asks
//! [whether it has happened](UndoPlanner::is_overtaken) before it sends each write, and guards the write against it.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position, UserId, WriteId};

use super::{
    Draft,
    deferring::{is_too_large, make_fit},
    dependencies::Assumptions,
    parents::{RestoreStep, steps_to_edit, steps_to_insert},
    restore::{ConflictResolver, null_missing_parents, row_of},
    splitting::{bytes_of, in_order, in_writes},
};
use crate::{
    Entropy, Error, OpenedPart, Result, RowChange, Value, WritePurpose,
    fold::tentative::converted_changes,
    key::Key,
    schema::{ColumnId, LATEST, OnDelete, Table},
    state::{deletions, edit::RowEdit, sql, tables::Tables},
    value::Row,
};

/// What an update can take beyond its row: the versions of the columns that it sets.
const READ_BYTES: usize = 64;

/// A delete that one user is undoing.
#[derive(Debug)]
pub struct Undeleting {
    write: WriteId,
    position: Position,
    audiences: Vec<Audience>,
    waived: BTreeMap<Audience, usize>,
    user: Value,
    is_admin: bool,
    /// The parts of earlier undos on this device that are shown, and have no verdict yet.
    undecided: Vec<(Audience, OpenedPart)>,
}

impl Undeleting {
    /// Counts what one of this device's undecided writes brings back as having come back. The write must be shown.
    pub fn note_undecided(&mut self, draft: Draft) {
        let parts = draft.parts.into_iter();
        (self.undecided).extend(
            parts.filter(|(_, it)| it.brings_back() || it.terms.purpose == WritePurpose::Refill),
        );
    }

    /// The audiences to go through, in this order. The store is first, since circles reference it.
    pub fn audiences(&self) -> &[Audience] {
        &self.audiences
    }

    /// How many of the audience's deleted rows only a checkpoint had told of. They come back when the conflicts that
    /// keep them are restored.
    pub fn waived_in(&self, audience: Audience) -> usize {
        self.waived.get(&audience).copied().unwrap_or(0)
    }

    /// Whether the table's write rules let the user make this edit.
    fn may_make(&self, table: &Table, edit: &RowEdit) -> bool {
        let rules = table.rules();
        let is_own = |id| {
            edit.old
                .iter()
                .chain(&edit.new)
                .all(|row: &Row| row[id] == self.user)
        };
        (self.is_admin || !rules.admins_write)
            && (edit.old.is_none() || !rules.append)
            && rules.author.is_none_or(is_own)
    }
}

/// What an audience still lacks.
#[derive(Default)]
struct Missing {
    rows: Vec<RowEdit>,
    references: Vec<RowEdit>,
    /// How many records no longer fit the schema.
    unconvertible: usize,
    /// How many rows or references had come back, and have been taken away again.
    gone_again: usize,
    /// That the other rows are back, and that the references are as they are shown.
    assumptions: Assumptions,
}

/// Plans the writes that bring back what a write deleted.
pub struct UndoPlanner<'a> {
    tables: Tables<'a>,
    entropy: &'a dyn Entropy,
}

impl<'a> UndoPlanner<'a> {
    pub(crate) fn new(tables: Tables<'a>, entropy: &'a dyn Entropy) -> Self {
        Self { tables, entropy }
    }

    /// Finds what `write` deleted, in one audience or in all that this device reads.
    pub fn start_undeleting(
        &self,
        write: WriteId,
        only: Option<Audience>,
        (user, is_admin): (UserId, bool),
    ) -> Result<Undeleting> {
        let unknown = Error::NothingToUndo {
            write,
            why: "this device has no record of rows that it deleted; sync first, and check that it is no older than the store's retention",
        };
        let (position, mut audiences) =
            deletions::find_deletions(self.tables.connection(), self.entropy, write)?
                .ok_or(unknown)?;
        audiences.retain(|it| only.is_none_or(|only| only == *it));
        let mut waived = BTreeMap::new();
        for &audience in &audiences {
            self.tables.complete_searches(audience)?;
            waived.insert(audience, self.tables.waive_claims(audience, write)?);
        }
        Ok(Undeleting {
            write,
            position,
            audiences: audiences.into_iter().collect(),
            waived,
            user: user.to_string().into(),
            is_admin,
            undecided: Vec::new(),
        })
    }

    /// Where a delete is in the log, if this device still has its records.
    pub fn position_of(&self, delete: WriteId) -> Result<Option<Position>> {
        let found = deletions::find_deletions(self.tables.connection(), self.entropy, delete)?;
        Ok(found.map(|(position, _)| position))
    }

    /// Whether a write in the log after `made_at` has brought back something that this undecided part does. If the
    /// part applied as well, it would reverse whatever has been done to that since.
    ///
    /// An insert may lack values that later writes fill in. The records of its `delete` have them, if that is known.
    pub fn is_overtaken(
        &self,
        (audience, part): (Audience, &OpenedPart),
        made_at: Position,
        delete: Option<Position>,
    ) -> Result<bool> {
        let returns = self.tables.returns_after(audience, made_at)?;
        let mut changes = converted_changes(self.tables, audience, part)?;
        if let Some(delete) = delete.filter(|_| returns.has_rows()) {
            let inserted = |it: &RowChange| {
                let key = self.tables.key_named_by(audience, it);
                key.filter(|_| matches!(it, RowChange::Insert { .. }))
            };
            let keys: BTreeSet<_> = changes.iter().filter_map(inserted).collect();
            let deleted = deletions::reversals(self.tables, audience, delete)?;
            let whole = deleted.into_iter().flatten();
            changes.extend(whole.filter(|it| inserted(it).is_some_and(|key| keys.contains(&key))));
        }
        Ok((changes.iter()).any(|it| returns.covers(self.tables, audience, it)))
    }

    /// Whether the writes from `first` on have brought back all of a lost part's rows, and one has gone again.
    ///
    /// A part that sets references does not count. A lost delete in another audience may have nulled them again,
    /// and the part may be the undo of that one.
    pub fn is_repeated_from(
        &self,
        (audience, part): (Audience, &OpenedPart),
        first: Position,
    ) -> Result<bool> {
        let tables = self.tables;
        let returns = tables.returns_after(audience, Position(first.0.saturating_sub(1)))?;
        let mut is_gone_again = false;
        for change in converted_changes(tables, audience, part)? {
            let is_repeated = matches!(change, RowChange::Insert { .. })
                && returns.covers(tables, audience, &change);
            let named = tables.row_named_by(audience, &change);
            let Some((table, like)) = named.filter(|_| is_repeated) else {
                return Ok(false);
            };
            is_gone_again |= tables.row(table, &like)?.is_none();
        }
        Ok(is_gone_again)
    }

    /// The writes that insert the audience's deleted rows again, to be queued in this order. A row
    /// that is too large is left out, and so is one whose parent stays missing.
    pub fn plan_reinsertion(
        &self,
        undo: &Undeleting,
        audience: Audience,
    ) -> Result<Vec<RestoreStep>> {
        let catalog = self.tables.catalog();
        let Missing {
            mut rows,
            mut assumptions,
            ..
        } = self.missing(undo, audience)?;
        let format = self.tables.format_at(LATEST)?;
        rows.retain(|edit| {
            let table = &catalog.schema()[edit.table];
            undo.may_make(table, edit)
                && !edit.new.iter().any(|row| is_too_large(table, row, format))
        });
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
                    self.has_parents(edit, |it| own.contains(it) || coming.contains(it))?;
            }
            if has_parents {
                coming.extend(std::mem::take(&mut own));
                inserts.extend(group);
            }
        }
        null_missing_parents(self.tables, &mut inserts, &mut assumptions)?;
        let (inserts, deferred) = make_fit(catalog, inserts);
        Ok(steps_to_insert(catalog, inserts, deferred, assumptions))
    }

    /// The write that puts back the rows which the delete set aside in a circle. There is none if they
    /// need rows that the store still lacks, or if changes that lost would come back with them.
    pub fn draft_return_of_set_aside(
        &self,
        undo: &Undeleting,
        audience: Audience,
    ) -> Result<Option<Draft>> {
        let (set_aside, all) = self.count_conflicts(undo, audience)?;
        if set_aside == 0 || set_aside < all {
            return Ok(None);
        }
        match ConflictResolver::new(self.tables).draft_restoration(undo.write, Some(audience)) {
            Ok(draft) => Ok(Some(draft).filter(|it| !it.parts.contains_key(&Audience::Store))),
            Err(Error::Rule(_) | Error::CannotRestore(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The writes that set the audience's nulled references again, where they are as the delete left them and their
    /// parents are back.
    pub fn plan_relinking(
        &self,
        undo: &Undeleting,
        audience: Audience,
    ) -> Result<Vec<RestoreStep>> {
        let (missing, mut updates) = (self.missing(undo, audience)?, Vec::new());
        for edit in missing.references {
            if undo.may_make(&self.tables.catalog().schema()[edit.table], &edit)
                && self.has_parents(&edit, |_| false)?
            {
                updates.push((bytes_of(&edit) + READ_BYTES, vec![edit]));
            }
        }
        Ok(steps_to_edit(
            in_writes(updates.into_iter()),
            missing.assumptions,
        ))
    }

    /// A write with no changes that relies on all that the undo passes over in an audience. It can name
    /// the undecided writes that have changed that, where no other write of the undo does.
    pub fn draft_reliance(&self, undo: &Undeleting, audience: Audience) -> Result<Draft> {
        let mut draft = Draft {
            assumptions: self.missing(undo, audience)?.assumptions,
            ..Draft::default()
        };
        draft.parts.entry(audience).or_default().terms.purpose = WritePurpose::Restore(None);
        Ok(draft)
    }

    /// How many of the audience's rows are still gone, or still have a nulled reference.
    pub fn count_still_deleted(&self, undo: &Undeleting, audience: Audience) -> Result<usize> {
        let missing = self.missing(undo, audience)?;
        let in_conflicts = self.count_conflicts(undo, audience)?.0 + undo.waived_in(audience);
        Ok(missing.rows.len()
            + missing.references.len()
            + missing.unconvertible
            + missing.gone_again
            + in_conflicts)
    }

    /// How many rows the delete has set aside in the audience, and how many conflicts it has left.
    fn count_conflicts(&self, undo: &Undeleting, audience: Audience) -> Result<(usize, usize)> {
        let mut select = self.tables.connection().prepare_cached(
            "SELECT count(*) FILTER (WHERE error = 'ParentDeleted'), count(*) FROM circlestore_conflicts \
             WHERE audience = ? AND position = ?",
        )?;
        let place = (audience.to_string(), sql(undo.position));
        let (set_aside, all): (u32, u32) = select.query_one(place, |row| row.try_into())?;
        Ok((set_aside as usize, all as usize))
    }

    fn missing(&self, undo: &Undeleting, audience: Audience) -> Result<Missing> {
        let (tables, mut missing) = (self.tables, Missing::default());
        let mut returns = tables.returns_after(audience, undo.position)?;
        for (_, part) in undo.undecided.iter().filter(|it| it.0 == audience) {
            returns.add(tables, audience, converted_changes(tables, audience, part)?);
        }
        for change in deletions::reversals(self.tables, audience, undo.position)? {
            let Some(change) = change else {
                missing.unconvertible += 1;
                continue;
            };
            let (table, row) = row_of(tables, audience, &change);
            let edit = |old, new| RowEdit {
                table: table.id,
                old,
                new: Some(new),
            };
            let shown = tables.row(table, &row)?;
            let is_an_update = matches!(change, RowChange::Update { .. });
            let is_gone_again = !is_an_update && shown.is_none() && returns.has_row(table, &row);
            if shown.is_some() || is_an_update || is_gone_again {
                missing
                    .assumptions
                    .add_row(audience, &Key::primary(table, &row));
            }
            match (change, shown) {
                (RowChange::Insert { .. }, None) if is_gone_again => missing.gone_again += 1,
                (RowChange::Insert { .. }, None) => missing.rows.push(edit(None, row)),
                (RowChange::Update { values, .. }, Some(old)) => {
                    let mut new = old.clone();
                    for (id, value) in values {
                        if self.is_as_the_delete_left_it(table, &old, id)? {
                            new[id] = value;
                        }
                    }
                    let key = Key::primary(table, &old);
                    let mut changed = (0..new.len()).filter(|&id| new[id] != old[id]);
                    if new == old {
                        continue;
                    } else if changed.all(|id| returns.has_value(&key, &(id, new[id].clone()))) {
                        missing.gone_again += 1;
                    } else {
                        missing.references.push(edit(Some(old), new));
                    }
                }
                (RowChange::Insert { .. }, Some(_))
                | (RowChange::Update { .. }, None)
                | (RowChange::Delete { .. }, _) => {}
            }
        }
        Ok(missing)
    }

    /// Whether the references that have this column are still NULL, or still have their defaults after
    /// SET DEFAULT. Somebody may have chosen another parent meanwhile.
    fn is_as_the_delete_left_it(&self, table: &Table, row: &Row, column: ColumnId) -> Result<bool> {
        let references = || {
            table
                .references
                .iter()
                .filter(|it| it.columns.contains(&column))
        };
        let sets_default = references().any(|it| it.sets_default);
        for &id in references().flat_map(|it| &it.columns).chain([&column]) {
            let is_left = match table.columns[id].default.as_ref().filter(|_| sets_default) {
                // The column's affinity may have turned a number into text, or the reverse.
                Some(default) => {
                    let same = format!(
                        "SELECT ?1 IS ({default}) OR CAST(?1 AS TEXT) IS CAST(({default}) AS TEXT)"
                    );
                    self.tables
                        .connection()
                        .query_one(&same, [&row[id]], |it| it.get(0))?
                }
                None => row[id].is_null(),
            };
            if !is_left {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether each parent that the edit needs is there, or `is_coming`. An inserted row can do without
    /// one that it references with SET NULL.
    fn has_parents(&self, edit: &RowEdit, is_coming: impl Fn(&Key) -> bool) -> Result<bool> {
        for (id, reference) in self.tables.catalog().schema()[edit.table].references_with_ids() {
            let is_needed = reference.holds_at(LATEST)
                && edit.changes_any(&reference.columns)
                && (edit.old.is_some() || reference.on_delete != OnDelete::SetNull);
            if let Some(values) = edit
                .new
                .as_ref()
                .filter(|_| is_needed)
                .and_then(|row| reference.values(row))
                && !is_coming(&Key::referenced(reference, &values))
                && !self.tables.has_parent(id, &values)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
