//! Giving up a route to an audience for another, and what to wait for when none is left.

use circlestore_protocol::{Audience, CircleId, Epoch, Position};

use crate::{
    Error, Event, Result,
    sync::{
        audiences::{circles, missing_keys, transfers},
        batch::Batch,
        session::phase::EndReason,
        signal::Signal,
    },
};

/// Looks for another route, without these manifests. If a publisher is at fault, it asks for a
/// new full checkpoint.
pub(super) fn give_up_transfer(
    batch: &mut Batch<'_>,
    audience: Audience,
    manifests: &[Position],
    by_publisher: bool,
) -> Result<()> {
    batch
        .events
        .push(Event::Trouble(Error::BadCheckpoint(audience).into()));
    if by_publisher {
        batch
            .sync_state
            .retry_states
            .entry(audience)
            .or_default()
            .ask_for_a_full_checkpoint();
    }
    refuse_manifests(batch, audience, manifests, by_publisher)
}

pub(super) fn seek_another_route(
    batch: &mut Batch<'_>,
    audience: Audience,
    manifests: &[Position],
) -> Result<()> {
    refuse_manifests(batch, audience, manifests, false)
}

fn refuse_manifests(
    batch: &mut Batch<'_>,
    audience: Audience,
    manifests: &[Position],
    are_false: bool,
) -> Result<()> {
    batch
        .sync_state
        .retry_states
        .entry(audience)
        .or_default()
        .refuse(manifests, are_false);
    match audience {
        Audience::Circle(circle) => match batch.sync_state.shortcut_of(audience) {
            Some(_) => fall_back(batch, circle),
            None => circles::reload(batch, circle, None),
        },
        Audience::Store => {
            batch.session.end(EndReason::NewOfferNeeded);
            transfers::drop_transfer(batch, audience)
        }
    }
}

/// Passes over a manifest that is sealed with a missing key.
pub(super) fn seek_route_without_key(
    batch: &mut Batch<'_>,
    audience: Audience,
    manifest: Position,
    epoch: Epoch,
) -> Result<()> {
    let retry_state = batch.sync_state.retry_states.entry(audience).or_default();
    if !retry_state.try_without_key(epoch) {
        missing_keys::await_key(batch, audience, epoch);
        return Ok(());
    }

    seek_another_route(batch, audience, &[manifest])
}

/// The relay has a route, but not for a session that has been sent less than `position`.
pub(super) fn ask_again_at(batch: &mut Batch<'_>, audience: Audience, position: Position) {
    batch
        .sync_state
        .retry_states
        .entry(audience)
        .or_default()
        .note_route();
    match audience {
        // The store's offer comes only with a greeting.
        Audience::Store => batch.signals.push(Signal::NoRoute(audience)),
        Audience::Circle(_) => batch.signals.push(Signal::RouteOpensAt(audience, position)),
    }
}

pub(super) fn wait_for_a_route(batch: &mut Batch<'_>, audience: Audience) {
    let needs_key = batch
        .sync_state
        .retry_states
        .get(&audience)
        .and_then(|retry_state| retry_state.needed_key());
    match needs_key.filter(|epoch| !batch.sync_state.can_decide(audience, *epoch)) {
        Some(epoch) => missing_keys::await_key(batch, audience, epoch),
        None => {
            batch
                .sync_state
                .retry_states
                .entry(audience)
                .or_default()
                .rest();
            batch.signals.push(Signal::NoRoute(audience));
        }
    }
}

/// Has a circle whose shortcut has failed replay its gap.
fn fall_back(batch: &mut Batch<'_>, circle: CircleId) -> Result<()> {
    tracing::info!(%circle, "a circle's checkpoints have failed, so its writes are replayed");
    transfers::abandon_staging(batch)?;
    transfers::take_transfer(batch, circle.into())?;
    transfers::reopen_gap(batch, circle)
}

/// The rows were not what the digest said. Delta checkpoints are given up before the full
/// checkpoint that they were laid on, and only a full checkpoint alone is known to be false:
/// with several, or on top of this device's own rows, any could be.
pub(super) fn blame_load_plan(batch: &mut Batch<'_>, audience: Audience) -> Result<()> {
    let transfer = batch.sync_state.transfer_of(audience)?;
    let manifests = transfer.manifests();
    match (transfer.starts_with_full_checkpoint, &manifests[..]) {
        (true, [_]) => give_up_transfer(batch, audience, &manifests, true),
        (true, [_, deltas @ ..]) | (_, deltas) => give_up_transfer(batch, audience, deltas, true),
    }
}
