//! Rejecting items of the outbox, with all that rests on them. `send/rejections.rs` says when that takes a notice.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, CircleId, Identity, Intent, Rejection, WriteId, message::EntryReceipt,
};

use super::circles;
use crate::{
    ItemState, Result,
    api::destruction,
    storage::{Database, Item, Sql, Task},
    sync::{batch::Batch, outcomes::items, signal::Signal},
};

/// Ends an item that this device can never send.
pub(in crate::sync) fn reject(
    batch: &mut Batch<'_>,
    id: WriteId,
    rejection: Rejection,
) -> Result<()> {
    reject_each(batch, |batch| {
        let is_queued = batch.database.outbox().item(id).is_some();
        is_queued.then_some((id, rejection))
    })
}

/// Rejects items for as long as `next` names one. No reader will hear of them, so their dependents
/// are withdrawn here, in one pass over the outbox.
pub(in crate::sync) fn reject_each(
    batch: &mut Batch<'_>,
    mut next: impl FnMut(&Batch<'_>) -> Option<(WriteId, Rejection)>,
) -> Result<()> {
    let mut rejected = BTreeSet::new();
    while let Some((id, rejection)) = next(batch) {
        undo_creation(batch, id)?;
        items::finish_unsent(batch, id, rejection)?;
        rejected.insert(id);
    }
    items::withdraw_dependents(batch, &rejected)
}

/// As [`reject`], for an item that another copy of the device could still send.
pub(in crate::sync) fn give_up(batch: &mut Batch<'_>, id: WriteId) -> Result<()> {
    undo_creation(batch, id)?;
    items::finish_in_doubt(batch, id)?;
    items::withdraw_dependents(batch, &[id].into())
}

/// A circle is in view from the moment that the app creates it.
fn undo_creation(batch: &mut Batch<'_>, id: WriteId) -> Result<()> {
    let item = batch.database.outbox().item(id);
    if item.is_some_and(|item| matches!(item.task, Task::Change(Intent::Create { .. }))) {
        let history = &batch.database.progress().identity;
        let creator = history.first_id(batch.identity.id());
        circles::purge(batch, CircleId::created_by(creator, id))?;
    }
    Ok(())
}

/// Ends an item that asks for what is so already. No relay would log its change.
pub(in crate::sync) fn finish_unchanged(batch: &mut Batch<'_>, id: WriteId) -> Result<()> {
    destruction::note_suspended(batch.database.connection(), id, &[])?;
    items::finish(batch, id, ItemState::Applied, None)
}

/// Whether a receipt is for a notice that the device is not to heed until its block comes. The rosters before it may
/// show that a copy has taken the item along to another id.
pub(in crate::sync) fn is_early_notice(batch: &Batch<'_>, receipt: &EntryReceipt) -> bool {
    batch.session.receipts.has_ended_listing()
        && receipt.position > batch.database.progress().roster.position.next()
        && items_named_by(batch.database, &batch.identity, receipt.stamp.id).is_some()
}

/// Ends the items that the entry with this id is the notice for, if it is one.
pub(in crate::sync) fn heed_notice(batch: &mut Batch<'_>, notice: WriteId) -> Result<()> {
    let Some((ids, rejection)) = items_named_by(batch.database, &batch.identity, notice) else {
        return Ok(());
    };
    batch.signals.push(Signal::ItemRejected(ids[0]));
    let Some(rejection) = rejection else {
        return finish_unchanged(batch, ids[0]);
    };
    let mut ids = ids.into_iter();
    reject_each(batch, |_| ids.next().map(|id| (id, rejection)))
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
