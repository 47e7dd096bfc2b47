//! Verdicts on this device's own writes that it did not fold itself: those that a load passed over,
//! and those that it read while their circles were out of view. The state that it loads says which
//! of them lost.

use circlestore_protocol::{Audience, CircleId, DeviceId, Identity, Position, WriteId};
use circlestore_rows::Loss;

use super::{
    batch::ReceiveBatch, circles, expected_writes, expected_writes::Presence, own_writes, reopened,
};
use crate::{
    ItemState, Result,
    storage::{Awaited, outbox},
    sync::{
        copies::{self, listed_writes},
        recovery::OwnParts,
        sync_state::SyncState,
    },
};

/// The store and its ready circles have been loaded to `target`.
pub(in crate::sync) fn learn_loaded_verdicts(
    batch: &mut ReceiveBatch<'_>,
    target: Position,
) -> Result<()> {
    listed_writes::check(batch)?;
    let passed = batch.database.outbox().items().iter().filter_map(|item| {
        Some((
            item.id,
            item.saved.filter(|position| *position <= target)?,
            item.losses_seen.clone(),
        ))
    });
    let passed: Vec<_> = passed.collect();
    for (id, ..) in &passed {
        expected_writes::count_through(batch, *id)?;
    }
    let own = OwnParts::since_the_losses(batch);
    for (id, position, losses_seen) in passed {
        let (ready, hidden): (Vec<_>, Vec<_>) = losses_seen.into_iter().partition(|(it, _)| {
            it.circle().is_none_or(|circle| {
                shows_past(batch.sync_state, &batch.identity, circle, position)
            })
        });
        if ready.is_empty() && !hidden.is_empty() {
            await_verdict(
                batch,
                id,
                position,
                &hidden.iter().map(|(it, _)| *it).collect::<Vec<_>>(),
            )?;
        } else {
            read_verdict(batch, &own, id, target, &ready)?;
        }
    }
    copies::adopt_loaded_verdicts(batch, target)?;
    reopened::settle(batch, Audience::Store, target)?;
    own_writes::check_own_writes(batch, Audience::Store, target)?;
    let circles: Vec<_> = batch.sync_state.held.keys().copied().collect();
    circles
        .into_iter()
        .try_for_each(|circle| learn_awaited_verdicts(batch, circle, target))
}

/// One of this device's writes is in the log, but none of its circles is in view. It gets its
/// verdict when one appears, and must not hold up the writes behind it meanwhile.
pub(in crate::sync) fn await_verdict(
    batch: &mut ReceiveBatch<'_>,
    id: WriteId,
    position: Position,
    audiences: &[Audience],
) -> Result<()> {
    let queued = batch
        .database
        .outbox()
        .item(id)
        .map(|item| item.losses_seen.clone());
    batch.finish_item(id, ItemState::Saved, None)?;
    for circle in audiences.iter().filter_map(|audience| audience.circle()) {
        if queued.is_some() || batch.sync_state.held.contains_key(&circle) {
            let losses_seen = queued
                .as_ref()
                .and_then(|it| it.iter().find(|(of, _)| *of == circle.into()))
                .map_or(0, |(_, seen)| *seen);
            batch.database.awaited().await_verdict(
                circle,
                Awaited {
                    id,
                    position,
                    losses_seen,
                },
            )?;
        }
    }
    give_up_verdict(batch, id)
}

/// A circle has come into view at `reached`.
pub(in crate::sync) fn learn_verdicts_in(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
    reached: Position,
) -> Result<()> {
    listed_writes::check(batch)?;
    copies::adopt_loaded_verdicts(batch, reached)?;
    learn_awaited_verdicts(batch, circle, reached)
}

/// The circle's rows have come to `reached` by a checkpoint.
fn learn_awaited_verdicts(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
    reached: Position,
) -> Result<()> {
    let mut own = None;
    for Awaited {
        id,
        position,
        losses_seen,
    } in batch.database.awaited().awaited_in(circle)?
    {
        if position <= reached && shows_past(batch.sync_state, &batch.identity, circle, position) {
            let own = own.get_or_insert_with(|| OwnParts::since_the_losses(batch));
            read_verdict(batch, own, id, reached, &[(circle.into(), losses_seen)])?;
            batch.database.awaited().stop_awaiting(id)?;
        }
    }
    if batch
        .sync_state
        .held
        .get(&circle)
        .is_some_and(|held| held.load.is_none())
    {
        reopened::settle(batch, circle.into(), reached)?;
        own_writes::check_own_writes(batch, circle.into(), reached)?;
    }
    Ok(())
}

/// The circle has been purged. Its writes stay awaited, since the user may be added again.
pub(in crate::sync) fn give_up_verdicts(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
) -> Result<()> {
    batch
        .database
        .awaited()
        .awaited_in(circle)?
        .into_iter()
        .try_for_each(|it| give_up_verdict(batch, it.id))
}

/// Says that a saved write has no verdict here, unless one of its circles may yet appear.
fn give_up_verdict(batch: &mut ReceiveBatch<'_>, id: WriteId) -> Result<()> {
    if !batch
        .database
        .awaited()
        .circles_awaited_for(id)?
        .iter()
        .any(|it| batch.sync_state.held.contains_key(it))
    {
        batch
            .events
            .extend(batch.database.awaited().give_up_verdict(id)?);
    }
    Ok(())
}

/// Whether the circle is in view, in a membership period that lasts at least to `position`.
pub(super) fn shows_past(
    sync_state: &SyncState,
    identity: &Identity,
    circle: CircleId,
    position: Position,
) -> bool {
    let held = sync_state
        .held
        .get(&circle)
        .filter(|held| held.load.is_none());
    held.is_some_and(|held| {
        circles::holds_at(sync_state, identity, circle, position.max(held.since))
    })
}

/// Reads a verdict from the records of losses, without the write's position, which is only a
/// relay's word.
///
/// Each audience comes with how far this device had seen its losses when it made the write. If
/// a later one has been pruned, that may have been this write's, so having no record does not
/// show that it applied. Nor does it unless one of the audiences is [sure to have the write](expected_writes).
pub(in crate::sync) fn read_verdict(
    batch: &mut ReceiveBatch<'_>,
    own: &OwnParts,
    id: WriteId,
    reached: Position,
    audiences: &[(Audience, u64)],
) -> Result<()> {
    let (mut is_forgotten, mut presences, mut author) = (false, Vec::new(), None);
    for &(audience, losses_seen) in audiences {
        let losses = batch.database.rows().losses();
        is_forgotten |= !losses.has_losses_since(audience, losses_seen)?;
        let presence = expected_writes::presence(batch, audience)?;
        if presence != Presence::Shown {
            author = author.or(listed_writes::proven_in(batch.database, audience)?.remove(&id));
        }
        presences.push(match presence {
            Presence::Shown => Presence::Shown,
            _ if expected_writes::is_in_earlier_total(batch, audience, id)? => Presence::Shown,
            _ if author.is_some() => Presence::Shown,
            Presence::Uncounted if own.proves(batch, audience, id)? => Presence::Shown,
            Presence::Uncounted => Presence::InDoubt,
            presence => presence,
        });
    }
    let presence = presences.into_iter().min().unwrap_or(Presence::Shown);
    let audiences = audiences.iter().map(|it| it.0);
    let loss = match author {
        Some(author) => loss_by(batch, &[author], id, reached, audiences)?,
        None => recorded_loss(batch, id, reached, audiences)?,
    };
    match loss {
        None if is_forgotten || presence == Presence::InDoubt => {
            batch.finish_item(id, ItemState::Saved, None)?;
            batch
                .events
                .extend(batch.database.awaited().give_up_verdict(id)?);
            // With an honest relay it has applied, and a restored backup must not lose what it builds on that.
            match is_forgotten {
                true => Ok(()),
                false => outbox::free_dependents(batch.database, id),
            }
        }
        // This ends it as `unknown`. What builds on it goes on, as above.
        None if presence == Presence::HiddenByACopy => {
            batch.finish_item(id, ItemState::Saved, Some(Loss::DeviceCopied.name()))?;
            outbox::free_dependents(batch.database, id)
        }
        None => batch.finish_item(id, ItemState::Applied, None),
        Some(loss) => batch.finish_item(id, ItemState::Lost, Some(loss.name())),
    }
}

/// Ends one of this device's writes by the verdict on its part in a circle, which a load has folded apart
/// from the others.
pub(in crate::sync) fn take_loaded_verdict(
    batch: &mut ReceiveBatch<'_>,
    id: WriteId,
    reached: Position,
    loss: Option<Loss>,
) -> Result<()> {
    let cause = match loss {
        Some(Loss::AnotherPartLost) => {
            let circles = batch.sync_state.held.keys().map(|it| Audience::from(*it));
            recorded_loss(batch, id, reached, circles.chain([Audience::Store]))?.or(loss)
        }
        _ => loss,
    };
    let state = cause.map_or(ItemState::Applied, |_| ItemState::Lost);
    batch.finish_item(id, state, cause.map(|it| it.name()))
}

/// The most specific loss that these audiences record for one of this device's writes.
pub(in crate::sync) fn recorded_loss(
    batch: &ReceiveBatch<'_>,
    id: WriteId,
    reached: Position,
    audiences: impl Iterator<Item = Audience>,
) -> Result<Option<Loss>> {
    // The write may have been saved under an id that the device has since left behind.
    let former = batch.database.progress().identity.former();
    let authors = [former, &[batch.identity.id()]].concat();
    loss_by(batch, &authors, id, reached, audiences)
}

/// The same for a write under any of these ids.
pub(in crate::sync) fn loss_by(
    batch: &ReceiveBatch<'_>,
    authors: &[DeviceId],
    id: WriteId,
    reached: Position,
    audiences: impl Iterator<Item = Audience>,
) -> Result<Option<Loss>> {
    let (records, mut losses) = (batch.database.rows().losses(), Vec::new());
    for audience in audiences {
        for &author in authors {
            losses.extend(records.loss_of(audience, author, id, Position::START..=reached)?);
        }
    }
    Ok(most_specific(losses))
}

/// The cause among the losses of a write's parts.
pub(in crate::sync) fn most_specific(losses: Vec<Loss>) -> Option<Loss> {
    (losses.into_iter()).min_by_key(|loss| *loss == Loss::AnotherPartLost)
}
