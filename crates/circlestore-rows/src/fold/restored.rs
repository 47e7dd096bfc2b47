//! The changes that a restore names instead of carrying. Every reader takes them from its own
//! conflicts, which are the same on all, so a restore fits in one write however much it brings back.
//! It has padding for each of them, so it costs its author about what inserting the rows would.

use std::collections::BTreeSet;

use circlestore_protocol::Audience;

use super::{Fold, permission::Source};
use crate::{
    Identity, Loss, OpenedPart, Restored, Result, RowChange, WritePurpose,
    state::{conflicts::Conflict, kept::Redoing},
};

/// Refuses a restore that has not paid for the rows that it names, before any of them is read.
pub(super) fn check_padding(part: &OpenedPart, part_count: usize) -> Result<()> {
    let purpose = &part.terms.purpose;
    match purpose {
        WritePurpose::Restore(Some(restored))
            if restored.padding.len()
                < Restored::padding_for(part.conflicts_named(), part_count) =>
        {
            Err(Loss::Malformed
                .because("a restore has too little padding for the rows that it names"))
        }
        WritePurpose::Undo(undone)
            if undone.padding.len() < Restored::padding_for(purpose.undone_rows(), part_count) =>
        {
            Err(Loss::Malformed
                .because("an undo has too little padding for the rows that it names"))
        }
        WritePurpose::Restore(_)
        | WritePurpose::Undo(_)
        | WritePurpose::Edit
        | WritePurpose::Dismiss(_)
        | WritePurpose::Refill
        | WritePurpose::Append(_)
        | WritePurpose::Archive(_)
        | WritePurpose::Move => Ok(()),
    }
}

impl Fold<'_> {
    /// The conflicts that a restore [leaves out](crate::Additions::carried_over), as they are to be filed again.
    pub(super) fn carried_over(
        &self,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<Vec<Conflict>> {
        let (ordinals, mut conflicts) = (&part.terms.additions.carried_over, Vec::new());
        let malformed =
            || Loss::Malformed.because("a write carries over conflicts that it does not resolve");
        if !ordinals.is_sorted_by(|a, b| a < b) {
            return Err(malformed());
        }
        for &ordinal in ordinals {
            let position = *part
                .terms
                .purpose
                .restored()
                .first()
                .ok_or_else(malformed)?;
            let mut kept =
                self.tables
                    .kept(audience, position, &(ordinal..ordinal.saturating_add(1)))?;
            let again = kept
                .pop()
                .ok_or_else(malformed)?
                .carried_to(self.tables, self.position)?;
            conflicts.push(again.ok_or_else(|| {
                Loss::SchemaChanged.because("a conflict that it leaves out cannot be converted")
            })?);
        }
        Ok(conflicts)
    }

    /// One item for each named conflict, in order. It is `None` where a migration has dropped all
    /// that there was, or a write has deleted the row since.
    pub(super) fn named_changes(
        &self,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<Vec<Option<(RowChange, Source, Identity)>>> {
        let WritePurpose::Restore(Some(Restored {
            position,
            named,
            padding,
            ..
        })) = &part.terms.purpose
        else {
            return Ok(Vec::new());
        };
        let malformed =
            || Loss::Malformed.because("a restore names conflicts that it cannot restore");
        let (mut changes, mut next) = (Vec::new(), 0);
        let by = Redoing::Folding(self.position, self.tables.format_at(self.position)?);
        let deleted = (self.tables).deleted_since(audience, *position, self.position)?;
        let mut meant =
            crate::named_rows::NamedRows::new(self.tables, (audience, self.position), padding)?;
        for ordinals in named {
            // Each conflict is read once at most, so the work is bounded by what the audience
            // holds.
            if ordinals.start < next || ordinals.is_empty() {
                return Err(malformed());
            }
            next = ordinals.end;
            let kept = self.tables.kept(audience, *position, ordinals)?;
            if kept.len() != ordinals.len() {
                return Err(malformed());
            }
            for conflict in kept {
                if deleted.contains(&conflict.ordinal) {
                    meant.check_next(None)?;
                    changes.push(None);
                    continue;
                }
                let redo = conflict.redo(self.tables, by)?.map_err(|_| malformed())?;
                meant.check_next(redo.as_ref().map(|it| &it.change))?;
                let source = match conflict.is_a_former_row() {
                    true => Source::KeptRow,
                    false => Source::Writer,
                };
                let identified = |change| -> Result<_> {
                    let identity = conflict.identity(
                        self.tables,
                        (self.position, &change),
                        &BTreeSet::new(),
                    )?;
                    Ok((change, source, identity))
                };
                changes.push(redo.map(|it| identified(it.change)).transpose()?);
            }
        }
        Ok(changes)
    }
}
