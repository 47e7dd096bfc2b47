//! An audience that waits for a key.

use circlestore_protocol::{Audience, Epoch};

use super::circles;
use crate::{
    Result,
    sync::{batch::Batch, scope::Scope, session::phase::EndReason, signal::Signal},
};

/// Starts again with an audience that is waiting for a key, since a later checkpoint may do
/// without that one.
pub(in crate::sync) fn look_past_missing_key(
    batch: &mut Batch<'_>,
    audience: Audience,
) -> Result<()> {
    let Some(circle) = audience.circle() else {
        greet_again_if_keyless(batch);
        return Ok(());
    };
    let load = batch.sync_state.load_of(circle);
    if load.is_some_and(|load| load.missing.is_some()) {
        circles::reload(batch, circle, None)
    } else {
        Ok(())
    }
}

/// The store's offer comes only with a greeting. Any member can cause this, so a waiting change
/// gets time to go out.
fn greet_again_if_keyless(batch: &mut Batch<'_>) {
    if batch.database.progress().missing.is_none() {
        return;
    }
    if batch
        .database
        .outbox()
        .items()
        .iter()
        .any(|item| item.task.is_roster_change())
    {
        batch.signals.push(Signal::NoRoute(Audience::Store));
    } else {
        batch.session.end(EndReason::NewOfferNeeded);
    }
}

pub(in crate::sync) fn await_key(batch: &mut Batch<'_>, audience: Audience, epoch: Epoch) {
    batch.sync_state.retry_states.remove(&audience);
    batch.signals.push(Signal::KeysChanged(Scope::All));
    match audience {
        Audience::Store => batch.database.progress_mut().missing = Some(epoch),
        Audience::Circle(circle) => {
            circles::edit_load(batch, circle, |load| load.missing = Some(epoch))
        }
    }
}
