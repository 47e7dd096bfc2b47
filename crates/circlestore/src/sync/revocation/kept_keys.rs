//! The keys that a device keeps after it has lost their audiences, in case nobody else turns out to have them.
//!
//! Its rows go at once. Its keys go when a relay no longer lists them: only a relay sees whether a remaining member
//! has shown hers. That gives a relay no new power, since it could as well delete what those keys open.

use circlestore_protocol::{
    Audience,
    message::{CloseReason, Mark, ToDevice},
};

use crate::{
    Result,
    storage::{Durability, Sql, traces},
    sync::{
        audiences::{
            keys::{self, REVOKED_WITH_KEYS},
            rereading,
        },
        batch::Batch,
        replica::Replica,
    },
};

/// Follows the erasure of a revoked device's rows.
pub(super) fn follow_erasure(batch: &mut Batch<'_>) -> Result<()> {
    match keys::may_be_reinstated(batch) {
        true => batch.database.put(REVOKED_WITH_KEYS, &()),
        false => erase(batch),
    }
}

fn erase(batch: &mut Batch<'_>) -> Result<()> {
    batch.database.forget(REVOKED_WITH_KEYS)?;
    keys::drop_unused_keys(batch)?;
    keys::drop_keys(batch, Audience::Store)?;
    batch.unsaved.purged.insert(Audience::Store);
    traces::erase_seed(batch.database, batch.identity.keys())
}

/// Takes a message of the greeting in which a revoked device asks. Returns whether that was the answer.
pub(in crate::sync) fn hear_answer(replica: &mut Replica, message: &ToDevice) -> Result<bool> {
    match message {
        ToDevice::KeepKeys(kept) if kept.is_empty() => {
            replica.transact_with(Durability::Durable, erase)?
        }
        // A device that is still revoked would have been told about its keys first.
        ToDevice::Rosters { .. } | ToDevice::Snapshots(_) | ToDevice::SnapshotBytes(_) => {
            replica.transact_with(Durability::Durable, start_again)?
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
        _ => return Ok(false),
    }
    Ok(true)
}

/// The device has no rows, so a relay gains nothing by a lie. If the rosters still have it revoked, it ends again.
fn start_again(batch: &mut Batch<'_>) -> Result<()> {
    tracing::info!("the device has been reinstated, and loads the store again");
    batch.database.forget(REVOKED_WITH_KEYS)?;
    batch.database.progress_mut().revoked = false;
    // A revoked device is sent no wraps, and not all of its circles' changes.
    batch.database.progress_mut().roster = Mark::default();
    let (rosters, unsaved) = (&batch.sync_state.rosters, &mut batch.unsaved);
    (unsaved.users).extend(rosters.store().people());
    (unsaved.codes).extend(rosters.store().unused_invites().map(|(code, _)| code));
    (unsaved.members).extend(rosters.circles().map(|(circle, _)| circle));
    unsaved.has_settings = true;
    rereading::replay_store(batch)
}
