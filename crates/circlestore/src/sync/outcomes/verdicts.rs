//! Verdicts on this device's own writes that it did not fold itself: those that a load passed over,
//! and those that it read while their circles were out of view. The state that it loads says which
//! of them lost.

use std::collections::{BTreeMap, btree_map::Entry};

use circlestore_protocol::{Audience, CircleId, Position, WriteId};
use circlestore_rows::Loss;

use super::{
    expected_writes::{self, Presence},
    items, listed_writes,
    own_parts::OwnParts,
    own_writes, recorded_losses, reopened,
};
use crate::{
    ItemState, Result,
    storage::{Awaited, Lane, Successor, outbox},
    sync::batch::Batch,
};

/// The store and its ready circles have been loaded to `target`.
pub(in crate::sync) fn learn_loaded_verdicts(
    batch: &mut Batch<'_>,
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
                batch
                    .sync_state
                    .shows_past(&batch.identity, circle, position)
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
    adopt_loaded_verdicts(batch, target)?;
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
    batch: &mut Batch<'_>,
    id: WriteId,
    position: Position,
    audiences: &[Audience],
) -> Result<()> {
    let queued = batch
        .database
        .outbox()
        .item(id)
        .map(|item| item.losses_seen.clone());
    items::finish(batch, id, ItemState::Saved, None)?;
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
    batch: &mut Batch<'_>,
    circle: CircleId,
    reached: Position,
) -> Result<()> {
    listed_writes::check(batch)?;
    adopt_loaded_verdicts(batch, reached)?;
    learn_awaited_verdicts(batch, circle, reached)
}

/// The circle's rows have come to `reached` by a checkpoint.
fn learn_awaited_verdicts(
    batch: &mut Batch<'_>,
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
        if position <= reached
            && batch
                .sync_state
                .shows_past(&batch.identity, circle, position)
        {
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
pub(in crate::sync) fn give_up_verdicts(batch: &mut Batch<'_>, circle: CircleId) -> Result<()> {
    batch
        .database
        .awaited()
        .awaited_in(circle)?
        .into_iter()
        .try_for_each(|it| give_up_verdict(batch, it.id))
}

/// Says that a saved write has no verdict here, unless one of its circles may yet appear.
fn give_up_verdict(batch: &mut Batch<'_>, id: WriteId) -> Result<()> {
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

/// Reads a verdict from the records of losses, without the write's position, which is only a
/// relay's word.
///
/// Each audience comes with how far this device had seen its losses when it made the write. If
/// a later one has been pruned, that may have been this write's, so having no record does not
/// show that it applied. Nor does it unless one of the audiences is [sure to have the write](expected_writes).
pub(in crate::sync) fn read_verdict(
    batch: &mut Batch<'_>,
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
        Some(author) => recorded_losses::loss_by(batch, &[author], id, reached, audiences)?,
        None => recorded_losses::recorded_loss(batch, id, reached, audiences)?,
    };
    match loss {
        None if is_forgotten || presence == Presence::InDoubt => {
            items::finish(batch, id, ItemState::Saved, None)?;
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
            items::finish(batch, id, ItemState::Saved, Some(Loss::DeviceCopied.name()))?;
            outbox::free_dependents(batch.database, id)
        }
        None => items::finish(batch, id, ItemState::Applied, None),
        Some(loss) => items::finish(batch, id, ItemState::Lost, Some(loss.name())),
    }
}

/// Ends one of this device's writes by the verdict on its part in a circle, which a load has folded apart
/// from the others.
pub(in crate::sync) fn take_loaded_verdict(
    batch: &mut Batch<'_>,
    id: WriteId,
    reached: Position,
    loss: Option<Loss>,
) -> Result<()> {
    let cause = match loss {
        Some(Loss::AnotherPartLost) => {
            let circles = batch.sync_state.held.keys().map(|it| Audience::from(*it));
            recorded_losses::recorded_loss(batch, id, reached, circles.chain([Audience::Store]))?
                .or(loss)
        }
        _ => loss,
    };
    let state = cause.map_or(ItemState::Applied, |_| ItemState::Lost);
    items::finish(batch, id, state, cause.map(|it| it.name()))
}

/// Another id of this device has logged a write, which has ended so. If this copy holds the same write,
/// that is its verdict too, and there is nothing left to send.
pub(in crate::sync) fn adopt_verdict(
    batch: &mut Batch<'_>,
    id: WriteId,
    state: ItemState,
    error: Option<&'static str>,
) -> Result<()> {
    let is_final = match batch.database.outbox().item(id) {
        // The other copy did not know either.
        _ if error == Some(Loss::DeviceCopied.name()) => false,
        // An entry of this copy's that is still on its way has not named that one, and will be refused.
        Some(item) => state == ItemState::Applied || item.saved.is_none(),
        None => state == ItemState::Applied && outbox::is_unknown(batch.database, id)?,
    };
    if is_final {
        items::finish(batch, id, state, error)?;
        if state != ItemState::Applied {
            items::withdraw_dependents(batch, &[id].into())?;
        }
    }
    Ok(())
}

/// [Adopts](adopt_verdict) the verdicts on the queued writes that a load has shown to be logged under other ids.
fn adopt_loaded_verdicts(batch: &mut Batch<'_>, reached: Position) -> Result<()> {
    // A write under the id that this device has, or is about to take, gets a receipt.
    let successor = batch
        .database
        .progress()
        .identity
        .successor()
        .map(Successor::id);
    let (mut proven, mut ended) = (BTreeMap::new(), Vec::new());
    for item in batch.database.outbox().pending(Lane::Writes, 0) {
        let in_view = (item.losses_seen.iter()).filter(|it| !listed_writes::is_hidden(batch, it.0));
        let (mut author, mut has_losses) = (None, true);
        for &(audience, seen) in in_view.clone() {
            if let Entry::Vacant(place) = proven.entry(audience) {
                place.insert(listed_writes::proven_in(batch.database, audience)?);
            }
            author = author.or(proven[&audience].get(&item.id).copied());
            has_losses &= batch
                .database
                .rows()
                .losses()
                .has_losses_since(audience, seen)?;
        }
        if let Some(author) = author.filter(|it| *it != batch.identity.id() && author != successor)
        {
            let loss = recorded_losses::loss_by(
                batch,
                &[author],
                item.id,
                reached,
                in_view.map(|it| it.0),
            )?;
            ended.extend((has_losses || loss.is_some()).then_some((item.id, loss)));
        }
    }
    ended.into_iter().try_for_each(|(id, loss)| {
        let state = loss.map_or(ItemState::Applied, |_| ItemState::Lost);
        adopt_verdict(batch, id, state, loss.map(|it| it.name()))
    })
}
