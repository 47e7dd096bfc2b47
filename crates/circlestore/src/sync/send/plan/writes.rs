//! Whether a write may go out now, and with which guards. This is where spanning writes are made all or nothing.

use std::ops::ControlFlow;

use circlestore_protocol::{Audience, Guard, Subject};
use circlestore_rows::{Draft, Loss, schema::Schema};

use super::{
    order::SentWrites,
    parts::{self, Guards},
    planner::{Planner, SendPlan},
    restored_writes,
};
use crate::{
    Result,
    storage::{Item, Lane, QueuedWrite, Task, outbox},
};

/// Whether no verdict on an earlier write can change what becomes of this one.
pub(super) fn is_first(
    planner: &Planner<'_>,
    item: &Item,
    sent: SentWrites,
    flights: usize,
) -> bool {
    let oldest = planner.database.outbox().lane(Lane::Writes, 0).next();
    (flights == 0 && oldest.is_some_and(|it| it.seq == item.seq))
        || fails_behind_withdrawn_writes(planner, item, sent, flights)
}

/// Whether an item is a spanning write that does not hold, and that no verdict before it can change:
/// it builds on no undecided write, and all of those are out of the rows and go out withdrawn. If each
/// such write waited for the one before, an outbox of them would drain at one to a round trip.
fn fails_behind_withdrawn_writes(
    planner: &Planner<'_>,
    item: &Item,
    sent: SentWrites,
    flights: usize,
) -> bool {
    let outbox = planner.database.outbox();
    let Task::Write(write) = &item.task else {
        return false;
    };
    let earlier = || (outbox.lane(Lane::Writes, 0)).take_while(|it| it.seq < item.seq);
    let is_withdrawn =
        |it: &Item| it.task.is_write() && !it.showing.is_shown() && sent.has_withdrawn_from(it.seq);
    write.audiences().len() > 1
        && !item.showing.is_shown()
        && outbox.dependencies_of(write).next().is_none()
        && earlier().all(is_withdrawn)
        && earlier().filter(|it| it.saved.is_none()).count() == flights
}

/// `first` says that all of the device's earlier writes are decided, or that their verdicts cannot matter.
/// It reads the write's rows from the disk only once the rest says that it may go.
pub(super) fn plan_write(
    planner: &Planner<'_>,
    item: &Item,
    write: &QueuedWrite,
    first: bool,
) -> Result<Option<SendPlan>> {
    let audiences = write.audiences();
    if planner.database.progress().data.position < planner.situation.unread_migration {
        return Ok(None);
    }
    if write.is_doomed() {
        return parts::withdrawn(planner, item, &[]).map(Some);
    }
    if let ControlFlow::Break(plan) = planner
        .precautions
        .check_write(planner, item, audiences, first)?
    {
        return Ok(plan);
    }
    if needs_verdicts_on_dependencies(planner, item, write, first) {
        let losses: Vec<_> = (planner.database.outbox().dependencies_of(write))
            .map(|(it, _)| {
                if audiences.contains(&it) {
                    it
                } else {
                    Audience::Store
                }
            })
            .map(|audience| (audience, Loss::DependsOnLostWrite))
            .collect();
        return (first && planner.is_level_with(audiences))
            .then(|| parts::withdrawn(planner, item, &losses))
            .transpose();
    }
    if audiences.len() == 1 {
        let draft = draft_to_send(planner, item)?;
        if let ControlFlow::Break(plan) = restored_writes::check_restore(planner, item, &draft)? {
            return Ok(plan);
        }
        return Ok(Some(SendPlan::as_it_is(
            item,
            parts::parts(planner, &draft),
        )));
    }
    plan_spanning(planner, item, audiences, first)
}

/// Whether a write is not left for readers to judge by the writes that it names. It then waits
/// for their verdicts. Each that applies is struck out, and if one is left it goes out
/// withdrawn.
fn needs_verdicts_on_dependencies(
    planner: &Planner<'_>,
    item: &Item,
    write: &QueuedWrite,
    first: bool,
) -> bool {
    // Readers make a write lose if it is so old that they may have forgotten such a loss, and
    // waiting spares it that. Positions will do for a guess at its age: there are at least as
    // many as writes, and skipping some only makes it wait.
    let age = planner
        .database
        .progress()
        .roster
        .position
        .0
        .saturating_sub(item.made_at.0);
    let is_old = planner
        .database
        .rows()
        .schema()
        .is_none_or(|schema| age > schema.loss_window() / 2);
    // A guard would not keep the store from forgetting a loss, which could make a circle's part
    // lose alone.
    let could_apply_in_part =
        first && write.audiences().len() > 1 && planner.is_known_to_hold(item);
    // No part names a write to a circle that this one does not write to.
    let mut dependencies = planner.database.outbox().dependencies_of(write);
    dependencies.any(|(audience, _)| {
        is_old || could_apply_in_part || !write.audiences().contains(&audience)
    })
}

/// Outsiders cannot learn that a circle's part lost, so the writer makes sure that it cannot.
fn plan_spanning(
    planner: &Planner<'_>,
    item: &Item,
    audiences: &[Audience],
    first: bool,
) -> Result<Option<SendPlan>> {
    let is_level = planner.is_level_with(audiences);
    if !planner.is_known_to_hold(item) {
        return (is_level && first)
            .then(|| parts::withdrawn(planner, item, item.showing.losses()))
            .transpose();
    }
    let draft = draft_to_send(planner, item)?;
    if is_level {
        let rules = planner.database.rows().guard_rules();
        let guard = |&audience: &Audience| {
            let guard = rules.guard(&draft, audience.circle()?, planner.last_folded(audience))?;
            Some((audience, guard))
        };
        let mut guards: Guards = audiences.iter().filter_map(guard).collect();
        rules.guard_move(&draft, &mut guards, planner.last_folded(Audience::Store));
        if first || guards.is_empty() {
            return Ok(Some(parts::guarded(planner, item, &draft, guards)));
        }
    }
    Ok(plan_early(planner, item, draft))
}

/// A device that is behind, or has earlier writes without a verdict, cannot tell whether a spanning
/// write still holds. It sends one only if nothing that it has missed could make it apply in part,
/// or with guards by which the relay refuses it in that case.
fn plan_early(planner: &Planner<'_>, item: &Item, mut draft: Draft) -> Option<SendPlan> {
    let rules = planner.database.rows().guard_rules();
    let mut guards = rules.adapt_to_go_early(&mut draft, |it| planner.last_folded(it))?;
    let folded = planner.database.progress().data.position;
    let is_enough = |(audience, guard): (&Audience, &Guard<Subject>)| {
        !planner.sync_state.is_voided(*audience, folded)
            && (guard.tags.is_some() || !may_have_lost_a_right(planner, *audience))
    };
    // The write may hold only because an earlier delete has freed a value, and that may yet lose.
    let follows_a_delete = || {
        let items = planner.database.outbox().items().iter();
        let mut earlier = items.take_while(|it| it.seq < item.seq);
        earlier.any(|it| it.task.may_delete_in_store())
    };
    let may_go = !planner.situation.ahead.holds(item.id, folded)
        && (guards.is_empty() || guards.iter().all(is_enough) && !follows_a_delete())
        && (guards.iter_mut()).all(|(audience, guard)| advance(planner, &draft, *audience, guard));
    may_go.then(|| parts::guarded(planner, item, &draft, guards))
}

/// Starts a guard after the writes that have been read ahead. Returns false if one of them could beat its part.
fn advance(
    planner: &Planner<'_>,
    draft: &Draft,
    audience: Audience,
    guard: &mut Guard<Subject>,
) -> bool {
    let Some((ahead, schema)) = planner
        .ahead_in(audience)
        .zip(planner.database.rows().schema())
    else {
        return true;
    };
    let may_be_beaten = ahead
        .missed
        .may_beat(schema, &draft.parts[&audience], guard);
    guard.after = guard.after.max(ahead.chain.last());
    !may_be_beaten
}

/// Whether roles have changed since the rows in view were judged by the write rules.
fn may_have_lost_a_right(planner: &Planner<'_>, audience: Audience) -> bool {
    let folded = planner.database.progress().data.position;
    let has_changed =
        |it| (planner.sync_state.rosters.chain(it)).is_none_or(|chain| chain.last() > folded);
    let schema = planner.database.rows().schema();
    schema.is_none_or(Schema::has_write_rules)
        && (has_changed(audience) || has_changed(Audience::Store))
}

fn draft_to_send(planner: &Planner<'_>, item: &Item) -> Result<Draft> {
    let mut draft = outbox::draft_of(planner.database, item)?;
    planner.precautions.adapt(planner, item, &mut draft)?;
    Ok(draft)
}
