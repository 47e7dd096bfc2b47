//! The end of a device that has been revoked: it decides its saved writes, and then erases its
//! rows. Its keys and seed go with them, unless it must [keep those](super::kept_keys).
//!
//! One that is connected at the time reads the log up to its revocation. One that connects later is
//! sent only the writes that decide its own, in their audiences and the store. Either way it acts
//! only on the signed revocation.
//!
//! A copy whose new id was enrolled before its old one was revoked does not end. It goes on under
//! the new id.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position, Rejection};

use super::kept_keys;
use crate::{
    Event, ItemState, OutboxItem, Result,
    storage::{Database, held_over},
    sync::{
        audiences::{circles, keys, rereading, transfers},
        batch::Batch,
        copies::new_id,
        losses::{lists, steps},
        outcomes::items,
    },
};

/// Follows a move of the data cursor. The circles follow the rosters, and a device that has reached its revocation ends.
pub(in crate::sync) fn settle_access(batch: &mut Batch<'_>) -> Result<()> {
    let cursor = batch.database.progress().data.position;
    match circles::settle_circles(batch)? {
        true => purge_if_revoked(batch, cursor),
        false => Ok(()),
    }
}

/// Follows a `Welcome`. If the revocation came before it, the circles that no verdict needs get
/// no more writes, so they go at once.
pub(in crate::sync) fn heed_revocation_at_welcome(
    batch: &mut Batch<'_>,
    head: Position,
) -> Result<()> {
    if !batch.sync_state.is_revoked_by(&batch.identity, head) {
        return Ok(());
    }
    batch.session.note_began_revoked();
    let needed = undecided_audiences(batch.database);
    let held = batch.sync_state.held.keys().copied();
    let unneeded: Vec<_> = held
        .filter(|circle| !needed.contains(&(*circle).into()))
        .collect();
    let goes_on = batch.sync_state.has_enrolled_successor(batch.database);
    unneeded.into_iter().try_for_each(|circle| match goes_on {
        true => circles::reload(batch, circle, None),
        false => circles::purge(batch, circle),
    })?;
    keys::drop_unused_keys(batch)?;
    purge_if_revoked(batch, batch.database.progress().data.position)
}

/// Ends a revoked device that has been sent the log up to `delivered`, unless a verdict may
/// still come.
pub(in crate::sync) fn purge_if_revoked(batch: &mut Batch<'_>, delivered: Position) -> Result<()> {
    // It is sent no more keys, so one that is missing will stay so.
    let has_nothing_to_learn = batch.session.began_revoked()
        && (batch.database.progress().missing.is_some()
            || undecided_audiences(batch.database).is_empty());
    if has_nothing_to_learn || batch.sync_state.is_revoked_by(&batch.identity, delivered) {
        end_revoked_id(batch)
    } else {
        Ok(())
    }
}

/// Follows the last that a revoked id is sent.
pub(in crate::sync) fn end_revoked_id(batch: &mut Batch<'_>) -> Result<()> {
    if batch.sync_state.has_enrolled_successor(batch.database) {
        new_id::change_identity_early(batch)
    } else {
        erase_device(batch)
    }
}

fn erase_device(batch: &mut Batch<'_>) -> Result<()> {
    if batch.database.progress().revoked {
        return Ok(());
    }
    batch.take_writes_off()?;
    lists::list_before_the_end(batch)?;
    let circles: Vec<_> = batch.sync_state.held.keys().copied().collect();
    circles
        .into_iter()
        .try_for_each(|circle| circles::purge(batch, circle))?;
    while let Some((id, saved)) = batch
        .database
        .outbox()
        .items()
        .front()
        .map(|item| (item.id, item.saved))
    {
        match saved {
            Some(_) => items::finish(batch, id, ItemState::Saved, Some(OutboxItem::NO_VERDICT))?,
            None => items::finish_unsent(batch, id, Rejection::AccessLost)?,
        }
    }
    transfers::take_transfer(batch, Audience::Store)?;
    rereading::end_for_erasure(batch)?;
    batch.database.rows_mut().purge_all()?;
    held_over::forget(batch.database, Audience::Store)?;
    batch.database.directory().clear()?;
    steps::forget_everything(batch)?;
    batch.database.progress_mut().identity.settle();
    batch.database.progress_mut().revoked = true;
    kept_keys::follow_erasure(batch)?;
    batch.unsaved.purged.insert(Audience::Store);
    batch.events.push(Event::AccessLost(Audience::Store));
    Ok(())
}

/// The audiences of this device's writes that are in the log beyond its data cursor.
fn undecided_audiences(database: &Database) -> BTreeSet<Audience> {
    let cursor = database.progress().data.position;
    let items = database.outbox().items().iter();
    let undecided = items.filter(|item| item.saved.is_some_and(|position| position > cursor));
    undecided.flat_map(|item| item.task.written()).collect()
}
