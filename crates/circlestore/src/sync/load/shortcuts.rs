//! Circles in view catch up from their own checkpoints, within the store's load.
//!
//! When the store is loaded, each circle in view has a gap to close. A **shortcut** is a load plan that takes the circle
//! across most of its gap, so that only the writes after it are fetched and folded. One request asks for all the
//! circles' shortcuts, beside the store's first chunks.
//!
//! A shortcut is never needed. If it fails in any way, the circle stays in view and its whole gap is replayed.
//!
//! Shortcuts are settled before a staging copy is begun, and dropping one gives the copy up. A power cut can
//! therefore not leave a copy that has gone another way than the downloads in the original.

use circlestore_protocol::{
    Audience, CircleGap, CircleId, Offer, Position, limits, message::ToRelay,
};

use super::offer;
use crate::{
    Result,
    storage::{Database, missing_authors},
    sync::{batch::Batch, inbound::messages::Verified, replica::Replica, state::SyncState},
};

/// How far a session is with asking for shortcuts.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(in crate::sync) enum Survey {
    #[default]
    Unasked,
    Asked,
    Over,
}

/// Asks for shortcuts, once the session has a load of the store.
pub(in crate::sync) fn survey(replica: &mut Replica, survey: &mut Survey) -> Result<()> {
    let (session, sync_state) = (&mut replica.session, &replica.sync_state);
    let is_due = *survey == Survey::Unasked;
    let Some(store) = (sync_state.transfers.get(&Audience::Store)).filter(|_| is_due) else {
        return Ok(());
    };
    let gaps = replica.device.lock().read(|database| {
        let mut gaps = Vec::new();
        for (&circle, held) in sync_state.held.iter().filter(|_| replica.rules.load) {
            let length = held.chain.head().length;
            let after = start_of_open_gap(database, sync_state, circle)?;
            gaps.extend(after.map(|after| CircleGap {
                circle,
                after,
                length,
            }));
        }
        // Those with the most writes so far are the likeliest to have had many since.
        gaps.sort_by_key(|it| std::cmp::Reverse(it.length));
        gaps.truncate(limits::SURVEYED_GAPS);
        Ok(gaps)
    })?;
    if gaps.is_empty() {
        *survey = Survey::Over;
    } else {
        let through = store.through.position;
        session.outgoing.push(ToRelay::SurveyGaps { gaps, through });
        *survey = Survey::Asked;
    }
    Ok(())
}

/// Where a circle's gap starts, if the circle may still take a shortcut.
fn start_of_open_gap(
    database: &Database,
    sync_state: &SyncState,
    circle: CircleId,
) -> Result<Option<Position>> {
    let audience = circle.into();
    let is_open = sync_state.staged.is_none()
        && sync_state.rereading.is_none()
        && !sync_state.is_replaying
        && !sync_state.transfers.contains_key(&audience)
        && !sync_state.retry_states.contains_key(&audience);
    let store = sync_state.transfers.get(&Audience::Store);
    match store.and_then(|it| it.gaps.start_if_untouched(circle)) {
        Some(start) if is_open && !needs_each_write(database, circle)? => Ok(Some(start)),
        Some(_) | None => Ok(None),
    }
}

/// Whether the device would lose something by passing over a circle's writes: a verdict on one of its own, a change
/// that a feed's consumer is owed, or the return of a write that a relay had lost.
fn needs_each_write(database: &Database, circle: CircleId) -> Result<bool> {
    let mut items = database.outbox().items().iter();
    Ok(database.rows().has_feed_consumers()
        || items.any(|it| it.task.written().contains(&circle.into()))
        || !database.awaited().awaited_in(circle)?.is_empty()
        || missing_authors::are_in_view(database, circle.into())?)
}

/// Takes in one answer to the survey. `None` is the last.
pub(in crate::sync) fn read(
    batch: &mut Batch<'_>,
    survey: &mut Survey,
    offer: Option<&Offer>,
    entries: &[Verified],
) -> Result<()> {
    if *survey != Survey::Asked {
        return Ok(());
    }
    let Some((circle, offer)) = offer.and_then(|it| Some((it.audience.circle()?, it))) else {
        *survey = Survey::Over;
        return Ok(());
    };
    if let Some(start) = start_of_open_gap(batch.database, batch.sync_state, circle)?
        && let Some(shortcut) = offer::check_shortcut(batch, offer, entries, start)?
        && let Some(store) = batch.sync_state.transfers.get_mut(&Audience::Store)
        && store.gaps.skip_to(circle, shortcut.through.position)
    {
        batch.sync_state.transfers.insert(offer.audience, shortcut);
        (batch.unsaved.transfers).extend([Audience::Store, offer.audience]);
    }
    Ok(())
}
