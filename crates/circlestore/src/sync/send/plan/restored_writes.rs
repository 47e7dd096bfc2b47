//! A lost change is made again once: by its author, or by one device that restores it from its list.
//!
//! A restore says whose writes it stands for, and the fold marks the rows that it changes. Whoever comes second catches
//! up before it sends, sees that, and sends its write withdrawn.

use std::{collections::BTreeSet, ops::ControlFlow};

use circlestore_protocol::{Audience, DeviceId, Position};
use circlestore_rows::{Draft, LeftKeys, Loss, OpenedPart, Overlap, RowChange};

use super::{
    parts,
    planner::{Planner, SendPlan},
};
use crate::{
    Result,
    storage::{Database, Item, missing_authors, outbox},
    sync::state::later_deletes::{Forerunners, LaterDeletes},
};

/// Breaks with another plan, or with none for now, if a write that may have been in a lost log must not go as it is.
pub(super) fn check_lost_write(
    planner: &Planner<'_>,
    item: &Item,
    audiences: &[Audience],
    first: bool,
) -> Result<ControlFlow<Option<SendPlan>>> {
    let recovery = &planner.sync_state.recovery;
    let later_deletes = &recovery.later_deletes;
    if later_deletes.bear_on(item) {
        // A row that it inserts may have been restored where a later write had moved it.
        let is_open =
            |it: &Audience| !recovery.waits(*it) && !planner.sync_state.rosters.awaits_resume(*it);
        let moved = Vec::from_iter(later_deletes.moved().filter(is_open));
        if !planner.is_level_with(audiences) || !planner.is_level_with(&moved) {
            return Ok(ControlFlow::Break(None));
        }
        let (draft, device) = (
            outbox::draft_of(planner.database, item)?,
            planner.identity.id(),
        );
        let lost = LostWrites {
            database: planner.database,
            loss: later_deletes,
            device,
            author: planner.sync_state.rosters.enrolment(device),
        };
        let overlap = lost.overlap(item, &draft, &recovery.forerunners)?;
        if overlap != Overlap::None {
            return repeated(planner, item, overlap, Loss::DuplicateKey)
                .map(|it| ControlFlow::Break(Some(it)));
        }
        let losses = later_deletes.losses(planner.database, &draft)?;
        if !losses.is_empty() {
            return first
                .then(|| parts::withdrawn(planner, item, &losses))
                .transpose()
                .map(ControlFlow::Break);
        }
    }

    Ok(ControlFlow::Continue(()))
}

/// The same for a write of one part, if that restores listed rows.
pub(super) fn check_restore(
    planner: &Planner<'_>,
    item: &Item,
    draft: &Draft,
) -> Result<ControlFlow<Option<SendPlan>>> {
    let part = draft.parts.first_key_value();
    let Some((&audience, part)) =
        part.filter(|it| it.1.terms.additions.after_loss.stands_for.is_some())
    else {
        return Ok(ControlFlow::Continue(()));
    };
    if !planner.is_level_with(&[audience]) {
        return Ok(ControlFlow::Break(None));
    }
    let made = (planner.identity.id(), item.made_at);
    Ok(
        match overlap_of_restore(planner.database, made, (audience, part))? {
            Overlap::None => ControlFlow::Continue(()),
            overlap => ControlFlow::Break(Some(repeated(
                planner,
                item,
                overlap,
                Loss::ChangedSinceRead,
            )?)),
        },
    )
}

/// A write from before a resume may delete a row whose lost insert has yet to come back. Nothing would then show
/// that the row should be gone, so it has readers keep such a delete as a conflict.
pub(super) fn keep_missed_deletes(
    planner: &Planner<'_>,
    item: &Item,
    draft: &mut Draft,
) -> Result<()> {
    for (&audience, part) in &mut draft.parts {
        let is_a_delete = |it: &RowChange| matches!(it, RowChange::Delete { .. });
        part.terms.additions.after_loss.keeps_missed_deletes =
            planner.sync_state.recovery.misses_authors_in(audience)
                && (planner.sync_state.rosters.latest_resume(audience))
                    .is_some_and(|it| item.made_at < it.position)
                && part.changes.iter().any(is_a_delete)
                && !missing_authors::writes_of_others(
                    planner.database,
                    audience,
                    planner.identity.id(),
                )?
                .is_empty();
    }
    Ok(())
}

/// Withdraws a write that would make a lost change a second time. If all of it has been made, it leaves no
/// conflicts: they would show a row that may since have been deleted or moved, and invite a third time.
fn repeated(planner: &Planner<'_>, item: &Item, overlap: Overlap, loss: Loss) -> Result<SendPlan> {
    let mut draft = outbox::draft_of(planner.database, item)?;
    if overlap == Overlap::Whole {
        (draft.parts.values_mut()).for_each(|part| *part = part.emptied());
    }
    let losses = Vec::from_iter(draft.parts.keys().map(|it| (*it, loss)));
    Ok(parts::withdrawn_as(planner, item, &draft, &losses))
}

/// How much of this device's own restore, which was made at `made_at`, others have done since.
fn overlap_of_restore(
    database: &Database,
    (device, made_at): (DeviceId, Position),
    (audience, part): (Audience, &OpenedPart),
) -> Result<Overlap> {
    let changes = database.rows().repeated_changes();
    let mut overlap = changes.overlap((audience, made_at), device, part)?;
    // An author's write leaves no mark, so any that has come back may be the same change.
    for lost in part.terms.additions.after_loss.stands_for.iter().flatten() {
        let numbers = (database.rows().sequences()).sequence_numbers(audience, lost.author)?;
        if numbers.write > lost.after {
            overlap = overlap.max(Overlap::Some);
        }
    }
    Ok(overlap)
}

/// The writes that this device may have had in a lost log.
pub(in crate::sync) struct LostWrites<'a> {
    pub database: &'a Database,
    pub loss: &'a LaterDeletes,
    pub device: DeviceId,
    /// Where the device enrolled.
    pub author: Position,
}

impl LostWrites<'_> {
    /// How much of such a write others have restored.
    pub fn overlap(&self, item: &Item, draft: &Draft, found: &Forerunners) -> Result<Overlap> {
        let overlap = self.direct_overlap(item, draft)?;
        if overlap != Overlap::None {
            return Ok(overlap);
        }
        let now = (
            self.database.progress().data.position,
            self.database.outbox().items().len(),
        );
        let mut found = found.0.lock();
        if found.0 != now {
            *found = (now, self.forerunners()?);
        }
        Ok(match found.1.contains(&item.seq) {
            true => Overlap::Some,
            false => Overlap::None,
        })
    }

    fn direct_overlap(&self, item: &Item, draft: &Draft) -> Result<Overlap> {
        let (changes, mut overlaps) = (self.database.rows().repeated_changes(), BTreeSet::new());
        for (&audience, part) in &draft.parts {
            overlaps.insert(match self.is_covered(item, audience)? {
                true => changes.overlap((audience, self.loss.resumed_at()), self.device, part)?,
                false => Overlap::None,
            });
        }
        Ok(match overlaps.len() {
            0 | 1 => overlaps.pop_first().unwrap_or(Overlap::None),
            _ => Overlap::Some,
        })
    }

    /// Whether a restoring device had read the write.
    fn is_covered(&self, item: &Item, audience: Audience) -> Result<bool> {
        let write = (self.author, item.write_sequence.unwrap_or(0));
        Ok((self.database.rows().repeated_changes()).covers(audience, write)?)
    }

    /// The writes that insert a row which a later one has moved, or given another key, and which has been restored there.
    /// The later one is withdrawn, so they would leave a second copy in the first place.
    fn forerunners(&self) -> Result<BTreeSet<i64>> {
        let changes = self.database.rows().repeated_changes();
        let (mut left, mut found) = (LeftKeys::default(), BTreeSet::new());
        let items = self.database.outbox().items().iter().rev();
        for item in items.filter(|it| it.task.is_write() && self.loss.bear_on(it)) {
            let mut may_count = !left.is_empty();
            for audience in item.task.written() {
                may_count = may_count || self.is_covered(item, audience)?;
            }
            if !may_count {
                continue;
            }
            let draft = outbox::draft_of(self.database, item)?;
            if (draft.parts.iter()).any(|(audience, part)| changes.fills(&left, *audience, part)) {
                found.insert(item.seq);
            } else if self.direct_overlap(item, &draft)? == Overlap::None {
                continue;
            }
            for (&audience, part) in &draft.parts {
                changes.note_left(&mut left, audience, part);
            }
        }
        Ok(found)
    }
}
