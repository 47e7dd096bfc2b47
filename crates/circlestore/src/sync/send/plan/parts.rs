//! A write's parts, ready to be sealed.

use circlestore_protocol::{Audience, Chain, Head, Position, StoreFormat, UnsealedPart};
use circlestore_rows::{Draft, Loss, OpenedPart};

use super::{Planner, SendPlan, writes::Guards};
use crate::{
    Result,
    storage::{Database, Item, outbox},
    sync::{body::PartBody, send::reading_ahead::CircleAhead, sync_state::SyncState},
};

/// A part with no guard and no summary.
pub(in crate::sync::send) fn plain_part(
    (database, sync_state): (&Database, &SyncState),
    audience: Audience,
    body: Vec<u8>,
) -> UnsealedPart {
    let seen = chain(database, sync_state, audience).map_or(Head::default(), Chain::head);
    UnsealedPart {
        seen,
        ..UnsealedPart::new(audience, body)
    }
}

fn chain<'a>(
    database: &'a Database,
    sync_state: &'a SyncState,
    audience: Audience,
) -> Option<&'a Chain> {
    match audience {
        Audience::Store => Some(&database.progress().chain),
        Audience::Circle(circle) => sync_state.held.get(&circle).map(|held| &held.chain),
    }
}

impl Planner<'_> {
    /// The device's own cursor is only a relay's word, and a guard that far ahead might never fail.
    pub(super) fn last_folded(&self, audience: Audience) -> Position {
        let last =
            chain(self.database, self.sync_state, audience).map_or(Position::START, Chain::last);
        last.min(self.database.progress().data.position)
    }

    pub(super) fn ahead_in(&self, audience: Audience) -> Option<&CircleAhead> {
        self.situation.ahead.of(self.database, audience.circle()?)
    }

    pub(super) fn guarded(&self, item: &Item, draft: &Draft, mut guards: Guards) -> SendPlan {
        let rules = self.database.rows().guard_rules();
        rules.guard_against_migrations(draft, &mut guards, |it| self.last_folded(it));
        let mut parts = self.parts(draft);
        for part in &mut parts {
            part.guard = guards.remove(&part.audience);
            // Readers take a guard only from an author who has seen the write that it starts after.
            if let Some((ahead, guard)) = self.ahead_in(part.audience).zip(part.guard.as_ref())
                && guard.after == ahead.chain.last()
            {
                part.seen = ahead.chain.head();
            }
        }
        SendPlan::as_it_is(item, parts)
    }

    pub(super) fn withdrawn(&self, item: &Item, losses: &[(Audience, Loss)]) -> Result<SendPlan> {
        Ok(self.withdrawn_as(item, &outbox::draft_of(self.database, item)?, losses))
    }

    /// The same with another draft than the item's own.
    pub(super) fn withdrawn_as(
        &self,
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
        let is_final = self.sync_state.rosters.store().format() >= StoreFormat::SIX
            && (parts.iter()).all(|(_, it)| it.withdrawn_for != Some(Loss::DeviceCopied));
        let unsealed = |(audience, part): &(Audience, OpenedPart)| UnsealedPart {
            other_copies: is_final.then(Default::default),
            ..self.summarised(*audience, part)
        };
        SendPlan::Write {
            write_sequence: item.write_sequence.unwrap_or(0),
            withdrawn: true,
            parts: parts.iter().map(unsealed).collect(),
        }
    }

    pub(super) fn parts(&self, draft: &Draft) -> Vec<UnsealedPart> {
        draft
            .parts
            .iter()
            .map(|(audience, part)| self.summarised(*audience, part))
            .collect()
    }

    pub(super) fn summarised(&self, audience: Audience, part: &OpenedPart) -> UnsealedPart {
        let schema = self.database.rows().schema();
        let body = PartBody::of_logged_changes((audience, part), schema, &self.sync_state.rosters);
        let summary = schema.and_then(|schema| schema.summarise(audience, part));
        UnsealedPart {
            summary,
            ..plain_part((self.database, self.sync_state), audience, body)
        }
    }
}
