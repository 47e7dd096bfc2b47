//! Showing this device's undecided writes on top of the confirmed state.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, WriteId};

use super::{
    Access, Fold, FoldInput, LaterWrites, ShownRows, Undo, depends_on, footprint::WriteFootprint,
    merge::Merged, undo::Effect, verdict,
};
use crate::{
    Error, Loss, LossDetail, OpenedPart, Result, Verdicts,
    schema::LATEST,
    state::{reference_history::Gone, tables::Tables},
};

/// What has come of applying an undecided write.
#[derive(Debug)]
pub struct Tentative {
    /// Either every part has applied, or none.
    pub verdicts: Verdicts,
    /// It is empty if the write does not hold.
    pub undo: Undo,
    /// All that the verdicts and the changes depend on. It is sorted, and has no repeats.
    pub footprint: Vec<Access>,
}

/// Applies one of this device's undecided writes, beneath the `later` ones.
pub(crate) fn apply_tentative(
    tables: Tables<'_>,
    write: &FoldInput<'_>,
    lost_before: &dyn Fn(WriteId) -> bool,
    later: Option<&dyn LaterWrites>,
) -> Result<Tentative> {
    let footprint = WriteFootprint::new(later);
    let fold = Fold {
        tables,
        position: LATEST,
        orphan_rule: false,
        writer: write.writer(),
        later: None,
        footprint: Some(&footprint),
        retired_at: None,
    };
    let (verdicts, undo) = fold.show_all(write, lost_before)?;
    if !verdicts.applied() {
        footprint.note_claims_taken_back();
    }
    Ok(Tentative {
        verdicts,
        undo,
        footprint: footprint.into_accesses(),
    })
}

/// Whether a write would hold if it were the next in the log. It leaves the tables as they were.
pub(crate) fn try_out(tables: Tables<'_>, write: &FoldInput<'_>) -> Result<Verdicts> {
    let fold = Fold {
        tables,
        position: LATEST,
        orphan_rule: write.is_spanning(),
        writer: write.writer(),
        later: None,
        footprint: None,
        retired_at: None,
    };
    let (verdicts, undo) = fold.show_all(write, &|_| false)?;
    undo.take_off(tables)?;
    Ok(verdicts)
}

/// The tables in which the tentative writes are.
pub(crate) fn shown(tables: Tables<'_>) -> ShownRows<'_> {
    ShownRows(tables)
}

impl Fold<'_> {
    fn show_all(
        &self,
        write: &FoldInput<'_>,
        lost_before: &dyn Fn(WriteId) -> bool,
    ) -> Result<(Verdicts, Undo)> {
        let parts = write.by_audience();
        let (mut undo, mut deaths) = (Undo::new(self.request_of(write)?), Vec::new());
        for (&audience, &part) in &parts {
            for &earlier in part.iter().flat_map(|part| &part.after) {
                self.note_dependency(earlier);
            }
            // This comes first, as the same rule does in `admit`. So the reason stays the same when
            // the log confirms an earlier write's loss, and nothing need be tried again then.
            let mut named = part.iter().flat_map(|part| &part.after);
            let applied = match named.find(|&&earlier| lost_before(earlier)) {
                Some(&earlier) => Err(depends_on(earlier)),
                None => self
                    .admit(write, audience, part, false)
                    .and_then(|part| Ok((part, self.show(write.id, audience, part, &deaths)?))),
            };
            if applied.as_ref().is_err_and(Error::is_an_unreadable_value) {
                undo.take_off(self.tables)?;
            }
            match verdict(applied)? {
                Ok((part, effect)) => {
                    deaths.extend(effect.merged.deaths.iter().cloned());
                    undo.mark_undone(self.tables, audience, part)?;
                    undo.mark_cleared(self.tables, part, &effect)?;
                    let undone = self.delete_undone_by(write, &effect.merged)?;
                    undo.push(effect);
                    undone.map_or(Ok(()), |it| self.show_return(write.id, it, &mut undo))?;
                }
                Err(failure) => {
                    undo.take_off(self.tables)?;
                    return Ok((
                        all_lost(parts.into_keys(), audience, failure),
                        Undo::default(),
                    ));
                }
            }
        }
        for circle in self.circles_reached_by(&deaths)? {
            let part = OpenedPart::default();
            let effect = self.show(write.id, circle, &part, &deaths)?;
            undo.mark_cleared(self.tables, &part, &effect)?;
            undo.push(effect);
        }
        // Only the reference history tells a circle which rows its deleted parents were, and a tentative write adds none.
        let is_in_a_circle =
            |it: &Effect| it.audience != Audience::Store && !it.merged.edits.is_empty();
        if !deaths.is_empty() && undo.effects.iter().any(is_in_a_circle) {
            undo.forgo_confirming_in_place();
        }
        Ok((Verdicts::all_applied(parts.into_keys()), undo))
    }

    fn show(
        &self,
        write: WriteId,
        audience: Audience,
        part: &OpenedPart,
        store_deaths: &[Gone],
    ) -> Result<Effect> {
        let (part, merged) = self.apply_as_far_as_it_can(audience, part, store_deaths)?;
        let mut effect = self.effect_of(write, audience, &part, merged)?;
        for position in part.terms.purpose.resolved() {
            let rows = self.tables.take_conflicts(audience, position)?;
            effect.resolved.push((position, rows));
        }
        Ok(effect)
    }

    /// Follows the writing of a tentative part's rows.
    pub(super) fn effect_of(
        &self,
        write: WriteId,
        audience: Audience,
        part: &OpenedPart,
        mut merged: Merged,
    ) -> Result<Effect> {
        let mut revisions = self
            .tables
            .revise(audience, (self.position, write), &merged.edits)?;
        revisions.extend(self.record_borns(audience, &mut merged)?);
        if let Some(settlement) = part.settlement() {
            revisions.push((self.tables).mark_settled((audience, self.position), settlement)?);
        }
        Ok(Effect::new(self, audience, part, merged, revisions))
    }
}

fn all_lost(
    audiences: impl Iterator<Item = Audience>,
    cause: Audience,
    failure: LossDetail,
) -> Verdicts {
    let follows = LossDetail {
        loss: Loss::AnotherPartLost,
        detail: format!("the part for {cause} lost"),
    };
    let mut verdicts: BTreeMap<_, _> = audiences
        .map(|audience| (audience, Some(follows.clone())))
        .collect();
    verdicts.insert(cause, Some(failure));
    Verdicts(verdicts)
}
