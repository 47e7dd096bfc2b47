//! Taking the new id, and the ids of writes that tell when they were made.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, DeviceId, Epoch, Position, Rejection, Stamp, WriteId};
use circlestore_rows::Loss;

use crate::{
    Error, Event, ItemState, OutboxItem, Result,
    storage::{IdCipher, Seed, Settings, Sql, Successor, Task, identity, outbox, retries, traces},
    sync::{
        audiences::{circles, rejecting, transfers},
        batch::Batch,
        outcomes::{items, verdicts},
        scope::Scope,
        session::phase::EndReason,
    },
};

/// The stamp of the entry that enrols a copy. It is the same on every try, so a relay knows a
/// repeat.
pub(in crate::sync) fn enrolling_stamp(copy: DeviceId) -> Stamp {
    Stamp::first(WriteId(copy.0))
}

/// Gives the device the cipher of its ids, once it has the key that this is made from.
pub(in crate::sync) fn start_timing_ids(batch: &mut Batch<'_>) {
    let progress = batch.database.progress();
    if progress.ids.is_none()
        && let Some(key) = batch.sync_state.keyring.get(Audience::Store, Epoch(0))
    {
        let cipher = IdCipher::of(key, progress.identity.first_id(batch.identity.id()));
        batch.database.start_timing_ids(cipher);
    }
}

/// Follows the first listing of a new id's entries. The device may have been copied again in
/// the middle of the change, and have folded the other copy's entries before they bore its own
/// id.
pub(in crate::sync) fn settle_new_identity(batch: &mut Batch<'_>) -> Result<()> {
    if batch
        .database
        .progress()
        .identity
        .unlisted_since()
        .is_none()
    {
        return Ok(());
    }
    batch.database.progress_mut().identity.settle();
    batch.take_writes_off()?;
    verdicts::learn_loaded_verdicts(batch, batch.database.progress().data.position)
}

/// Takes the new keys, if the data cursor has reached their enrolment. The session is then
/// over, and the caller settles the circles under the new id.
pub(in crate::sync) fn finish_identity_change(batch: &mut Batch<'_>) -> Result<()> {
    let Some(successor) = batch.database.progress().identity.successor().cloned() else {
        return Ok(());
    };
    // A device that was revoked before it connected is sent only part of the log.
    if batch.session.began_revoked() {
        return Ok(());
    }
    let enrolled = batch
        .sync_state
        .rosters
        .store()
        .principal(successor.id())
        .map(|principal| principal.span.from);
    let Some(enrolled) = enrolled.filter(|it| *it <= batch.database.progress().data.position)
    else {
        return Ok(());
    };
    take_identity(batch, &successor, enrolled)
}

/// Takes the new keys without having read as far as their enrolment, because the old id has been
/// revoked and is sent no more. Nobody else has them, and they may be the user's last, or the
/// last admin's.
pub(in crate::sync) fn change_identity_early(batch: &mut Batch<'_>) -> Result<()> {
    let Some(successor) = batch.database.progress().identity.successor().cloned() else {
        return Ok(());
    };
    batch.take_writes_off()?;
    let items = batch.database.outbox().items().iter();
    let undecided: Vec<_> = items.filter_map(|it| it.saved.and(Some(it.id))).collect();
    for id in undecided {
        items::finish(batch, id, ItemState::Saved, Some(OutboxItem::NO_VERDICT))?;
    }
    // Blocks bring the new id a circle's writes only from its enrolment on.
    let circles: Vec<_> = batch.sync_state.held.keys().copied().collect();
    for circle in circles {
        circles::reload(batch, circle, None)?;
    }
    transfers::abandon_staging(batch)?;
    transfers::drop_transfer(batch, Audience::Store)?;
    // The old id was sent no wraps, and only some of the circles' roster changes.
    batch.database.progress_mut().roster = Default::default();
    batch.session.expect_more_rosters();
    let enrolled = batch.sync_state.rosters.enrolment(successor.id());
    take_identity(batch, &successor, enrolled)
}

fn take_identity(batch: &mut Batch<'_>, successor: &Successor, enrolled: Position) -> Result<()> {
    let (original, device) = (batch.identity.id(), successor.id());
    batch.take_writes_off()?;
    let mut doubtful = identity::doubtful_writes(batch.database, successor);
    let retries = retries::queued(batch.database)?;
    let retries = (retries.iter()).filter_map(|seq| batch.database.outbox().item_at(*seq));
    doubtful.extend(retries.filter(|it| it.saved.is_none()).map(|it| it.id));
    withdraw_in_doubt(batch, doubtful)?;
    withdraw_dependents_of_old_writes(batch)?;
    carry_audiences_over(batch, enrolled);

    let settings = batch.database.settings()?.ok_or(Error::NotJoined)?;
    batch.database.put_settings(&Settings {
        seed: Seed::Kept(*successor.identity().seed()),
        ..settings
    })?;
    // The old seed still acts for the user, so it must not be found here if this device is
    // later revoked.
    traces::owe_scrubbing(batch.database, vec!["circlestore__meta".into()])?;
    batch.unsaved.has_strays = true;
    batch.unsaved.has_old_keys = true;
    outbox::set_may_be_signed(batch.database, false)?;
    batch
        .database
        .progress_mut()
        .identity
        .changed(original, enrolled);
    batch.database.progress_mut().last = enrolling_stamp(device);
    batch.events.push(Event::Copied { original, device });
    batch.identity = successor.identity().into();
    batch.session.end(EndReason::NewIdentity);
    // The copy holds its circles in the old id's periods, so it would pass over their parts in the kept blocks.
    if batch.sync_state.is_followed {
        transfers::abandon_staging(batch)?;
    }
    tracing::info!(%original, %device, "this device has taken its new id");
    Ok(())
}

fn withdraw_in_doubt(batch: &mut Batch<'_>, doubtful: Vec<WriteId>) -> Result<()> {
    let doubtful = BTreeSet::from_iter(doubtful);
    for &id in &doubtful {
        outbox::doom_write(batch.database, id, |part| {
            part.withdrawn_for = Some(Loss::DeviceCopied)
        })?;
    }
    // A migration cannot be withdrawn.
    let migrations = batch
        .database
        .outbox()
        .items()
        .iter()
        .filter(|it| matches!(it.task, Task::Migrate(_)));
    let migrations: Vec<_> = migrations
        .map(|item| item.id)
        .filter(|id| doubtful.contains(id))
        .collect();
    migrations
        .into_iter()
        .try_for_each(|id| rejecting::reject(batch, id, Rejection::Superseded))
}

/// Readers look for a write's dependencies among the losses of its own device, and so would
/// miss the old id's.
fn withdraw_dependents_of_old_writes(batch: &mut Batch<'_>) -> Result<()> {
    let sql = "SELECT id FROM circlestore__finished WHERE state = 'applied' UNION SELECT id FROM circlestore__queue";
    let sound = BTreeSet::<WriteId>::from_iter(
        batch
            .database
            .select(sql, [], |row| crate::storage::parsed(row, 0))?,
    );
    for dependent in batch
        .database
        .outbox()
        .dependents(|id| !sound.contains(&id))
    {
        outbox::doom_write(batch.database, dependent, |part| {
            if part.after.iter().any(|id| !sound.contains(id)) {
                part.withdrawn_for.get_or_insert(Loss::DependsOnLostWrite);
            }
        })?;
    }
    Ok(())
}

/// The new id's membership periods start at its enrolment, and it has written nothing yet.
fn carry_audiences_over(batch: &mut Batch<'_>, enrolled: Position) {
    let held: Vec<_> = batch
        .sync_state
        .held
        .iter()
        .map(|(circle, held)| (*circle, held.since))
        .collect();
    for &(circle, since) in &held {
        // A circle that the user left before the enrolment keeps its old period, and is purged
        // when circles are settled.
        if batch
            .sync_state
            .holds_at(&batch.identity, circle, since.max(enrolled))
        {
            batch
                .sync_state
                .held
                .entry(circle)
                .and_modify(|held| held.since = since.max(enrolled));
        }
        batch.unsaved.held.insert(circle);
    }
    for audience in held
        .into_iter()
        .map(|(circle, _)| circle.into())
        .chain([Audience::Store])
    {
        if let Some((checkpoint_state, _)) = batch.checkpoint_state(audience) {
            checkpoint_state.own = Default::default();
        }
    }
    batch.sync_state.unsettle(enrolled, Scope::All);
}
