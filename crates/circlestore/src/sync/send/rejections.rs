//! Making a rejection hold for every copy of a device.
//!
//! A backup may hold the same item, and be restored when the cause has passed. For some causes the rosters
//! show for good that they have held. For the others the device first logs a
//! [notice](WriteKind::RejectionNotice). It rejects the item when it hears that the notice is in the log,
//! and so does each copy, since a copy must hear of every entry under its id before it can add one.

use circlestore_protocol::{
    Audience, Denial, Identity, Rejection, StoreFormat, Unready, WriteId, WriteKind,
};

use super::{outbound, plan::SendPlanner, sender::Basis};
use crate::{
    Result,
    storage::{Database, Item, Task},
    sync::{Syncer, copies, receive::batch::ReceiveBatch, sync_state::SyncState},
};

/// Whether the rosters may one day no longer show why an item was rejected.
pub(in crate::sync) fn may_be_forgotten(item: &Item, rejection: Rejection) -> bool {
    // A snapshot keeps that a member has left and that a circle was closed, but not who was read-only.
    // And a roster keeps only a circle's latest name.
    match item.task {
        Task::Write(_) => matches!(
            rejection,
            Rejection::NotPermitted | Rejection::AmbiguousName
        ),
        Task::Migrate(_) | Task::Change(_) | Task::Code(_) => true,
    }
}

pub(super) fn needs_notice(sync_state: &SyncState, item: &Item, rejection: Rejection) -> bool {
    sync_state.rosters.store().format() >= StoreFormat::SIX && may_be_forgotten(item, rejection)
}

/// Sends the notice that must come before an item's rejection, or what that needs. Returns false if the
/// item can be rejected at once.
pub(super) fn send_notice(
    syncer: &mut Syncer,
    basis: Basis,
    id: WriteId,
    denial: Denial,
) -> Result<bool> {
    let (identity, sync_state) = (&*syncer.identity, &syncer.sync_state);
    let pipeline = &syncer.session.sender.pipeline;
    // What waits behind the item may be the removal that ends a stall.
    let can_be_logged = !pipeline.is_stalled_without_guards() && !pipeline.is_refused_in_vain();
    let Some(rejection) = rejection_for(denial).filter(|_| can_be_logged) else {
        return Ok(false);
    };
    let part = syncer.device.lock().read(|database| {
        let is_needed = database.outbox().item(id).is_some_and(|item| {
            needs_notice(sync_state, item, rejection)
                && !copies::is_in_doubt(database, sync_state, identity, item, rejection)
        });
        let planner = SendPlanner {
            identity,
            database,
            sync_state,
        };
        Ok(is_needed.then(|| planner.plain(Audience::Store, Vec::new())))
    })?;
    let Some(part) = part else {
        return Ok(false);
    };
    let (sender, mut context) = outbound::sender_of(syncer);
    let notice = context.identity.notice_id(id, rejection);
    let stamp = sender.pipeline.next_stamp(basis.last, notice);
    match (context.composer()).write_as(stamp, WriteKind::RejectionNotice, &[part]) {
        Ok(submission) => sender.submit(&mut context, basis, submission),
        Err(Unready::NeedsEpoch(audience)) => sender.open_epoch(&mut context, basis, audience),
        Err(Unready::Denied(_)) => return Ok(false),
    }
    Ok(true)
}

/// What the app is told of a denial. It is nothing if what the item asks for is so already.
pub(super) fn rejection_for(denial: Denial) -> Option<Rejection> {
    match denial {
        Denial::Unchanged => None,
        Denial::Rejected(rejection) => Some(rejection),
        _ => Some(Rejection::NotPermitted),
    }
}

/// Rejects the items that the entry with this id is the notice for, if it is one.
pub(in crate::sync) fn heed_notice(batch: &mut ReceiveBatch<'_>, notice: WriteId) -> Result<()> {
    let Some((ids, rejection)) = items_named_by(batch.database, &batch.identity, notice) else {
        return Ok(());
    };
    batch.session.sender.note_rejected(ids[0]);
    let mut ids = ids.into_iter();
    batch.reject_each(|_| ids.next().map(|id| (id, rejection)))
}

/// A notice for a write also stands for the later ones that have the same cause: they write to all its
/// circles, and were made with the same knowledge of the rosters.
fn items_named_by(
    database: &Database,
    identity: &Identity,
    notice: WriteId,
) -> Option<(Vec<WriteId>, Rejection)> {
    let outbox = database.outbox();
    if outbox.items().is_empty() || outbox.item(notice).is_some() {
        return None;
    }
    let named = |it| Some((outbox.index_of(identity.item_of_notice(notice, it))?, it));
    let (index, rejection) = Rejection::all().find_map(named)?;
    let first = Some(&outbox.items()[index]).filter(|it| it.saved.is_none())?;
    let mut circles = first.task.written();
    circles.retain(|it| *it != Audience::Store);
    let has_same_cause = |item: &&Item| {
        let written = item.task.written();
        !circles.is_empty()
            && rejection != Rejection::AmbiguousName
            && item.saved.is_none()
            && item.rights_needed_after() == first.rights_needed_after()
            && circles.iter().all(|it| written.contains(it))
    };
    let later = outbox.items().range(index + 1..).filter(has_same_cause);
    let ids = [first].into_iter().chain(later).map(|it| it.id);
    Some((ids.collect(), rejection))
}
