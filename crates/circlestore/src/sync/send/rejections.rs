//! Rejecting an item, in a way that holds for every copy of its device.
//!
//! A backup may hold the same item, and be restored when the cause has passed. For some causes the rosters
//! show for good that they have held. For the others the device first logs a
//! [notice](WriteKind::RejectionNotice). It rejects the item when it hears that the notice is in the log,
//! and so does each copy, since a copy must hear of every entry under its id before it can add one.
//!
//! An item that would change nothing ends as applied, by a notice too.

use circlestore_protocol::{
    Audience, Denial, Intent, Rejection, Role, SchemaStanding, StoreFormat, Unready, WriteId,
    WriteKind,
};

use super::{
    context::{Basis, SendContext},
    plan::{self, parts},
    sender::Sender,
};
use crate::{
    Result,
    storage::{Database, Durability, Item, Lane, Task},
    sync::{
        audiences::rejecting, batch::Batch, outcomes::in_doubt, replica::Replica, state::SyncState,
    },
};

/// How many items one transaction rejects.
const REJECTIONS_AT_ONCE: usize = 256;

fn needs_notice(sync_state: &SyncState, item: &Item, rejection: Option<Rejection>) -> bool {
    // Whatever could make such an add change something again also supersedes it.
    let is_harmless =
        matches!(item.task, Task::Change(Intent::Add { role, .. }) if role != Role::ReadOnly);
    sync_state.rosters.store().format() >= StoreFormat::SIX
        && rejection.map_or(!is_harmless, |it| in_doubt::may_be_forgotten(item, it))
}

fn is_notice_due(replica: &Replica, id: WriteId, rejection: Option<Rejection>) -> Result<bool> {
    let (identity, sync_state) = (&*replica.identity, &replica.sync_state);
    replica.device.lock().read(|database| {
        Ok(database.outbox().item(id).is_some_and(|item| {
            needs_notice(sync_state, item, rejection)
                && !rejection.is_some_and(|it| {
                    in_doubt::is_in_doubt(database, sync_state, identity, item, it)
                })
        }))
    })
}

/// Sends the notice that must come before an item's rejection, or what that needs. Returns false if the
/// item is to end at once.
pub(super) fn send_notice(
    sender: &mut Sender,
    replica: &mut Replica,
    basis: Basis,
    id: WriteId,
    denial: Denial,
) -> Result<bool> {
    let rejection = rejection_for(denial);
    if gives_way_to_a_removal(sender, replica)? || !is_notice_due(replica, id, rejection)? {
        return Ok(false);
    }
    let part = (replica.device.lock()).read(|it| {
        Ok(parts::plain_part(
            (it, &replica.sync_state),
            Audience::Store,
            Vec::new(),
        ))
    })?;
    let mut context = SendContext::of(replica);
    let notice = context.identity.notice_id(id, rejection);
    let stamp = sender.pipeline.next_stamp(basis.last, notice);
    match (context.composer()).write_as(stamp, WriteKind::RejectionNotice, &[part]) {
        Ok(submission) => sender.submit(&mut context, basis, submission),
        Err(Unready::NeedsEpoch(audience)) => sender.open_epoch(&mut context, basis, audience),
        Err(Unready::Denied(_)) => return Ok(false),
    }
    Ok(true)
}

/// No removal may wait for a notice that cannot be logged.
fn gives_way_to_a_removal(sender: &Sender, replica: &Replica) -> Result<bool> {
    let has_one = |it: &mut Database| Ok(it.outbox().pending(Lane::Urgent, 0).next().is_some());
    Ok(sender.pipeline.is_stalled() && replica.device.lock().read(has_one)?)
}

/// Ends an item at once.
pub(super) fn reject(
    sender: &mut Sender,
    replica: &mut Replica,
    id: WriteId,
    denial: Denial,
) -> Result<()> {
    sender.note_rejected(id);
    let Some(rejection) = rejection_for(denial) else {
        return replica.transact_with(Durability::Durable, |batch| {
            rejecting::finish_unchanged(batch, id)
        });
    };
    // Without its notice a backup could still send it, so it is not shown as rejected.
    if gives_way_to_a_removal(sender, replica)? && is_notice_due(replica, id, Some(rejection))? {
        return replica.transact_with(Durability::Durable, |batch| rejecting::give_up(batch, id));
    }
    // No log can give a rejection again: undone by a power cut, the item would be tried anew,
    // and might apply.
    replica.transact_with(Durability::Durable, |batch| {
        // The writes behind a write may well end as it does.
        let item = batch.database.outbox().item(id);
        let is_write = item.is_some_and(|it| it.task.is_write());
        let (mut first, mut turns) = (Some((id, rejection)), 1..REJECTIONS_AT_ONCE);
        rejecting::reject_each(batch, |batch| match first.take() {
            None if is_write && turns.next().is_some() => next_rejection(sender, batch),
            first => first,
        })
    })
}

/// The next write, if it is to be rejected and that needs no notice. One that cannot be read is left for its own turn.
fn next_rejection(sender: &Sender, batch: &Batch<'_>) -> Option<(WriteId, Rejection)> {
    let planner = plan::planner(
        &batch.identity,
        batch.database,
        batch.sync_state,
        sender.pipeline.situation(SchemaStanding::Anchored),
    );
    let (item, rejection) = plan::next_rejected_write(&planner).ok()??;
    (!needs_notice(batch.sync_state, item, Some(rejection))).then_some((item.id, rejection))
}

/// What the app is told of a denial. It is nothing if what the item asks for is so already.
fn rejection_for(denial: Denial) -> Option<Rejection> {
    match denial {
        Denial::Unchanged => None,
        Denial::Rejected(rejection) => Some(rejection),
        _ => Some(Rejection::NotPermitted),
    }
}
