//! Rejecting an item, in a way that holds for every copy of its device.
//!
//! A backup may hold the same item, and be restored when the cause has passed. For some causes the rosters
//! show for good that they have held. For the others the device first logs a
//! [notice](WriteKind::RejectionNotice). It rejects the item when it hears that the notice is in the log,
//! and so does each copy, since a copy must hear of every entry under its id before it can add one.
//!
//! An item that would change nothing ends as applied, by a notice too.

use circlestore_protocol::{
    Audience, Denial, Identity, Intent, Rejection, Role, SchemaStanding, StoreFormat, Unready,
    WriteId, WriteKind, message::EntryReceipt,
};

use super::{
    plan::{Planner, plain_part},
    sealing::{Basis, sender_of},
};
use crate::{
    ItemState, Result,
    api::destruction,
    storage::{Database, Durability, Item, Lane, Sql, Task},
    sync::{Syncer, copies, receive::batch::ReceiveBatch, sync_state::SyncState},
};

/// How many items one transaction rejects.
const REJECTIONS_AT_ONCE: usize = 256;

/// Whether the rosters may one day no longer show why an item was rejected.
pub(in crate::sync) fn may_be_forgotten(item: &Item, rejection: Rejection) -> bool {
    // A snapshot keeps that a member has left and that a circle was closed, but not who was read-only.
    // And a roster keeps only a circle's latest name.
    match item.task {
        Task::Write(_) => matches!(
            rejection,
            Rejection::NotPermitted | Rejection::AmbiguousName | Rejection::WriteTooLarge
        ),
        Task::Migrate(_) | Task::Change(_) | Task::Code(_) => true,
    }
}

fn needs_notice(sync_state: &SyncState, item: &Item, rejection: Option<Rejection>) -> bool {
    // Whatever could make such an add change something again also supersedes it.
    let is_harmless =
        matches!(item.task, Task::Change(Intent::Add { role, .. }) if role != Role::ReadOnly);
    sync_state.rosters.store().format() >= StoreFormat::SIX
        && rejection.map_or(!is_harmless, |it| may_be_forgotten(item, it))
}

fn is_notice_due(syncer: &Syncer, id: WriteId, rejection: Option<Rejection>) -> Result<bool> {
    let (identity, sync_state) = (&*syncer.identity, &syncer.sync_state);
    syncer.device.lock().read(|database| {
        Ok(database.outbox().item(id).is_some_and(|item| {
            needs_notice(sync_state, item, rejection)
                && !rejection
                    .is_some_and(|it| copies::is_in_doubt(database, sync_state, identity, item, it))
        }))
    })
}

/// Sends the notice that must come before an item's rejection, or what that needs. Returns false if the
/// item is to end at once.
pub(super) fn send_notice(
    syncer: &mut Syncer,
    basis: Basis,
    id: WriteId,
    denial: Denial,
) -> Result<bool> {
    let rejection = rejection_for(denial);
    if gives_way_to_a_removal(syncer)? || !is_notice_due(syncer, id, rejection)? {
        return Ok(false);
    }
    let part = (syncer.device.lock()).read(|it| {
        Ok(plain_part(
            (it, &syncer.sync_state),
            Audience::Store,
            Vec::new(),
        ))
    })?;
    let (sender, mut context) = sender_of(syncer);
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
fn gives_way_to_a_removal(syncer: &Syncer) -> Result<bool> {
    let has_one = |it: &mut Database| Ok(it.outbox().pending(Lane::Urgent, 0).next().is_some());
    Ok(syncer.session.sender.pipeline.is_stalled() && syncer.device.lock().read(has_one)?)
}

/// Ends an item at once.
pub(super) fn reject(syncer: &mut Syncer, id: WriteId, denial: Denial) -> Result<()> {
    syncer.session.sender.note_rejected(id);
    let Some(rejection) = rejection_for(denial) else {
        return syncer.transact_with(Durability::Durable, |batch| finish_unchanged(batch, id));
    };
    // Without its notice a backup could still send it, so it is not shown as rejected.
    if gives_way_to_a_removal(syncer)? && is_notice_due(syncer, id, Some(rejection))? {
        return syncer.transact_with(Durability::Durable, |batch| batch.give_up(id));
    }
    // No log can give a rejection again: undone by a power cut, the item would be tried anew,
    // and might apply.
    syncer.transact_with(Durability::Durable, |batch| {
        // The writes behind a write may well end as it does.
        let item = batch.database.outbox().item(id);
        let is_write = item.is_some_and(|it| it.task.is_write());
        let (mut first, mut turns) = (Some((id, rejection)), 1..REJECTIONS_AT_ONCE);
        batch.reject_each(|batch| match first.take() {
            None if is_write && turns.next().is_some() => next_rejection(batch),
            first => first,
        })
    })
}

/// Ends an item that asks for what is so already. No relay would log its change.
fn finish_unchanged(batch: &mut ReceiveBatch<'_>, id: WriteId) -> Result<()> {
    destruction::note_suspended(batch.database.connection(), id, &[])?;
    batch.finish_item(id, ItemState::Applied, None)
}

/// The next write, if it is to be rejected and that needs no notice. One that cannot be read is left for its own turn.
fn next_rejection(batch: &ReceiveBatch<'_>) -> Option<(WriteId, Rejection)> {
    let planner = Planner {
        identity: &batch.identity,
        database: batch.database,
        sync_state: batch.sync_state,
        situation: (batch.session.sender.pipeline).situation(SchemaStanding::Anchored),
    };
    let (item, rejection) = planner.next_rejected_write().ok()??;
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

/// Whether a receipt is for a notice that the device is not to heed until its block comes. The rosters before it may
/// show that a copy has taken the item along to another id.
pub(in crate::sync) fn is_early_notice(batch: &ReceiveBatch<'_>, receipt: &EntryReceipt) -> bool {
    batch.session.sender.receipts().has_ended_listing()
        && receipt.position > batch.database.progress().roster.position.next()
        && items_named_by(batch.database, &batch.identity, receipt.stamp.id).is_some()
}

/// Ends the items that the entry with this id is the notice for, if it is one.
pub(in crate::sync) fn heed_notice(batch: &mut ReceiveBatch<'_>, notice: WriteId) -> Result<()> {
    let Some((ids, rejection)) = items_named_by(batch.database, &batch.identity, notice) else {
        return Ok(());
    };
    batch.session.sender.note_rejected(ids[0]);
    let Some(rejection) = rejection else {
        return finish_unchanged(batch, ids[0]);
    };
    let mut ids = ids.into_iter();
    batch.reject_each(|_| ids.next().map(|id| (id, rejection)))
}

/// A notice for a write also stands for the later ones that have the same cause: they write to all its
/// circles, and were made with the same knowledge of the rosters.
fn items_named_by(
    database: &Database,
    identity: &Identity,
    notice: WriteId,
) -> Option<(Vec<WriteId>, Option<Rejection>)> {
    let outbox = database.outbox();
    if outbox.items().is_empty() || outbox.item(notice).is_some() {
        return None;
    }
    let named = |it| Some((outbox.index_of(identity.item_of_notice(notice, it))?, it));
    let (index, rejection) = Rejection::all().map(Some).chain([None]).find_map(named)?;
    let first = Some(&outbox.items()[index]).filter(|it| it.saved.is_none())?;
    let mut circles = first.task.written();
    circles.retain(|it| *it != Audience::Store);
    let has_same_cause = |item: &&Item| {
        let written = item.task.written();
        !circles.is_empty()
            && !matches!(
                rejection,
                Some(Rejection::AmbiguousName | Rejection::WriteTooLarge)
            )
            && item.saved.is_none()
            && item.rights_needed_after() == first.rights_needed_after()
            && circles.iter().all(|it| written.contains(it))
    };
    let later = outbox.items().range(index + 1..).filter(has_same_cause);
    let ids = [first].into_iter().chain(later).map(|it| it.id);
    Some((ids.collect(), rejection))
}
