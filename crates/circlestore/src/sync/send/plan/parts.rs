//! A write's parts, ready to be sealed.

use circlestore_protocol::{Audience, Chain, Guard, Head, StoreFormat, Subject, UnsealedPart};
use circlestore_rows::{Draft, Loss, OpenedPart};

use super::planner::{self, Planner, SendPlan};
use crate::{
    Result,
    storage::{Database, Item, outbox},
    sync::{body::PartBody, state::SyncState},
};

pub(super) type Guards = std::collections::BTreeMap<Audience, Guard<Subject>>;

/// A part with no guard and no summary.
pub(in crate::sync::send) fn plain_part(
    (database, sync_state): (&Database, &SyncState),
    audience: Audience,
    body: Vec<u8>,
) -> UnsealedPart {
    let seen = planner::chain(database, sync_state, audience).map_or(Head::default(), Chain::head);
    UnsealedPart {
        seen,
        ..UnsealedPart::new(audience, body)
    }
}

pub(super) fn guarded(
    planner: &Planner<'_>,
    item: &Item,
    draft: &Draft,
    mut guards: Guards,
) -> SendPlan {
    let rules = planner.database.rows().guard_rules();
    rules.guard_against_migrations(draft, &mut guards, |it| planner.last_folded(it));
    let mut parts = parts(planner, draft);
    for part in &mut parts {
        part.guard = guards.remove(&part.audience);
        // Readers take a guard only from an author who has seen the write that it starts after.
        if let Some((ahead, guard)) = planner.ahead_in(part.audience).zip(part.guard.as_ref())
            && guard.after == ahead.chain.last()
        {
            part.seen = ahead.chain.head();
        }
    }
    SendPlan::as_it_is(item, parts)
}

pub(super) fn withdrawn(
    planner: &Planner<'_>,
    item: &Item,
    losses: &[(Audience, Loss)],
) -> Result<SendPlan> {
    Ok(withdrawn_as(
        planner,
        item,
        &outbox::draft_of(planner.database, item)?,
        losses,
    ))
}

/// The same with another draft than the item's own.
pub(super) fn withdrawn_as(
    planner: &Planner<'_>,
    item: &Item,
    draft: &Draft,
    losses: &[(Audience, Loss)],
) -> SendPlan {
    let part = |(audience, part): (&Audience, &OpenedPart)| {
        let withdrawn_for = losses
            .iter()
            .find(|(lost, _)| lost == audience)
            .map(|(_, loss)| *loss)
            .or(part.withdrawn_for);
        let is_a_move = |id: &_| item.task.awaits_the_move(*id);
        match part.after.iter().any(is_a_move) {
            true => (
                *audience,
                part.emptied()
                    .withdrawn(withdrawn_for.or(Some(Loss::DependsOnLostWrite))),
            ),
            false => (*audience, part.withdrawn(withdrawn_for)),
        }
    };
    let parts = Vec::from_iter(draft.parts.iter().map(part));
    // A write that is shown as lost must not apply under another id, before or after.
    let is_final = planner.sync_state.rosters.store().format() >= StoreFormat::SIX
        && (parts.iter()).all(|(_, it)| it.withdrawn_for != Some(Loss::DeviceCopied));
    let unsealed = |(audience, part): &(Audience, OpenedPart)| UnsealedPart {
        other_copies: is_final.then(Default::default),
        ..summarised(planner, *audience, part)
    };
    SendPlan::Write {
        write_sequence: item.write_sequence.unwrap_or(0),
        withdrawn: true,
        parts: parts.iter().map(unsealed).collect(),
    }
}

pub(super) fn parts(planner: &Planner<'_>, draft: &Draft) -> Vec<UnsealedPart> {
    draft
        .parts
        .iter()
        .map(|(audience, part)| summarised(planner, *audience, part))
        .collect()
}

fn summarised(planner: &Planner<'_>, audience: Audience, part: &OpenedPart) -> UnsealedPart {
    let schema = planner.database.rows().schema();
    let body = PartBody::of_logged_changes((audience, part), schema, &planner.sync_state.rosters);
    let summary = schema.and_then(|schema| schema.summarise(audience, part));
    UnsealedPart {
        summary,
        ..plain_part((planner.database, planner.sync_state), audience, body)
    }
}
