//! Which epochs a reset gives up.

use circlestore_protocol::{Audience, Epoch, Intent, Position, Rosters};

use super::planner::{Planner, SendPlan};
use crate::sync::send::key_upkeep::PROMPT_ASKS;

/// Giving up an epoch spoils every checkpoint made since it began, and what was trimmed has no
/// other copy. So a reset leaves alone the epochs that nobody is waiting for, and those that
/// this device could not replay around.
pub(super) fn plan_reset(
    planner: &Planner<'_>,
    audience: Audience,
    lacking: &[Epoch],
    must_spare: Position,
) -> SendPlan {
    let held = audience
        .circle()
        .and_then(|circle| planner.sync_state.held.get(&circle));
    let trimmed = held
        .map_or(
            planner.database.progress().checkpoint_state.trimmed,
            |held| held.checkpoint_state.trimmed,
        )
        .max(must_spare)
        .max(match audience {
            Audience::Store => planner.sync_state.rosters.store().latest_migration(),
            Audience::Circle(_) => Position::START,
        });
    let epochs = planner.sync_state.rosters.epochs(audience);
    let awaited = planner
        .sync_state
        .missing_keys()
        .find(|(of, _)| *of == audience)
        .map(|(_, epoch)| epoch);
    let is_member = |device| {
        planner
            .sync_state
            .rosters
            .access(device, audience, Rosters::NOW)
            .is_some()
    };
    let asked = epochs.and_then(|it| it.asks().iter().find(|(_, device)| is_member(*device)));
    // A device that keeps getting bad wraps has no ask in the roster while it pauses.
    let is_asked_in_vain = |epoch: &Epoch| {
        let asked = epochs.and_then(|it| it.get(*epoch)?.asked);
        asked.is_some_and(|(times, device)| {
            times >= PROMPT_ASKS && device != planner.identity.id() && is_member(device)
        })
    };
    let first = [
        awaited,
        lacking.iter().copied().filter(is_asked_in_vain).min(),
        asked.map(|(epoch, _)| *epoch),
        epochs.and_then(|it| it.newest()),
    ];
    // The store's first key seals the schema, and cannot be given up.
    let first = first
        .into_iter()
        .flatten()
        .min()
        .max((audience == Audience::Store).then_some(Epoch(1)));
    let is_untrimmed = |epoch| {
        epochs
            .and_then(|it| it.get(epoch))
            .is_some_and(|it| it.span.from > trimmed)
    };
    let void = lacking
        .iter()
        .copied()
        .filter(|epoch| Some(*epoch) >= first && is_untrimmed(*epoch))
        // The key may have arrived since the reset was queued.
        .filter(|epoch| planner.sync_state.keyring.get(audience, *epoch).is_none())
        .collect();
    SendPlan::Change(Intent::Open { audience, void })
}
