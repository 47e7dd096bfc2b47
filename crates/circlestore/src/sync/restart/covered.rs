//! Queued writes that had reached the lost log, and that another device has given back, whole or in part.
//! A relay refuses them as they are, so each is dealt with when it gets to the front of the outbox.

use circlestore_protocol::{Audience, CoveredWrites, Position, Rejection, WriteId};
use circlestore_rows::Loss;

use super::{
    displaced,
    giving::{self, GivingStep, UnsealedWrite},
    keeping, writes,
};
use crate::{
    ItemState, OutboxItem, Result, Syncer,
    storage::{Database, Item, Sql, kept_entries::KeptWrite, outbox},
    sync::{
        receive::{batch::ReceiveBatch, expected_writes},
        send::{outbound, sender::Basis},
    },
};

/// The record of the `seq` of the last write that may have been signed for a log which was lost.
const SIGNED_BEFORE_LOSS: &str = "signed before rewind";

/// Notes that write, as the device rewinds or first hears of a restart. What it signs later is for the restored log.
pub(super) fn note_lost_log(database: &Database) -> Result<()> {
    let mut signed = (database.outbox().items().iter()).filter(|it| it.may_be_signed);
    database.put(
        SIGNED_BEFORE_LOSS,
        &signed.next_back().map_or(0, |it| it.seq),
    )
}

/// Whether a write may have reached a lost log. Another device can then give it back, now or later, even if this
/// one may no longer send it, or hear of it.
pub(in crate::sync) fn may_be_given_back(batch: &ReceiveBatch<'_>, item: &Item) -> Result<bool> {
    let restart = batch.sync_state.rosters.restarts().latest();
    let is_unnoted = restart.is_some_and(|it| !batch.sync_state.recovery.has_seen(it.id));
    let is_older = match batch.database.get::<i64>(SIGNED_BEFORE_LOSS)? {
        Some(last) => is_unnoted || item.seq <= last,
        // An earlier version may have noted the restart.
        None => is_unnoted || restart.is_some_and(|it| item.made_at < it.position),
    };
    Ok(item.write_sequence.is_some() && item.may_be_signed && is_older)
}

/// Whether a pending write is from before a restart, and may have reached the lost log.
/// The restarting device's rows may hold it, and the log says so only once all of them are restated.
pub(super) fn may_be_restated(database: &Database, restart: Position) -> bool {
    let mut pending = (database.outbox().items().iter()).filter(|it| it.saved.is_none());
    pending.any(|it| it.write_sequence.is_some() && it.may_be_signed && it.made_at < restart)
}

/// Numbers the device's next writes past all that the log says it has made. An admin or a manager could otherwise
/// silence it, by claiming to have restated writes that it has yet to make. Returns whether it could look.
pub(super) fn skip_claimed_numbers(syncer: &mut Syncer, basis: Basis) -> Result<bool> {
    let sync_state = &syncer.sync_state;
    if sync_state.is_changing_identity || !giving::is_level(syncer, basis)? {
        return Ok(false);
    }
    let author = sync_state.rosters.enrolment(syncer.identity.id());
    let circles = sync_state.held.keys().map(|it| Audience::from(*it));
    let audiences: Vec<_> = circles.chain([Audience::Store]).collect();
    // `None` while a write is queued, whose number may be among those claimed.
    let skip_to = |database: &Database| {
        if (database.outbox().items().iter()).any(|it| it.write_sequence.is_some()) {
            return Ok(None);
        }
        let mut claimed = 0;
        for audience in &audiences {
            let numbers = (database.rows().sequences()).sequence_numbers(*audience, author)?;
            claimed = numbers.write.max(claimed);
        }
        let made = outbox::last_write_sequence(database);
        let is_due = made < claimed && claimed <= CoveredWrites::highest_at(basis.cursor);
        Ok(Some(is_due.then_some(claimed)))
    };
    let found = syncer.device.lock().read(|it| skip_to(it))?;
    if let Some(Some(_)) = found {
        syncer.transact(|batch| {
            let claimed = skip_to(batch.database)?.flatten();
            outbox::pass_write_sequence(batch.database, claimed);
            Ok(())
        })?;
    }
    Ok(found == Some(None))
}

/// Finishes the outbox's first pending write if the log has it, or gives back its other parts.
pub(super) fn finish_first(syncer: &mut Syncer, basis: Basis) -> Result<GivingStep> {
    let (sync_state, me) = (&syncer.sync_state, syncer.identity.id());
    let author = sync_state.rosters.enrolment(me);
    let first = syncer.device.lock().read(|database| {
        let item = database
            .outbox()
            .items()
            .iter()
            .find(|it| it.saved.is_none());
        match item {
            Some(item) if is_logged(database, author, item)? => Ok(Some(item.id)),
            Some(_) | None => Ok(None),
        }
    })?;
    // The numbers can also be those of another copy of this device, which has its own remedy.
    let Some(id) = first.filter(|_| !sync_state.is_changing_identity) else {
        return Ok(GivingStep::Nothing);
    };
    if !giving::is_level(syncer, basis)? {
        return Ok(GivingStep::Nothing);
    }
    let mut rest = None;
    syncer.transact(|batch| finish_or_plan(batch, id).map(|it| rest = it))?;
    match rest {
        Some(write) => {
            let (sender, mut context) = outbound::sender_of(syncer);
            giving::send(sender, &mut context, basis, vec![write]);
        }
        None => syncer.session.wake_by(basis.now_ms),
    }
    Ok(GivingStep::UnderWay)
}

/// Returns the write that gives back the parts which the log lacks, if there are any.
fn finish_or_plan(batch: &mut ReceiveBatch<'_>, id: WriteId) -> Result<Option<UnsealedWrite>> {
    let Some(item) = batch.database.outbox().item(id).cloned() else {
        return Ok(None);
    };
    let author = batch.sync_state.rosters.enrolment(batch.identity.id());
    let (mut logged, mut lacking) = (Vec::new(), Vec::new());
    for audience in item.task.written() {
        let reached = batch
            .database
            .rows()
            .sequences()
            .sequence_numbers(audience, author)?
            .write;
        match Some(reached) >= item.write_sequence {
            true => logged.push(audience),
            false => lacking.extend(giving::may_write(batch, audience).then_some(audience)),
        }
    }
    // Nobody can have given back what this device never signed. Its number has been claimed falsely.
    let mut is_anothers_number = !logged.is_empty() && !item.may_be_signed;
    for &audience in &logged {
        is_anothers_number |= displaced::is_anothers_number(batch, audience, &item)?;
    }
    if is_anothers_number || (logged.is_empty() && lacking.is_empty()) {
        let rejection = if logged.is_empty() {
            Rejection::AccessLost
        } else {
            Rejection::Superseded
        };
        return batch.reject(id, rejection).map(|()| None);
    }
    let reached = batch.database.progress().data.position;
    let loss = keeping::loss_of_own(batch, &item, reached)?;
    let signed = keeping::sign_again(batch, &item, loss)?.into_iter();
    let kept = signed
        .filter(|(audience, _)| lacking.contains(audience))
        .map(|(audience, signed)| {
            (
                audience,
                KeptWrite {
                    signed,
                    previous: 0,
                    resolves: Vec::new(),
                    loss,
                },
            )
        });
    let kept: Vec<_> = kept.collect();
    let store = batch.sync_state.rosters.id();
    if let Some(proof) = kept
        .first()
        .and_then(|(_, it)| it.signed.entry.prove_sequence(store))
    {
        let parts: Vec<_> = kept.iter().map(|(audience, it)| (*audience, it)).collect();
        return writes::returning(batch, proof, &parts, None, |_| false).map(Some);
    }
    // Restated rows say nothing of a write that had lost, so only one that was folded here has a verdict.
    let mut was_folded = false;
    for audience in logged {
        was_folded |= batch.database.kept_entries().has_write(audience, id)?;
    }
    match loss {
        Some(loss) => batch.finish_item(id, ItemState::Lost, Some(loss.name()))?,
        None if was_folded => batch.finish_item(id, ItemState::Applied, None)?,
        None => finish_restated(batch, &item)?,
    }
    // A state that the device has loaded may have held the write already, which is then counted twice.
    for audience in item.task.written() {
        expected_writes::start_from_state(batch, audience, reached)?;
    }
    Ok(None)
}

/// Finishes a write that only restated rows hold. No reader knows whether it had lost, so the queued writes
/// that build on its inserts go by the rows: they may apply to those that it inserted, and to no others.
fn finish_restated(batch: &mut ReceiveBatch<'_>, item: &Item) -> Result<()> {
    let (dependents, mut matches) = (
        batch.database.outbox().dependents(|it| it == item.id),
        Vec::new(),
    );
    if !dependents.is_empty() {
        batch.take_writes_off()?;
        for (audience, part) in outbox::draft_of(batch.database, item)?.parts {
            matches.extend(
                batch
                    .database
                    .rows()
                    .restater()
                    .match_inserts(audience, &part)?,
            );
        }
    }
    batch.finish_item(item.id, ItemState::Saved, Some(OutboxItem::NO_VERDICT))?;
    if matches.contains(&false) {
        let author = batch.sync_state.rosters.enrolment(batch.identity.id());
        for id in dependents {
            // One that the log has too had its verdict in the lost log.
            if let Some(dependent) = batch.database.outbox().item(id)
                && !is_logged(batch.database, author, dependent)?
            {
                outbox::doom_write(batch.database, id, |part| {
                    if part.after.contains(&item.id) {
                        part.withdrawn_for.get_or_insert(Loss::DependsOnLostWrite);
                    }
                })?;
            }
        }
    } else if !matches.is_empty() {
        outbox::free_dependents(batch.database, item.id)?;
    }
    Ok(())
}

/// Whether the log's numbers for the device that enrolled at `author` have reached a queued write.
fn is_logged(database: &Database, author: Position, item: &Item) -> Result<bool> {
    let Some(sequence) = item.write_sequence else {
        return Ok(false);
    };
    for audience in item.task.written().into_iter().chain([Audience::Store]) {
        if database
            .rows()
            .sequences()
            .sequence_numbers(audience, author)?
            .write
            >= sequence
        {
            return Ok(true);
        }
    }
    Ok(false)
}
