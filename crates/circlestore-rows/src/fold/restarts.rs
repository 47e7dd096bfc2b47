//! What the fold does for a circle whose lost writes come back after a restart.
//!
//! The store's deletes have come back ahead of them, so they meet other rows than they did at first. They
//! keep their verdicts all the same, and a member then [corrects](crate::Corrector) what the order has done.

use std::{borrow::Cow, collections::BTreeSet};

use circlestore_protocol::{Audience, Position, UserId};

use super::{
    Fold,
    confirmed::Confirmed,
    merge::{Merged, RowMerge},
    permission::Source,
    reach::Reach,
    verdict,
};
use crate::{
    Loss, OpenedPart, Read, ReadThrough, Result, RowChange, Undisputed, WritePurpose,
    key::Key,
    part::Refiled,
    schema::Table,
    state::{
        conflicts::{Conflict, Origin},
        deleted_parents::{DeletedParents, parent_keys},
        edit::RowEdit,
        former_circle::{FormerCircle, RowMark, WriteMark},
        former_state::FormerState,
        kept::Redoing,
        reference_history::Gone,
    },
    value::Row,
};

impl Fold<'_> {
    /// Applies an admitted part, and returns it as it has applied. One that is undisputed may do less than
    /// it did at first, and the correction then brings the rest.
    pub(super) fn apply_as_far_as_it_can<'p>(
        &self,
        audience: Audience,
        part: &'p OpenedPart,
        store_deaths: &[Gone],
    ) -> Result<(Cow<'p, OpenedPart>, Merged)> {
        let Some(undisputed) = (part.terms.undisputed).filter(|it| *it != Undisputed::Nothing)
        else {
            return Ok((
                Cow::Borrowed(part),
                self.apply(audience, part, store_deaths)?,
            ));
        };
        let whole = (self.check_restorable(audience, part))
            .and_then(|()| self.apply(audience, part, store_deaths));
        let mut failure = match verdict(whole)? {
            Ok(merged) => return Ok((Cow::Borrowed(part), merged)),
            Err(failure) => failure,
        };
        let mut less = part.clone();
        less.terms.purpose = WritePurpose::Restore(None);
        // A restore may find other conflicts than it had named, or none. It makes the changes that it spells out.
        if !part.terms.purpose.restored().is_empty() && failure.loss != Loss::TooCostly {
            match verdict(self.apply(audience, &less, store_deaths))? {
                Ok(merged) => return Ok((Cow::Owned(less), merged)),
                Err(again) => failure = again,
            }
        }
        // A row can be in the way whose parent's delete has not come back as one.
        let is_in_the_way = match failure.loss {
            Loss::DuplicateKey => true,
            // Its reads are not checked, so the last two are for a child of a row that it deletes.
            Loss::UniqueTaken | Loss::ChangedSinceRead | Loss::RowStillReferenced => {
                undisputed == Undisputed::Tables
            }
            _ => false,
        };
        if !is_in_the_way {
            return Err(failure.into());
        }
        let translated = self.translated(audience, part)?;
        let kept =
            (translated.changes_and_reads()).filter(|it| !matches!(it.0, RowChange::Delete { .. }));
        let conflicts = self.judge_orphans(audience, part, kept)?.conflicts;
        less.changes.clear();
        let mut merged = self.apply(audience, &less, store_deaths)?;
        merged.conflicts.extend(conflicts);
        Ok((Cow::Owned(less), merged))
    }

    /// The conflicts that keep these inserts as rows that were set aside, and these updates as having found none.
    fn judge_orphans<'c>(
        &self,
        audience: Audience,
        part: &OpenedPart,
        changes: impl Iterator<Item = (&'c RowChange, &'c Read)>,
    ) -> Result<Merged> {
        let (schema, position) = (self.tables.catalog().schema(), self.position);
        let (reach, mut merged) = (Reach::of(part), Merged::default());
        let mut rules = RowMerge::new(*self, audience, &part.terms, &reach)?;
        for (change, read) in changes {
            let (table, row) = self.check_shape(audience, change)?;
            merged.conflicts.push(match change {
                // Whoever restores it will be under no rule, so its filer must be allowed to insert it.
                RowChange::Insert { .. } => {
                    rules.permit_table(table)?;
                    rules.permit_change(table, (change, Source::Writer), &row, None)?;
                    (merged.wanted_parents).extend(parent_keys(table, &row, position));
                    Conflict::parent_deleted(table, position, &row)
                }
                RowChange::Update { .. } => Conflict::row_deleted(schema, position, change, read),
                RowChange::Delete { .. } => {
                    return Err(Loss::Malformed.because("a delete is no conflict to file"));
                }
            });
        }
        Ok(merged)
    }

    /// The conflicts that a correction files, and the deleted store rows that they may keep.
    fn judge_refiled(
        &self,
        audience: Audience,
        part: &OpenedPart,
        refiled: &Refiled,
    ) -> Result<(Merged, DeletedParents)> {
        let (schema, position) = (self.tables.catalog().schema(), self.position);
        if !part.changes.is_empty()
            || part.terms.purpose != WritePurpose::Restore(None)
            || refiled.author == UserId::default()
        {
            return Err(Loss::Malformed.because("a part that files conflicts may do nothing else"));
        }
        if (schema
            .rewrites_missed(part.terms.rewrites_seen, position)
            .next())
        .is_some()
        {
            return Err(Loss::SchemaChanged.because("it files conflicts of an older schema"));
        }
        let changes = refiled
            .conflicts
            .iter()
            .map(|(change, read)| (change, read));
        let merged = self.judge_orphans(audience, part, changes)?;
        let mut parents = DeletedParents::default();
        for insert in &refiled.parents {
            let (table, row) = self.check_shape(Audience::Store, insert)?;
            // A restore inserts these unseen and in its author's name, so nobody may plant one that needs her rights.
            let rules = table.rules_at(position);
            let needs_rights =
                rules.author.is_some() || (rules.admins_write && !self.writer.is_admin);
            if matches!(insert, RowChange::Insert { .. }) && !needs_rights {
                parents.add(self.tables, table.id, row);
            }
        }
        Ok((merged, parents))
    }
}

/// What a lost move that has come back, and has lost in this circle alone, leaves as conflicts. The circle that its
/// rows have left no longer has them.
pub(super) fn arrivals_of_a_move(part: &OpenedPart) -> Option<OpenedPart> {
    let arrives = matches!(part.changes.first(), Some(RowChange::Insert { .. }));
    let is_one = part.terms.undisputed.is_some() && part.terms.purpose == WritePurpose::Move;
    (is_one && arrives).then(|| {
        let mut edit = part.clone();
        edit.terms.purpose = WritePurpose::Edit;
        edit
    })
}

impl Confirmed<'_> {
    /// Files the conflicts that a correction carries, if the part is one, under the write that they name.
    pub(super) fn refile(&mut self, audience: Audience, part: &OpenedPart) -> Result<()> {
        let correction = part.terms.correction.as_ref();
        let Some(refiled) = correction.and_then(|it| it.refiled.as_ref()) else {
            return Ok(());
        };
        let (merged, parents) = self.fold.judge_refiled(audience, part, refiled)?;
        let own = self.origin;
        self.origin = Origin {
            write: refiled.write,
            author: refiled.author,
            ..own
        };
        self.remains = Some(parents);
        let recorded = self.record(audience, merged);
        (self.origin, self.remains) = (own, None);
        recorded.map(drop)
    }

    /// The circle's former state, if it lacks this write.
    fn former_lacking_it(&self, audience: Audience) -> Result<Option<FormerCircle<'_>>> {
        let (tables, position) = (self.fold.tables, self.origin.position);
        let former = FormerCircle::new(tables, audience);
        let lacks_it = audience != Audience::Store
            && FormerState::new(tables).expects(audience, position)?
            && former.standing()?.is_some();
        Ok(lacks_it.then_some(former))
    }

    fn redoing(&self) -> Result<Redoing> {
        let position = self.origin.position;
        Ok(Redoing::Folding(
            position,
            self.fold.tables.format_at(position)?,
        ))
    }

    /// Readies the former state for the edits of a part that has applied. It comes before they follow those.
    pub(super) fn note_applied_in_former(
        &self,
        audience: Audience,
        part: &OpenedPart,
        edits: &[RowEdit],
    ) -> Result<()> {
        let tables = self.fold.tables;
        if audience == Audience::Store {
            if part.is_a_reordering() {
                return FormerState::new(tables).follow_reordering(self.origin.position, edits);
            }
            FormerState::new(tables).follow_values(self.origin.position, part)?;
        }
        if let Some(correction) = &part.terms.correction {
            return match FormerCircle::new(tables, audience).defers_to(correction.read)? {
                true => self.defer_to(audience, part, edits),
                false => self.yield_to(audience, correction.read, edits),
            };
        }
        if part.terms.given_back.is_some() {
            let former = FormerCircle::new(tables, audience);
            if !former.yielded_rows()?.is_empty() {
                keys_of(self.rows_reached(audience, part, edits)?)
                    .try_for_each(|key| former.take_row_back(&key))?;
            }
        }
        let Some(former) = self.former_lacking_it(audience)? else {
            return Ok(());
        };
        // Only a member who had read it knows which deletes it had come before.
        if part.terms.given_back.is_some() {
            former.contest(keys_of(self.rows_reached(audience, part, edits)?))?;
        }
        former.follow_deaths(Position(self.origin.position.0 - 1))?;
        former.mark_write(self.origin.write, WriteMark::IsNew)?;
        let deletes = (part.changes.iter()).filter(|it| matches!(it, RowChange::Delete { .. }));
        former.contest(deletes.filter_map(|it| tables.key_named_by(audience, it)))?;
        for edit in edits {
            let (table, Some(row)) = (&tables.catalog().schema()[edit.table], edit.row()) else {
                continue;
            };
            let had_row = FormerState::new(tables)
                .row(audience, table, row)?
                .is_some();
            let mark = match edit.new.is_some() && had_row == edit.old.is_some() {
                true => RowMark::Followed,
                false => RowMark::Contested,
            };
            former.mark_row(&Key::primary(table, row), mark)?;
            (edit.new.iter()).try_for_each(|new| former.mark_values(table, new))?;
        }
        Ok(())
    }

    /// Follows the removal of these rows of `circlestore_conflicts` in the former state.
    pub(super) fn note_resolved_in_former(&self, audience: Audience, rows: &[Row]) -> Result<()> {
        let Some(former) = self.former_lacking_it(audience)? else {
            return Ok(());
        };
        let by = self.redoing()?;
        let filed = rows.iter().map(|row| self.fold.tables.read_filed(row, by));
        former.follow_resolving(filed.collect::<Result<_>>()?)
    }

    /// The former rows may hold a part that has lost this time. No correction must bring it in by halves.
    pub(super) fn note_lost_in_former(&self, audience: Audience, part: &OpenedPart) -> Result<()> {
        let (tables, write) = (self.fold.tables, self.origin.write);
        if let Some(former) = self.former_lacking_it(audience)? {
            // As for one that applies, only a member who had read it knows what it had met.
            if part.terms.undisputed.is_some() {
                former.contest(keys_of(self.rows_reached(audience, part, &[])?))?;
            }
            return former.mark_write(write, WriteMark::IsNew);
        }
        let former = FormerCircle::new(tables, audience);
        // A move that is withdrawn does not say which rows it had moved.
        let is_a_move = part.terms.purpose == WritePurpose::Move && part.changes.is_empty();
        let had_applied = match former.write_mark(write)? {
            Some(WriteMark::HadLost | WriteMark::WasResolved) => false,
            Some(WriteMark::SentAgain) => {
                FormerState::new(tables).take_inserts_back(audience, part)?;
                // Another rewind folds it again, and by then a later write may have entered the same rows.
                former.mark_write(write, WriteMark::HadLost)?;
                true
            }
            Some(WriteMark::KeepsConflicts | WriteMark::IsNew) | None => {
                part.terms.given_back.is_some()
            }
        };
        if !had_applied || !former.is_known()? {
            return Ok(());
        } else if is_a_move {
            return former.outdate();
        }
        former.contest(keys_of(self.rows_reached(audience, part, &[])?))
    }

    /// Leaves to a member who had read further the rows that she has corrected, unless the two agree on them
    /// and this device has no conflict about them.
    fn defer_to(&self, audience: Audience, part: &OpenedPart, edits: &[RowEdit]) -> Result<()> {
        let tables = self.fold.tables;
        let former = FormerCircle::new(tables, audience);
        former.follow_deaths(self.origin.position)?;
        let orphans = former.orphans()?;
        let filed =
            (orphans.iter()).filter_map(|it| tables.key_named_by(audience, &it.orphan.change));
        let filed = BTreeSet::from_iter(filed);
        for (table, like) in self.rows_reached(audience, part, edits)? {
            let key = Key::primary(table, &like);
            let was = FormerState::new(tables).row(audience, table, &like)?;
            if was.is_none() || was != tables.row(table, &like)? || filed.contains(&key) {
                former.contest([key])?;
            }
        }
        Ok(())
    }

    /// Follows a correction from an earlier log, while the log still lacks some of the former rows' writes. A former
    /// row that is just what it has updated had not been corrected in the log that this device has left.
    fn yield_to(&self, audience: Audience, read: ReadThrough, edits: &[RowEdit]) -> Result<()> {
        let tables = self.fold.tables;
        let former = FormerCircle::new(tables, audience);
        if !former.is_later_than(read)? {
            return Ok(());
        }
        for edit in edits {
            let table = &tables.catalog().schema()[edit.table];
            if let (Some(old), Some(_)) = (&edit.old, &edit.new)
                && FormerState::new(tables).row(audience, table, old)?.as_ref() == Some(old)
            {
                former.yield_row(&Key::primary(table, old))?;
            }
        }
        Ok(())
    }

    /// The rows that a part names, files, resolves or has edited. Only their keys are certain.
    fn rows_reached(
        &self,
        audience: Audience,
        part: &OpenedPart,
        edits: &[RowEdit],
    ) -> Result<Vec<(&Table, Row)>> {
        let (tables, mut changes) = (self.fold.tables, part.changes.clone());
        changes.extend(part.refiled_changes().cloned());
        for position in BTreeSet::from_iter(part.terms.purpose.resolved()) {
            for kept in tables.kept(audience, position, &(0..u32::MAX))? {
                let redo = kept.redo(tables, self.redoing()?)?.ok().flatten();
                changes.extend(redo.map(|it| it.change));
            }
        }
        let named = (changes.iter()).filter_map(|it| tables.row_named_by(audience, it));
        let schema = tables.catalog().schema();
        let edited = (edits.iter()).filter_map(|it| Some((&schema[it.table], it.row()?.clone())));
        Ok(named.chain(edited).collect())
    }
}

fn keys_of(rows: Vec<(&Table, Row)>) -> impl Iterator<Item = Key> {
    (rows.into_iter()).map(|(table, row)| Key::primary(table, &row))
}
