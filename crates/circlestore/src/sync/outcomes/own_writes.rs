//! Checking that a state which this device did not fold itself has all its saved writes.
//!
//! Such a state lists only the writes that lost, so one that a relay dropped would pass for
//! applied. But it also says how many each author has made, and to change that takes both its
//! publisher and the relay.

use circlestore_protocol::{Audience, CircleId, Position, Rosters, WriteId};

use super::{expected_writes, items};
use crate::{
    ItemState, OutboxItem, Result, Tampering,
    storage::{Item, OwnWrites, Sql, outbox},
    sync::batch::Batch,
};

/// Shows the app why its outbox waits, after an entry was refused.
pub(in crate::sync) fn note_over_budget(
    batch: &mut Batch<'_>,
    waiting: impl Iterator<Item = WriteId>,
) -> Result<()> {
    for item in waiting.filter_map(|id| batch.database.outbox().item(id)) {
        (batch.events).extend(outbox::mark_over_budget(batch.database.connection(), item)?);
    }
    Ok(())
}

/// Where an item was saved, unless that is past the device's revocation, where its log ends. A copy can have saved it
/// under its former id, before it heard that its new one was revoked.
pub(in crate::sync) fn saved_in_sight(batch: &Batch<'_>, item: &Item) -> Option<Position> {
    let me = batch
        .sync_state
        .rosters
        .store()
        .principal(batch.identity.id());
    let end = me
        .filter(|it| it.origin.is_some())
        .and_then(|it| it.span.until);
    item.saved.filter(|at| end.is_none_or(|end| *at <= end))
}

/// Whether the relay's greeting has left out a saved item that an honest relay would have listed.
///
/// A relay lists the device's entries after its data cursor. Of those that it has trimmed it keeps
/// only the latest receipts, so it may leave out any but the last. If it has dropped such a write,
/// [`check_own_writes`] finds that after the load. Without a load the cursor passes the write, and the
/// next greeting finds it here.
pub(in crate::sync) fn is_any_unlisted(batch: &Batch<'_>) -> bool {
    let receipts = &batch.session.receipts;
    let may_be_forgotten = batch.database.progress().data.position.next()..receipts.latest_listed();
    batch.database.outbox().items().iter().any(|item| {
        let must_be_listed = |at| !may_be_forgotten.contains(&at);
        saved_in_sight(batch, item).is_some_and(must_be_listed) && !receipts.was_listed(item.id)
    })
}

/// Ends the saved changes to circles whose rosters this device is no longer sent, and which it has not
/// read although its rosters are complete up to `head`. A relay of version 5 leaves a former admin
/// with those. Only the relay's word says that they applied.
pub(in crate::sync) fn finish_unseen_changes(batch: &mut Batch<'_>, head: Position) -> Result<()> {
    let (rosters, me) = (&batch.sync_state.rosters, batch.identity.id());
    let Ok(user) = rosters.store().acting_user(me, Rosters::NOW) else {
        return Ok(());
    };
    let creator = batch.database.progress().identity.first_id(me);
    let unseen = |item: &Item| {
        item.saved.filter(|at| *at <= head)?;
        let created = CircleId::created_by(creator, item.id);
        let circle = item.task.roster_changed(created)?.circle()?;
        rosters.circle(circle)?;
        (!rosters.sees_roster(user, circle, Rosters::NOW)).then_some(item.id)
    };
    let items = batch.database.outbox().items().iter();
    for id in Vec::from_iter(items.filter_map(unseen)) {
        items::finish(batch, id, ItemState::Saved, Some(OutboxItem::NO_VERDICT))?;
    }
    Ok(())
}

/// The audience's rows have come to `reached`, and no write that is saved by then is left in
/// the outbox.
pub(in crate::sync) fn check_own_writes(
    batch: &mut Batch<'_>,
    audience: Audience,
    reached: Position,
) -> Result<()> {
    let author = batch.sync_state.rosters.enrolment(batch.identity.id());
    let numbers = batch
        .database
        .rows()
        .sequences()
        .sequence_numbers(audience, author)?;
    match batch
        .checkpoint_state(audience)
        .filter(|(checkpoint_state, _)| checkpoint_state.own.through <= reached)
    {
        Some((checkpoint_state, _)) if !numbers.accounts_for(checkpoint_state.own.count) => {
            return Err(Tampering::Dropped(audience).into());
        }
        Some((checkpoint_state, _)) => {
            checkpoint_state.own = OwnWrites {
                count: numbers.write_count,
                through: reached,
            }
        }
        None => {}
    }
    expected_writes::start_from_state(batch, audience, reached)
}
