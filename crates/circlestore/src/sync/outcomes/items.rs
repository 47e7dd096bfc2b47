//! Ending an item of the outbox. Every verdict and rejection passes through here.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, CircleId, DeviceId, Rejection, Rosters, WriteId};
use circlestore_rows::Loss;

use super::{expected_writes, in_doubt};
use crate::{
    ItemState, Result,
    storage::{Database, OwnWrites, Task, outbox},
    sync::{batch::Batch, state::SyncState},
};

/// Records the outcome of one of this device's items.
pub(in crate::sync) fn finish(
    batch: &mut Batch<'_>,
    id: WriteId,
    state: ItemState,
    error: Option<&'static str>,
) -> Result<()> {
    if state != ItemState::Rejected {
        expected_writes::count_through(batch, id)?;
    }

    prepare_to_finish(batch, id, state);
    batch
        .events
        .extend(outbox::finish_item(batch.database, id, state, error)?);

    Ok(())
}

/// Ends an item that this device has not had saved, and never will. It is `rejected` only if no
/// other copy of the device can have put it in the log, or can yet do so, and no device can give it back.
pub(in crate::sync) fn finish_unsent(
    batch: &mut Batch<'_>,
    id: WriteId,
    rejection: Rejection,
) -> Result<()> {
    let item = batch.database.outbox().item(id);
    let may_come_back = item.is_some_and(|it| {
        in_doubt::may_be_given_back(&batch.sync_state.rosters, it)
            || batch.sync_state.recovery.may_have_kept(it)
    });
    if !may_come_back
        && !item.is_some_and(|item| {
            in_doubt::is_in_doubt(
                batch.database,
                batch.sync_state,
                &batch.identity,
                item,
                rejection,
            )
        })
    {
        if rejection == Rejection::AccessLost {
            super::handing_over::hand_over(batch, id)?;
        }
        return finish(batch, id, ItemState::Rejected, Some(rejection.name()));
    }
    finish_in_doubt(batch, id)
}

/// Ends an item that this device will not send, and whose fate at another copy it cannot know.
pub(in crate::sync) fn finish_in_doubt(batch: &mut Batch<'_>, id: WriteId) -> Result<()> {
    prepare_to_finish(batch, id, ItemState::Rejected);
    batch
        .events
        .extend(outbox::finish_in_doubt(batch.database, id)?);
    Ok(())
}

fn prepare_to_finish(batch: &mut Batch<'_>, id: WriteId, state: ItemState) {
    count_own_write(batch, id);
    let lost = lost_circles_of(batch.database, batch.sync_state, batch.identity.id(), id);
    batch.unsaved.outlived.extend(lost);
    batch.unsaved.has_strays |= state != ItemState::Applied
        && batch
            .database
            .outbox()
            .item(id)
            .is_some_and(|item| item.task.may_hold_strays());
}

/// Withdraws the queued writes that build on any of these, whose failure readers would not find
/// under this device's id.
pub(in crate::sync) fn withdraw_dependents(
    batch: &mut Batch<'_>,
    failed: &BTreeSet<WriteId>,
) -> Result<()> {
    for dependent in batch
        .database
        .outbox()
        .dependents(|id| failed.contains(&id))
    {
        outbox::doom_write(batch.database, dependent, |part| {
            if part.after.iter().any(|id| failed.contains(id)) {
                // One that is in doubt stays so.
                part.withdrawn_for.get_or_insert(Loss::DependsOnLostWrite);
            }
        })?;
    }
    Ok(())
}

/// Counts an item that is about to leave the outbox, if it is a write that a relay has called
/// saved.
fn count_own_write(batch: &mut Batch<'_>, id: WriteId) {
    let outbox = batch.database.outbox();
    let item = outbox.item(id);
    let Some((position, audiences)) =
        item.and_then(|item| Some((item.saved?, item.task.written())))
    else {
        return;
    };
    for audience in audiences {
        if let Some((checkpoint_state, _)) = batch.checkpoint_state(audience) {
            // Writes leave the outbox in the log's order, so the latest position covers them
            // all. Keeping the highest would let one false position put off every later check.
            checkpoint_state.own = OwnWrites {
                count: checkpoint_state.own.count + 1,
                through: position,
            };
        }
    }
}

/// Whether a queued write is sure to leave something to scrub when it ends.
pub(in crate::sync) fn expects_leftovers(
    database: &Database,
    sync_state: &SyncState,
    device: DeviceId,
) -> bool {
    database.outbox().items().iter().any(|item| {
        matches!(&item.task, Task::Write(write) if write.is_doomed())
            || !lost_circles_of(database, sync_state, device, item.id).is_empty()
    })
}

/// The circles that an undecided write is for, and that this device is no longer in.
fn lost_circles_of(
    database: &Database,
    sync_state: &SyncState,
    device: DeviceId,
    id: WriteId,
) -> Vec<Audience> {
    let Some(Task::Write(write)) = database.outbox().item(id).map(|item| &item.task) else {
        return Vec::new();
    };
    let is_lost = |circle: &CircleId| {
        !sync_state.held.contains_key(circle)
            && sync_state
                .rosters
                .access(device, (*circle).into(), Rosters::NOW)
                .is_none()
    };
    write
        .audiences()
        .iter()
        .filter_map(|audience| audience.circle())
        .filter(is_lost)
        .map(Into::into)
        .collect()
}
