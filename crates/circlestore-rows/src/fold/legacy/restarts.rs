//! What the fold does for a circle whose lost writes come back after a restart.
//!
//! The store's deletes have come back ahead of them, so they meet other rows than they did at first. They
//! keep their verdicts all the same, and a member then corrects what the order has done.

use std::borrow::Cow;

use circlestore_protocol::{Audience, UserId};

use crate::fold::{
    Fold,
    confirmed::Confirmed,
    merge::{Merged, RowMerge},
    permission::Source,
    reach::Reach,
    verdict,
};
use crate::{
    Loss, OpenedPart, Read, Result, RowChange, Undisputed, WritePurpose,
    part::Refiled,
    state::{
        conflicts::{Conflict, Origin},
        deleted_parents::{DeletedParents, parent_keys},
        reference_history::Gone,
    },
};

impl Fold<'_> {
    /// Applies an admitted part, and returns it as it has applied. One that is undisputed may do less than
    /// it did at first, and the correction then brings the rest.
    pub(in crate::fold) fn apply_as_far_as_it_can<'p>(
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
        let translated = self.under_this_schema(audience, part)?;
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
        let mut rules = RowMerge::new(*self, audience, part, &reach)?;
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
                parents.add(self.tables, (table.id, row, None));
            }
        }
        Ok((merged, parents))
    }
}

/// What a lost move that has come back, and has lost in this circle alone, leaves as conflicts. The circle that its
/// rows have left no longer has them.
pub(in crate::fold) fn arrivals_of_a_move(part: &OpenedPart) -> Option<OpenedPart> {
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
    pub(in crate::fold) fn refile(&mut self, audience: Audience, part: &OpenedPart) -> Result<()> {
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
}
