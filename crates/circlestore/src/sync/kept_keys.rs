//! The keys that a device keeps after it has lost their audiences, in case nobody else turns out to have them.
//!
//! Its rows go at once. Its keys go when a relay no longer lists them: only a relay sees whether a remaining member
//! has shown hers. That gives a relay no new power, since it could as well delete what those keys open.

use circlestore_protocol::{
    Audience, CircleId, Position,
    message::{CloseReason, Mark, ToDevice},
};

use super::{
    Syncer,
    receive::{batch::ReceiveBatch, circles, writes},
};
use crate::{
    Result,
    storage::{Database, Durability, Sql, traces},
};

/// The record that is there while a revoked device has its seed and keys.
const REVOKED_WITH_KEYS: &str = "revoked with keys";

/// Whether the device has been revoked, and must ask a relay what has become of that.
pub(super) fn awaits_an_answer(database: &Database) -> Result<bool> {
    Ok(database.get::<()>(REVOKED_WITH_KEYS)?.is_some())
}

/// Whether a circle that the device no longer holds may yet need its keys.
pub(super) fn are_needed(batch: &ReceiveBatch<'_>, circle: CircleId) -> Result<bool> {
    if batch.database.progress().revoked {
        return awaits_an_answer(batch.database);
    }
    let (me, rosters) = (batch.identity.id(), &batch.sync_state.rosters);
    if may_be_reinstated(batch) {
        return Ok(true);
    }
    let (Some(roster), Some(user)) = (rosters.circle(circle), batch.sync_state.user_of(me)) else {
        return Ok(false);
    };
    // A circle that has gone on without a reinstated user does not show that until its next change.
    let removal = (roster.periods(user).last()).map(|it| it.until.unwrap_or(it.from));
    let is_released = removal.is_some_and(|at| batch.session.has_released(circle.into(), at));
    Ok(!is_released && roster.awaits_keys_without(rosters.store(), user, Position::START))
}

fn may_be_reinstated(batch: &ReceiveBatch<'_>) -> bool {
    let store = batch.sync_state.rosters.store();
    (store.provisionally_revoked_at(batch.identity.id()))
        .is_some_and(|at| !batch.session.has_released(Audience::Store, at))
}

/// Follows the erasure of a revoked device's rows.
pub(super) fn follow_erasure(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    match may_be_reinstated(batch) {
        true => batch.database.put(REVOKED_WITH_KEYS, &()),
        false => erase(batch),
    }
}

fn erase(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    batch.database.forget(REVOKED_WITH_KEYS)?;
    circles::drop_unused_keys(batch)?;
    circles::drop_keys(batch, Audience::Store)?;
    batch.unsaved.purged.insert(Audience::Store);
    traces::erase_seed(batch.database, batch.identity.keys())
}

/// Takes a message of the greeting in which a revoked device asks.
pub(super) fn hear_answer(syncer: &mut Syncer, message: ToDevice) -> Result<Option<ToDevice>> {
    match message {
        ToDevice::KeepKeys(kept) if kept.is_empty() => {
            syncer.transact_with(Durability::Durable, erase)?
        }
        // A device that is still revoked would have been told about its keys first.
        ToDevice::Rosters { .. } | ToDevice::Snapshots(_) | ToDevice::SnapshotBytes(_) => {
            syncer.transact_with(Durability::Durable, start_again)?
        }
        // A relay that has lost part of its log cannot tell yet.
        ToDevice::KeepKeys(_)
        | ToDevice::Parted
        | ToDevice::Bye(
            CloseReason::Revoked
            | CloseReason::RolledBack
            | CloseReason::UnknownDevice
            | CloseReason::UnknownStore,
        ) => {}
        ToDevice::Bye(_) => return Ok(Some(message)),
        _ => return Ok(None),
    }
    syncer.awaits_an_answer = false;
    Ok(None)
}

/// The device has no rows, so a relay gains nothing by a lie. If the rosters still have it revoked, it ends again.
fn start_again(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    tracing::info!("the device has been reinstated, and loads the store again");
    batch.database.forget(REVOKED_WITH_KEYS)?;
    batch.database.progress_mut().revoked = false;
    // A revoked device is sent no wraps, and not all of its circles' changes.
    batch.database.progress_mut().roster = Mark::default();
    let (rosters, unsaved) = (&batch.sync_state.rosters, &mut batch.unsaved);
    (unsaved.users).extend(rosters.store().users().map(|(user, _)| user));
    (unsaved.codes).extend(rosters.store().unused_invites().map(|(code, _)| code));
    (unsaved.members).extend(rosters.circles().map(|(circle, _)| circle));
    unsaved.has_settings = true;
    writes::replay_store(batch)
}
