//! Whether an item that this device will not send may be in the log all the same. It must then not be shown as rejected.

use circlestore_protocol::{
    Audience, CircleId, DeviceId, Identity, OtherCopies, Position, Rejection, Rosters,
};
use circlestore_rows::Loss;

use super::own_ids;
use crate::{
    Result,
    storage::{Database, Item, Task, identity, outbox, overtaken},
    sync::state::SyncState,
};

/// Whether an item that this copy rejects may be in the log all the same, now or later.
pub(in crate::sync) fn is_in_doubt(
    database: &Database,
    sync_state: &SyncState,
    identity: &Identity,
    item: &Item,
    rejection: Rejection,
) -> bool {
    // A copy under another id need not hear of the rejection's notice.
    let may_be_sent_later =
        may_be_forgotten(item, rejection) && is_shared_with_another_id(sync_state, identity, item);
    may_be_sent_later || may_be_logged_by_a_copy(database, sync_state, identity, item)
}

/// Whether a copy under an id that is still good, and is not this one's, may have the item queued. That
/// takes an enrolment since the item was made.
fn is_shared_with_another_id(sync_state: &SyncState, identity: &Identity, item: &Item) -> bool {
    let (roster, me) = (sync_state.rosters.store(), identity.id());
    let ids = roster.ids_of(me);
    let is_new = |id: &DeviceId| {
        *id != roster.first_id(me) && sync_state.rosters.enrolment(*id) > item.made_at
    };
    let is_good = |id: &DeviceId| roster.is_live_and_lasting(*id);
    ids.iter()
        .any(|id| *id != me && is_good(id) && (is_new(id) || is_new(&me)))
}

/// Whether another copy may have put a queued item in the log without this one knowing.
///
/// Receipts tell a device of the entries under its own id. Another id can have the item only if
/// it was enrolled after the item was made, and the store's roster shows every enrolment.
pub(in crate::sync) fn may_be_logged_by_a_copy(
    database: &Database,
    sync_state: &SyncState,
    identity: &Identity,
    item: &Item,
) -> bool {
    let (roster, me) = (sync_state.rosters.store(), identity.id());
    let history = &database.progress().identity;
    // A revoked device is shown neither the circles' later rosters nor what follows its
    // revocation. Any other reads each roster change that a copy of it makes, or its receipt.
    let is_revoked = roster.acting_user(me, Rosters::NOW).is_err();
    if item.task.is_roster_change() && !is_revoked {
        // That id may have logged it even if it has since been revoked.
        let was_given_up = overtaken::has(database, item).unwrap_or(true)
            && (own_ids::enrolments_of_others(database, sync_state, identity).iter())
                .any(|at| *at > item.made_at);
        return (was_given_up || identity::is_unaccounted(database, item))
            && may_be_behind_a_snapshot(database, sync_state, identity, item);
    }
    let may_hold_it = |id: DeviceId| {
        let is_in_own_line = id == me || history.former().contains(&id);
        // A load can take the data cursor past the enrolment before the change is finished.
        let is_being_taken = history.successor().is_some_and(|it| it.id() == id)
            || (id == me && history.unlisted_since().is_some());
        let is_later = sync_state.rosters.enrolment(id) > item.made_at;
        is_being_taken || (is_later && (is_revoked || !is_in_own_line))
    };
    let first_id = roster.first_id(me);
    let is_copy = |id: &DeviceId| *id != first_id && roster.first_id(*id) == first_id;
    let mut copies = roster.siblings(me).into_iter().filter(is_copy);
    identity::is_unaccounted(database, item)
        || copies.any(may_hold_it)
        || is_migration_in_doubt(database, sync_state, me, item)
}

/// Whether a snapshot that came after a roster change was made could have taken its entry's place.
fn may_be_behind_a_snapshot(
    database: &Database,
    sync_state: &SyncState,
    identity: &Identity,
    item: &Item,
) -> bool {
    let creator = database.progress().identity.first_id(identity.id());
    let changed = (item.task).roster_changed(CircleId::created_by(creator, item.id));
    let snapshot = changed.and_then(|it| sync_state.rosters.latest_snapshot(it));
    snapshot > Some(item.made_at)
}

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

/// The same, as far as the audiences that are in view tell.
pub(in crate::sync) fn may_be_in_the_rows(
    database: &Database,
    others: &OtherCopies,
    item: &Item,
    audiences: &[Audience],
) -> Result<bool> {
    let (sequence, time) = (item.write_sequence.unwrap_or(0), database.time_of(item));
    let may_hold_it = |moved| identity::may_hold(database, moved, item.id, sequence);
    if !others.moved().iter().any(may_hold_it) {
        return Ok(false);
    }
    for audience in audiences {
        for author in others.enrolments() {
            let sequences = database.rows().sequences();
            if sequences.may_have(*audience, *author, sequence, time)? {
                return Ok(true);
            }
        }
        // The numbers do not show a write that went out withdrawn in format 5. If its copy had a reason other than
        // doubt, it has told its user `lost`, and the write must not apply after all.
        for author in others.ids() {
            let read = Position::START..=database.progress().data.position;
            let loss = (database.rows().losses()).loss_of(*audience, *author, item.id, read)?;
            if loss.is_some_and(|it| it != Loss::DeviceCopied) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The same for a migration, which cannot be withdrawn and so ends unsent. What cannot be read counts
/// as doubt.
fn is_migration_in_doubt(
    database: &Database,
    sync_state: &SyncState,
    me: DeviceId,
    item: &Item,
) -> bool {
    let sequence = item
        .write_sequence
        .filter(|_| matches!(item.task, Task::Migrate(_)));
    let others = sequence.and_then(|it| OtherCopies::of(&sync_state.rosters, me, it, Rosters::NOW));
    others.is_some_and(|others| {
        // Another copy with this id passes such a migration when it gives it up.
        outbox::is_passed(database, item)
            || may_be_in_the_rows(database, &others, item, &[Audience::Store]).unwrap_or(true)
    })
}

/// Whether a write may have reached a lost log, so that another device may have given it back.
pub(super) fn may_be_given_back(rosters: &Rosters, item: &Item) -> bool {
    let is_older = (rosters.restarts().latest()).is_some_and(|it| item.made_at < it.position);
    item.write_sequence.is_some() && item.may_be_signed && is_older
}
