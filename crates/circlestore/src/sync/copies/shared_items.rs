//! Giving up the queued items that another copy may have logged without this one's getting a receipt.

use circlestore_protocol::{
    Audience, CircleId, Intent, Position, Rejection, Rosters, SequenceProof,
};

use super::receipt_gap::ReceiptGap;
use crate::{
    ItemState, Result,
    storage::{Item, Task, identity, outbox, overtaken},
    sync::{
        audiences::rejecting,
        batch::Batch,
        outcomes::{expected_writes, in_doubt, items, own_ids},
    },
};

/// Deals with a gap in the receipts: another copy has made more entries than the relay keeps
/// receipts for.
///
/// If that copy has made writes of its own, the change of identity settles what is in doubt. If
/// not, the device keeps its id. Its queued writes up to the last that was logged can then
/// never be sent, whether they were logged or not.
///
/// A roster change has no sequence number to keep it from applying twice. A snapshot may have taken its
/// entry's place, or the forgotten entries may hold the notice of its rejection. So it is given up too,
/// if the other copy may have had it. A removal that erases no circle is kept, if the rosters show that it was never logged.
pub(in crate::sync) fn reject_passed_writes(batch: &mut Batch<'_>, gap: &ReceiptGap) -> Result<()> {
    let items = batch.database.outbox().items().iter();
    let rosters = &batch.sync_state.rosters;
    let is_still_due = |item: &Item| {
        matches!(
            item.task,
            Task::Change(Intent::Remove { destroy: false, .. } | Intent::RevokeLineage { .. })
        ) && item.is_contradicted(rosters, Position::START, Rosters::NOW)
    };
    let changes = items.filter(|it| it.task.is_roster_change() && gap.may_hold(batch.database, it));
    let changes = changes.map(|item| item.seq).collect();
    let seen = &batch.session.own_signatures;
    identity::note_gap_in_receipts(batch.database, seen.latest, seen.foreign.as_ref(), changes)?;
    let is_genuine =
        |it: &SequenceProof| it.is_signed_by(batch.sync_state.rosters.id(), &batch.identity.keys());
    if batch.database.progress().identity.successor().is_none() {
        let logged = batch.session.own_signatures.queued.filter(is_genuine);
        outbox::pass_write_sequence(batch.database, logged.map(|proof| proof.write_sequence));
    }
    let (database, foreign) = (&*batch.database, batch.session.own_signatures.foreign);
    let items = database.outbox().items();
    let logged = items.iter().filter(|item| {
        item.write_sequence.is_some() && (item.saved.is_some() || outbox::is_passed(database, item))
    });
    let may_be_shared = |item: &Item| {
        // A write in the log shows that the changes which it waits for have had their turn. It may have passed others.
        logged.clone().any(|write| write.follows(item))
            || match foreign {
                Some(it) => database.time_of(item) < database.time_of_write(it.id),
                None => gap.may_hold(database, item),
            }
    };
    let may_have_been_read_only = |item: &Item| {
        let mut circles = item
            .task
            .written()
            .into_iter()
            .filter(|it| it.circle().is_some());
        circles.any(|it| batch.sync_state.rosters.latest_snapshot(it) > Some(item.made_at))
    };
    let (mut changes, mut writes) = (Vec::new(), Vec::new());
    for item in items.iter().filter(|item| item.saved.is_none()) {
        match item.task {
            // To create a circle again changes nothing.
            Task::Change(Intent::Create { .. }) => {}
            Task::Change(_) | Task::Code(_) => {
                changes.extend((may_be_shared(item) && !is_still_due(item)).then_some(item.id))
            }
            Task::Write(_) | Task::Migrate(_) => {
                let may_be_rejected = foreign.is_none()
                    && gap.may_hold(database, item)
                    && may_have_been_read_only(item);
                writes.extend(
                    (outbox::is_passed(database, item) || may_be_rejected).then_some(item.id),
                );
            }
        }
    }
    (changes.into_iter()).try_for_each(|id| items::finish_in_doubt(batch, id))?;
    // These are in the log, unless another copy has rejected them. The hash of a loaded state will tell.
    for &id in &writes {
        let item = batch.database.outbox().item(id);
        if item.is_some_and(|it| outbox::is_passed(batch.database, it)) {
            expected_writes::count_without_receipt(batch, id)?;
        }
    }
    let mut writes = writes.into_iter();
    rejecting::reject_each(batch, |_| {
        writes.next().map(|id| (id, Rejection::Superseded))
    })
}

/// Ends the queued creation of a circle of which the device has been sent a snapshot. A circle's id is made
/// from that item's, so some copy of the device has logged it.
pub(in crate::sync) fn finish_creation(batch: &mut Batch<'_>, circle: CircleId) -> Result<()> {
    let creator = (batch.database.progress().identity).first_id(batch.identity.id());
    let creation = batch.database.outbox().items().iter().find(|item| {
        matches!(item.task, Task::Change(Intent::Create { .. }))
            && CircleId::created_by(creator, item.id) == circle
    });
    match creation.map(|item| item.id) {
        Some(id) => items::finish(batch, id, ItemState::Applied, None),
        None => Ok(()),
    }
}

/// Gives up the queued changes to a roster whose entries this device is passing over, up to `snapshot`, if
/// another of its ids may have logged them there. It would get no receipt for that.
pub(in crate::sync) fn give_up_changes_behind(
    batch: &Batch<'_>,
    audience: Audience,
    snapshot: Position,
) -> Result<()> {
    let (database, identity) = (&*batch.database, &*batch.identity);
    let creator = database.progress().identity.first_id(identity.id());
    let enrolments = own_ids::enrolments_of_others(database, batch.sync_state, identity);
    overtaken::note_items(database, (snapshot, None), |item| {
        let changed = (item.task).roster_changed(CircleId::created_by(creator, item.id));
        changed == Some(audience)
            && enrolments
                .iter()
                .any(|at| item.made_at < *at && *at < snapshot)
    })
}

/// Ends those changes as in doubt, now that the device has had its own receipts. If each waited for its turn, it
/// would show as pending while the device reads past its entry.
pub(in crate::sync) fn finish_given_up_changes(batch: &mut Batch<'_>) -> Result<()> {
    let (database, sync_state, identity) = (&*batch.database, &*batch.sync_state, &*batch.identity);
    // A revocation ends them, with all else that is queued.
    if sync_state.is_revoked_by(identity, Rosters::NOW) {
        return Ok(());
    }
    let mut given_up = Vec::new();
    for item in database.outbox().items() {
        // A circle's writes are rejected with its creation, and a reset is never given up.
        let can_end_alone = item.task.is_roster_change()
            && !matches!(
                item.task,
                Task::Change(Intent::Create { .. } | Intent::Open { .. })
            );
        if can_end_alone
            && item.saved.is_none()
            && overtaken::has(database, item)?
            && in_doubt::may_be_logged_by_a_copy(database, sync_state, identity, item)
        {
            given_up.push(item.id);
        }
    }
    (given_up.into_iter()).try_for_each(|id| items::finish_in_doubt(batch, id))
}
