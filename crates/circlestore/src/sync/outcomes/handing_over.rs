//! Sealing a write that its device can no longer send, for those who may accept it.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Rejection, WriteId,
    codec::encode,
    handover::{PARCEL_BYTES, PARCEL_FILES, Parcel},
};
use circlestore_rows::{Draft, Handing, HandoverId, Settling};

use super::in_doubt;
use crate::{
    Result,
    storage::{Item, Task, file_store::mentions, handovers, outbox},
    sync::{batch::Batch, signal::Signal},
};

/// Hands over the writes of a suspended device that it has never signed. They stay queued, since it may be reinstated.
/// Those that a relay has refused are sealed anew only if `retries_refused`.
pub(in crate::sync) fn hand_over_unsent(
    batch: &mut Batch<'_>,
    retries_refused: bool,
) -> Result<()> {
    let (database, state) = (&*batch.database, &*batch.sync_state);
    let is_unsent = |it: &&Item| {
        !it.may_be_signed
            && it.saved.is_none()
            && !in_doubt::is_in_doubt(database, state, &batch.identity, it, Rejection::AccessLost)
    };
    let unsent = database.outbox().items().iter().filter(is_unsent);
    for id in Vec::from_iter(unsent.map(|it| it.id)) {
        if retries_refused || !handovers::is_refused(batch.database, id)? {
            hand_over(batch, id)?;
        }
    }
    Ok(())
}

/// Seals a queued write, which settles that hand-over from then on. No copy of the device may have sent it.
pub(super) fn hand_over(batch: &mut Batch<'_>, id: WriteId) -> Result<()> {
    let Some(item) = batch.database.outbox().item(id).cloned() else {
        return Ok(());
    };
    let (rosters, me) = (&batch.sync_state.rosters, batch.identity.id());
    let Some(((audience, author), pedigree)) = (audience_for(&item))
        .filter(|it| rosters.last_shut_out(me, *it).is_some())
        .filter(|_| rosters.store().rules().writes_settle_handovers)
        .zip(batch.sync_state.user_of(me))
        .zip(rosters.pedigree(me))
    else {
        return Ok(());
    };
    if handovers::has_parcel(batch.database, id)? {
        return Ok(());
    }
    let draft = outbox::draft_of(batch.database, &item)?;
    note_later_writes(batch, &item, &draft)?;
    // A retry that is rejected in its turn is still the same hand-over.
    let handover = (draft.settlement()).map_or(HandoverId { write: id, author }, |it| it.id);
    let later = &batch.sync_state.later_targets.0;
    let handing = Handing {
        id: handover,
        identity: &batch.identity,
        pedigree,
        sequence: item.write_sequence.unwrap_or_default(),
        made_at: item.made_at,
        is_changed_later: &|target| later.get(&target).is_some_and(|seq| *seq > item.seq),
    };
    let mut handed = batch.database.rows().retrier().hand_over(&draft, handing);
    let files =
        BTreeSet::from_iter(mentions::files_named_by(&draft).filter(|it| it.uploader == author));
    let rosters = &batch.sync_state.rosters;
    handed.suspended = (rosters.store().suspended_at(me)).map(|at| (rosters.enrolment(me), at));
    let recipients = rosters.handover_recipients(audience);
    let is_possible = !recipients.is_empty() && files.len() <= PARCEL_FILES;
    let parcel = Parcel::seal(
        (rosters.id(), &batch.identity),
        (audience, &recipients),
        (&handed, files.into_iter().collect()),
        &mut batch.random,
    );
    let parcel = Some(encode(&parcel)).filter(|it| is_possible && it.len() <= PARCEL_BYTES);
    mark(batch, &item, draft, handover)?;
    batch.signals.push(Signal::ParcelSealed);
    tracing::debug!(%id, is_sealed = parcel.is_some(), "a write is handed over");
    handovers::queue(batch.database, id, parcel.as_deref())
}

/// Follows a `Welcome`. While the device was suspended, another copy of it may have handed over the writes that were
/// queued by then. So each settles its hand-over, whether or not there is one.
pub(in crate::sync) fn mark_those_that_met_a_suspension(batch: &mut Batch<'_>) -> Result<()> {
    let (store, me) = (batch.sync_state.rosters.store(), batch.identity.id());
    let suspended = store
        .ids_of(me)
        .into_iter()
        .filter_map(|it| store.last_suspended_at(it));
    let (Some(suspended), Some(author)) = (suspended.max(), batch.sync_state.user_of(me)) else {
        return Ok(());
    };
    if !store.rules().writes_settle_handovers {
        return Ok(());
    }
    let has_met_it =
        |it: &&Item| it.made_at < suspended && it.saved.is_none() && audience_for(it).is_some();
    for item in Vec::from_iter(
        batch
            .database
            .outbox()
            .items()
            .iter()
            .filter(has_met_it)
            .cloned(),
    ) {
        let draft = outbox::draft_of(batch.database, &item)?;
        if draft.settlement().is_none() {
            mark(
                batch,
                &item,
                draft,
                HandoverId {
                    write: item.id,
                    author,
                },
            )?;
        }
    }
    Ok(())
}

fn mark(batch: &mut Batch<'_>, item: &Item, mut draft: Draft, id: HandoverId) -> Result<()> {
    for audience in item.task.written() {
        (batch.database.rows().retrier()).settle(&mut draft, audience, (id, Settling::Retry));
    }
    outbox::replace_draft(batch.database, item, &draft)
}

/// A write to one circle goes to that, with its part for the store. No one audience may read a write to several circles,
/// and the rows of a move or a restore are other people's.
fn audience_for(item: &Item) -> Option<Audience> {
    let Task::Write(write) = &item.task else {
        return None;
    };
    let mut circles = write.audiences().iter().filter(|it| it.circle().is_some());
    let audience = circles.next().copied().unwrap_or(Audience::Store);
    let builds_on_a_move = write.awaits_a_move();
    (circles.next().is_none() && !item.task.copies_rows() && !builds_on_a_move).then_some(audience)
}

/// Finds out what the queued writes that will still be sent change. It reads each of them once, however many are handed over.
fn note_later_writes(batch: &mut Batch<'_>, item: &Item, draft: &Draft) -> Result<()> {
    if !draft.parts.contains_key(&Audience::Store) {
        return Ok(());
    }
    let (database, state) = (&*batch.database, &mut *batch.sync_state);
    let (targets, read_through) = &mut state.later_targets;
    if *read_through <= item.seq {
        targets.clear();
    }
    let is_open = |it: &Audience| {
        let left = it
            .circle()
            .and_then(|it| state.rosters.circle(it))
            .zip(database.progress().user);
        state.rosters.may_fetch(batch.identity.id(), *it)
            && !left.is_some_and(|(circle, user)| circle.left_since(user, item.made_at))
    };
    let unread = (*read_through).max(item.seq);
    let items = database.outbox().items();
    for later in items.range(items.partition_point(|it| it.seq <= unread)..) {
        if later.task.is_write() && later.task.written().iter().all(is_open) {
            let draft = outbox::draft_of(database, later)?;
            let changed = database.rows().retrier().targets_of(&draft, later.made_at);
            targets.extend(changed.into_iter().map(|it| (it, later.seq)));
        }
    }
    *read_through = database.outbox().last_seq();
    Ok(())
}
