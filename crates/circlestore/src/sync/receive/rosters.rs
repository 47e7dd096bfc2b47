//! Reading roster changes and wraps. Each change is decided again here: the relay cannot add a
//! member or a device.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Change, CircleChange, DeviceId, Entry, Epoch, Intent, Invitee, KeyChange, Motion,
    Position, PublicKeys, Right, RosterChange, StoreChange, UserId, VerifiedEntry, Wrap, WriteId,
    message::{EntryReceipt, Mark},
};

use super::{on_hold, own_receipts, pruning};
use crate::{
    Event, ItemState, Result, Tampering, UserDevice,
    api::destruction,
    storage::{
        FirstSchema, Sql, Task,
        cancelled_adds::{self, ShutOut},
        held_over, overtaken, rebase, reopenings, stamped_changes,
    },
    sync::{
        audiences::{circles, missing_keys, rereading},
        batch::Batch,
        inbound::{
            messages::{RosterExtras, Verified},
            roster_checks::{self, RosterOrder},
        },
        losses::steps,
        outcomes::{items, own_ids, reopened},
        scope::Scope,
        session::phase::EndReason,
        signal::Signal,
        state::{OWED_TO_CODES, transfer::Transfer},
    },
};

/// Tells the fold which format the store has at each position.
pub(super) fn follow_formats(batch: &mut Batch<'_>) -> Result<()> {
    let formats = batch.sync_state.rosters.store().formats();
    if batch.database.rows().formats()? != formats {
        rebase::take_writes_off(batch.database)?;
        batch.database.rows().set_formats(&formats)?;
    }
    Ok(())
}

pub(in crate::sync) fn read_rosters(
    batch: &mut Batch<'_>,
    entries: Vec<Verified>,
    RosterExtras {
        wraps,
        terms,
        stamps,
    }: &RosterExtras,
) -> Result<()> {
    (terms.iter()).try_for_each(|it| stamped_changes::keep_terms(batch.database, it))?;
    batch.session.expect_more_rosters();
    let wrapped = wraps.iter().filter_map(|it| it.audience.circle());
    batch
        .signals
        .push(Signal::KeysChanged(Scope::Only(wrapped.collect())));
    let mut order = RosterOrder::default();
    for (position, entry) in entries {
        if !roster_checks::is_known(&batch.sync_state.rosters, position, &entry) {
            order.check(&batch.sync_state.rosters, position, &entry)?;
            read_change(batch, position, &entry)?;
            steps::keep_change(batch.database, stamps, position, &entry)?;
            roster_checks::require_readable(&batch.sync_state.rosters)?;
        }
    }
    follow_formats(batch)?;
    wraps.iter().try_for_each(|wrap| read_wrap(batch, wrap))?;
    on_hold::read_again_if_over(batch)
}

/// The relay has sent every roster change and wrap up to `through`.
pub(in crate::sync) fn complete_rosters(batch: &mut Batch<'_>, through: Mark) -> Result<()> {
    roster_checks::require_readable(&batch.sync_state.rosters)?;
    follow_formats(batch)?;
    let progress = batch.database.progress_mut();
    if through.position >= progress.roster.position {
        progress.roster = through;
        if batch.session.are_rosters_incomplete() {
            pruning::settle_snapshots(batch)?;
        }
        batch.session.note_rosters_complete();
    }
    Ok(())
}

fn read_change(batch: &mut Batch<'_>, position: Position, entry: &VerifiedEntry) -> Result<()> {
    let Some(RosterChange {
        audience, change, ..
    }) = entry.roster()
    else {
        return Err(Tampering::Nonsense.into());
    };
    // Writes up to the cursor were checked without this change, so a relay may not bring it up
    // now.
    let is_held = audience
        .circle()
        .is_none_or(|circle| batch.sync_state.holds_at(&batch.identity, circle, position));
    if is_held && position <= batch.database.progress().data.position {
        return Err(Tampering::Disorder(position).into());
    }
    let revoked = match change {
        Change::Store(change) => batch.sync_state.rosters.store().revoked_by(change),
        Change::Circle(_) | Change::Key(_) | Change::Snapshot(_) | Change::Recovery(_) => {
            BTreeSet::new()
        }
    };
    let reinstated = match change {
        Change::Store(StoreChange::Retract(it)) => {
            batch.sync_state.rosters.store().suspended_by(*it)
        }
        Change::Store(StoreChange::Reinstate(it)) => {
            batch.sync_state.rosters.store().reinstated_by(*it)
        }
        _ => Vec::new(),
    };
    let was_bound = batch.sync_state.is_bound_to_consent(batch.identity.id());
    let emptied = match entry.author == batch.identity.id() {
        true => batch.sync_state.rosters.circles_erased_by(&revoked),
        false => BTreeSet::new(),
    };

    let rows = batch.sync_state.rosters.apply_to_rows(entry, position);
    let rows = rows
        .map_err(|it| roster_checks::refusal_of(&batch.sync_state.rosters, entry, position, it))?;
    batch.unsaved.rosters.extend(rows);
    let scope = match revoked.is_empty() && reinstated.is_empty() {
        true => Scope::of_change(entry, batch.identity.id()),
        false => Scope::All,
    };
    batch.signals.push(Signal::KeysChanged(scope.clone()));
    batch.sync_state.unsettle(position, scope);
    // Each opening of the store looks at every device, so a run of those would decode them all each time.
    if *audience != Audience::Store {
        batch.sync_state.rosters.release_decoded();
    }
    let epochs = batch.sync_state.rosters.epochs(*audience);
    if let Some(opened) = epochs.and_then(|it| it.iter().next_back())
        && opened.span.from == position
    {
        drop_false_keys(batch, *audience, opened.epoch)?;
    }
    let place = (position, Some(entry.first_id()));
    note_end_of_consent(batch, was_bound, place)?;
    note_standing_down(batch, change, place)?;
    note_revoked(batch, &revoked);
    let suspended = batch.sync_state.rosters.store().suspended_by(position);
    note_revoked(
        batch,
        &suspended.iter().chain(&reinstated).copied().collect(),
    );
    cancel_adds(
        batch,
        (position, entry),
        &revoked.iter().chain(&suspended).copied().collect(),
    )?;
    note_for_directory(batch, entry, *audience, change);
    // Any change confirms a circle's heir. One that is read behind the store's roster may confirm
    // someone who is no longer the heir there, and so has not been listed as a manager.
    let store = batch.sync_state.rosters.chain(Audience::Store);
    if store.is_some_and(|chain| chain.last() > position) {
        batch.unsaved.members.extend(audience.circle());
    }
    note_keys_owed_to_codes(batch, entry, *audience, change)?;

    if entry.author == batch.identity.id() {
        own_receipts::note(
            batch,
            EntryReceipt {
                stamp: entry.stamp,
                position,
            },
        )?;
        if let Some((users, devices)) = change.shuts_out() {
            let rosters = &batch.sync_state.rosters;
            match suspended.is_empty() {
                true => {
                    destruction::note_emptied(batch.database.connection(), entry.stamp.id, emptied)?
                }
                false => destruction::note_suspended(
                    batch.database.connection(),
                    entry.stamp.id,
                    &suspended,
                )?,
            }
            let is_unnamed = |id: &&DeviceId| {
                !devices.contains(id)
                    && (rosters.store().principal(**id))
                        .is_some_and(|it| it.is_lasting() && !users.contains(&it.user))
            };
            let devices = &Vec::from_iter(
                devices
                    .iter()
                    .chain(revoked.iter().filter(is_unnamed))
                    .copied(),
            );
            destruction::note_descendants(batch.database.connection(), entry.stamp.id, devices)?;
            let spared = rosters.store().paper_keys_made_by(devices);
            let (connection, id) = (batch.database.connection(), entry.stamp.id);
            destruction::note_left_in(connection, id, "spared", &spared)?;
            crate::api::grants::note(batch.database, rosters, id, (users, devices))?;
        }
        items::finish(batch, entry.stamp.id, ItemState::Applied, None)?;
    }
    if entry.actor() == batch.identity.id()
        && batch.database.outbox().item(entry.first_id()).is_some()
    {
        items::finish(batch, entry.first_id(), ItemState::Applied, None)?;
    } else if own_ids::is_by_a_relative(batch.sync_state, &batch.identity, entry.author)
        && let Some(item) = batch.database.outbox().item(entry.stamp.id)
    {
        reopenings::note_applied(batch.database, item, position)?;
        items::finish(batch, entry.stamp.id, ItemState::Applied, None)?;
    }
    // These can give this device the right to publish a checkpoint that others are waiting for.
    if matches!(
        change,
        Change::Store(
            StoreChange::Keeper { .. } | StoreChange::Grant { .. } | StoreChange::Confirm(_)
        ) | Change::Circle(CircleChange::Add { .. } | CircleChange::Confirm { .. })
    ) {
        batch.signals.push(Signal::CheckpointMayBeDue(*audience));
    }
    // These can make a checkpoint need a vouch that needed none, or give this device the right
    // to vouch.
    if !revoked.is_empty()
        || matches!(
            change,
            Change::Store(
                StoreChange::Keeper { .. } | StoreChange::Grant { .. } | StoreChange::Confirm(_)
            )
        )
    {
        batch.signals.push(Signal::VouchMayBeDue(Audience::Store));
    }
    match change {
        Change::Store(StoreChange::Found { schema, start, .. }) => {
            batch.database.keys().keep_first_schema(&FirstSchema {
                sealed: schema.clone(),
                has_rows: start.has_rows(),
            })
        }
        Change::Store(StoreChange::Join { .. }) => {
            read_join(batch, position, entry.actor());
            Ok(())
        }
        Change::Circle(CircleChange::Create { .. }) => audience.circle().map_or(Ok(()), |circle| {
            circles::hold_if_created_here(batch, circle, position)
        }),
        Change::Store(StoreChange::Copy { original, .. }) => {
            read_copy(batch, position, entry.actor(), *original);
            Ok(())
        }
        Change::Key(KeyChange::Open(opening)) => give_up_epochs(batch, *audience, &opening.void),
        Change::Snapshot(_) => pruning::follow_snapshot(batch, *audience),
        Change::Recovery(_) => Ok(()),
        Change::Store(StoreChange::Revoke { users, .. }) => {
            let store = batch.sync_state.rosters.store();
            crate::staff::history::note_revoked_invites(batch.database, store, users)
        }
        Change::Store(StoreChange::Invite {
            keys,
            invitee: Invitee::PaperKey,
            ..
        }) => {
            read_paper_key(batch, position, entry.actor(), keys);
            Ok(())
        }
        Change::Store(
            StoreChange::Invite { .. }
            | StoreChange::Keeper { .. }
            | StoreChange::Grant { .. }
            | StoreChange::Set(_)
            | StoreChange::Propose(_)
            | StoreChange::Confirm(_)
            | StoreChange::Retract(_)
            | StoreChange::Reinstate(_)
            | StoreChange::Settle(_)
            | StoreChange::Age(_)
            | StoreChange::Anchor(_)
            | StoreChange::Restart(_),
        )
        | Change::Circle(
            CircleChange::Add { .. }
            | CircleChange::Remove { .. }
            | CircleChange::Confirm { .. }
            | CircleChange::Rename { .. }
            | CircleChange::Demote { .. }
            | CircleChange::Reinstate(_)
            | CircleChange::Close { .. }
            | CircleChange::Enter { .. },
        )
        | Change::Key(KeyChange::AskKey(_) | KeyChange::Rewrap(..)) => Ok(()),
    }
}

/// A destructive migration that was refused for want of consent stays so. Another copy of the device may have
/// shown it as rejected, and that leaves no trace in the log.
pub(super) fn note_end_of_consent(
    batch: &Batch<'_>,
    was_bound: bool,
    place: (Position, Option<WriteId>),
) -> Result<()> {
    if !was_bound || batch.sync_state.is_bound_to_consent(batch.identity.id()) {
        return Ok(());
    }
    let destroys = |task: &Task| matches!(task, Task::Migrate(it) if it.terms.destroys());
    overtaken::note(batch.database, place, destroys)
}

/// A removal that this device or a copy of it has made cancels the adds that it has gone ahead of.
fn cancel_adds(
    batch: &mut Batch<'_>,
    (position, entry): (Position, &Entry),
    revoked: &BTreeSet<DeviceId>,
) -> Result<()> {
    let (rosters, store) = (&batch.sync_state.rosters, batch.sync_state.rosters.store());
    let Some(RosterChange {
        audience, change, ..
    }) = entry.roster()
    else {
        return Ok(());
    };
    let users = match change {
        Change::Circle(CircleChange::Remove { users, .. })
        | Change::Store(StoreChange::Revoke { users, .. }) => users,
        Change::Store(StoreChange::Propose(Motion::Revoke { users, .. }))
            if !revoked.is_empty() =>
        {
            users
        }
        _ => return Ok(()),
    };
    if store.first_id(entry.author) != store.first_id(batch.identity.id()) {
        return Ok(());
    }
    let owners = revoked.iter().filter_map(|it| store.principal(*it));
    let suspended = store.suspended_users();
    let is_out = |user: &UserId| {
        suspended.contains(user)
            || rosters.role(*user, Audience::Store, position).is_none()
                && !rosters.is_invited(*user)
    };
    let shut_out = ShutOut {
        audience: *audience,
        named: users,
        left_without_devices: &Vec::from_iter(owners.map(|it| it.user).filter(is_out)),
    };
    cancelled_adds::cancel(batch.database, (position, entry.stamp.id), &shut_out)
}

/// An appointment does not undo a standing-down that its author had not seen.
fn note_standing_down(
    batch: &Batch<'_>,
    change: &Change,
    place: (Position, Option<WriteId>),
) -> Result<()> {
    let appointment = match *change {
        Change::Store(StoreChange::Grant {
            user,
            right,
            granted: false,
        }) => (user, Some(right)),
        Change::Store(StoreChange::Keeper {
            user,
            trusted: false,
        }) => (user, None),
        _ => return Ok(()),
    };
    overtaken::note(batch.database, place, |task| {
        appointment_in(task) == Some(appointment)
    })
}

/// The same for the standings-down after `known` that the store's snapshot at `position` has passed over.
pub(super) fn note_skipped_standings_down(
    batch: &Batch<'_>,
    known: Position,
    position: Position,
) -> Result<()> {
    let store = batch.sync_state.rosters.store();
    overtaken::note_items(batch.database, (position, None), |item| {
        let since = known.max(item.rights_needed_after());
        appointment_in(&item.task).is_some_and(|(user, right)| {
            store.user(user).is_some_and(|user| match right {
                Some(right) => user.has_lost_since(right, since),
                None => user.has_stopped_keeping_since(since),
            })
        })
    })
}

/// The user whom a task appoints, and the right that it gives her. A keeper gets none.
fn appointment_in(task: &Task) -> Option<(UserId, Option<Right>)> {
    match *task {
        Task::Change(Intent::Grant {
            user,
            right,
            granted: true,
        }) => Some((user, Some(right))),
        Task::Change(Intent::Keeper {
            user,
            trusted: true,
        }) => Some((user, None)),
        _ => None,
    }
}

/// A paper key cannot ask for a circle's key. So a device that had to ask then opens an epoch, whose key
/// is wrapped for its user's codes too, and leads back to all that the device has.
fn note_keys_owed_to_codes(
    batch: &mut Batch<'_>,
    entry: &Entry,
    audience: Audience,
    change: &Change,
) -> Result<()> {
    let (me, state) = (batch.identity.id(), &mut *batch.sync_state);
    let (user, before) = (state.user_of(me), state.owed_to_codes.len());
    if let Change::Key(KeyChange::Rewrap(epoch, devices)) = change
        && audience != Audience::Store
        && devices.contains(&me)
        && (user
            .into_iter()
            .flat_map(|it| state.rosters.store().principals_of(it)))
        .any(|(_, it)| !it.is_device() && it.span.until.is_none())
    {
        state.owed_to_codes.insert((audience, *epoch));
    } else if entry.author == me && change.opening().is_some() {
        let keyring = &state.keyring;
        (state.owed_to_codes)
            .retain(|&(of, epoch)| of != audience || keyring.get(of, epoch).is_none());
    }
    if state.owed_to_codes.len() == before {
        return Ok(());
    }
    batch.database.put(OWED_TO_CODES, &state.owed_to_codes)
}

fn read_join(batch: &mut Batch<'_>, position: Position, device: DeviceId) {
    let rosters = &batch.sync_state.rosters;
    if device == batch.identity.id() {
        return;
    }
    // Until its own join this device has no user, so it does not announce the devices that came
    // before it.
    // Nor does it announce one that has replaced it.
    let is_enrolled = rosters
        .store()
        .acting_user(batch.identity.id(), position)
        .is_ok();
    if is_enrolled
        && batch.sync_state.user_of(device) == batch.sync_state.user_of(batch.identity.id())
    {
        let linked_by = rosters.store().linked_by(device);
        batch.events.push(Event::DeviceAdded(UserDevice {
            id: device,
            joined: position,
            linked_by,
        }));
    }
}

/// A copy that has taken new keys is one more device that acts for its user, so her other
/// devices hear of it.
fn read_copy(batch: &mut Batch<'_>, position: Position, device: DeviceId, original: DeviceId) {
    let is_successor = batch
        .database
        .progress()
        .identity
        .successor()
        .is_some_and(|it| it.id() == device);
    if !is_successor
        && batch.sync_state.user_of(device) == batch.sync_state.user_of(batch.identity.id())
    {
        batch.events.push(Event::DeviceAdded(UserDevice {
            id: device,
            joined: position,
            linked_by: Some(original),
        }));
    }
}

/// A paper key outlasts the device that made it, so the user's other devices hear of it.
fn read_paper_key(batch: &mut Batch<'_>, position: Position, maker: DeviceId, keys: &PublicKeys) {
    let (me, store) = (batch.identity.id(), batch.sync_state.rosters.store());
    if maker != me && store.acting_user(me, position).ok() == batch.sync_state.user_of(maker) {
        batch.events.push(Event::DeviceAdded(UserDevice {
            id: keys.id(),
            joined: position,
            linked_by: Some(maker),
        }));
    }
}

fn note_revoked(batch: &mut Batch<'_>, revoked: &BTreeSet<DeviceId>) {
    let (rosters, mut users) = (&batch.sync_state.rosters, BTreeSet::new());
    for &id in revoked {
        let Some(principal) = rosters.store().principal(id) else {
            continue;
        };
        batch
            .unsaved
            .codes
            .extend((!principal.is_device()).then_some(id));
        batch.unsaved.users.insert(principal.user);
        if users.insert(principal.user) {
            (batch.unsaved.members).extend(rosters.circles_listing(principal.user));
        }
        // A device's proposals end with it.
        batch.unsaved.has_settings = true;
    }
}

fn note_for_directory(batch: &mut Batch<'_>, entry: &Entry, audience: Audience, change: &Change) {
    let (rosters, unsaved) = (&batch.sync_state.rosters, &mut batch.unsaved);
    let (store, me) = (rosters.store(), batch.identity.id());
    let user_of = |device| Some(store.principal(device)?.user);
    let all_circles = || rosters.circles().map(|(circle, _)| circle);
    match change {
        // Which members it may list depends on whose device it is, so those read before this
        // were not listed.
        Change::Store(StoreChange::Found { .. } | StoreChange::Join { .. })
            if entry.actor() == me =>
        {
            unsaved.users.extend(store.people());
            unsaved.codes.extend(
                store
                    .unused_invites()
                    .map(|(code, _)| code)
                    .chain(change.sponsor()),
            );
            unsaved.members.extend(all_circles());
            unsaved.has_settings = true;
        }
        Change::Store(StoreChange::Join { invite, .. }) => {
            unsaved.users.extend(user_of(entry.actor()));
            unsaved.codes.insert(*invite);
            // Using a paper key ends the notices about it.
            unsaved.has_settings |= store.principal(*invite).is_some_and(|it| it.is_lasting());
            if let Some(code) = store
                .principal(*invite)
                .filter(|code| code.is_for_another())
            {
                unsaved.members.extend(rosters.circles_listing(code.user));
                unsaved.has_settings |= store.consent().threshold().is_some();
            }
        }
        Change::Store(StoreChange::Found { .. } | StoreChange::Copy { .. }) => {
            unsaved.users.extend(user_of(entry.actor()))
        }
        Change::Store(StoreChange::Invite { keys, invitee, .. }) => {
            unsaved.codes.insert(keys.id());
            if let Invitee::Custodian { .. } | Invitee::NewUser { .. } | Invitee::Renewal { .. } = invitee {
                unsaved.users.extend(user_of(keys.id()));
            }
        }
Change::Store(StoreChange::Confirm(device)) => {
unsaved.users.extend(user_of(*device));
let circles = user_of(*device).map(|it| rosters.circles_listing(it));
unsaved.members.extend(circles.into_iter().flatten());
}
        Change::Store(StoreChange::Grant { user, .. }) => {
            unsaved.users.insert(*user);
            unsaved.has_settings = true;
            // An admin lists the members of every circle.
            if user_of(me) == Some(*user) {
                unsaved.members.extend(all_circles());
            }
        }
        Change::Store(
            StoreChange::Set(_)
            | StoreChange::Propose(_)
            | StoreChange::Retract(_)
| StoreChange::Reinstate(_) | StoreChange::Settle(_) | StoreChange::Age(_)
            | StoreChange::Keeper { .. }
            | StoreChange::Restart(_),
        ) => unsaved.has_settings = true,
        Change::Circle(
            CircleChange::Create { .. }
            | CircleChange::Add { .. }
            | CircleChange::Remove { .. }
            | CircleChange::Confirm { .. }
            | CircleChange::Demote { .. }
| CircleChange::Reinstate(_)
            | CircleChange::Enter { .. },
        )
        // An add must be decided on a list that stands on the resume.
        | Change::Recovery(_) => unsaved.members.extend(audience.circle()),
        Change::Circle(CircleChange::Rename { .. } | CircleChange::Close { .. }) => {
            let held = audience
                .circle()
                .filter(|circle| batch.sync_state.held.contains_key(circle));
            unsaved.held.extend(held);
        }
        // After it, no removal can be taken back.
        Change::Key(KeyChange::Open(_)) => unsaved.removals.extend(audience.circle()),
        Change::Store(StoreChange::Revoke { .. } | StoreChange::Anchor(_))
        | Change::Key(_)
        | Change::Snapshot(_) => {}
    }
}

/// Follows whatever brings a key and its epoch's commitment together without a wrap. A device inherits
/// keys from its code, which a relay may have shown an opening that it never logged. With the false key
/// gone, the device asks for the true one.
pub(in crate::sync) fn drop_false_keys(
    batch: &mut Batch<'_>,
    audience: Audience,
    from: Epoch,
) -> Result<()> {
    let sync_state = &mut *batch.sync_state;
    let dropped = (sync_state.keyring).drop_false_keys(&sync_state.rosters, audience, from);
    let keys = batch.database.keys();
    (dropped.into_iter()).try_for_each(|epoch| keys.drop_key(audience, epoch))
}

fn read_wrap(batch: &mut Batch<'_>, wrap: &Wrap) -> Result<()> {
    let (audience, sync_state) = (wrap.audience, &mut *batch.sync_state);
    if sync_state.keyring.get(audience, wrap.epoch).is_some() {
        return Ok(());
    }
    let gained = sync_state
        .keyring
        .accept(&batch.identity, &sync_state.rosters, wrap);
    for (epoch, key) in gained
        .iter()
        .filter_map(|epoch| Some((*epoch, sync_state.keyring.get(audience, *epoch)?)))
    {
        batch.database.keys().keep_key(audience, epoch, key)?;
    }
    follow_new_keys(batch, audience)
}

fn follow_new_keys(batch: &mut Batch<'_>, audience: Audience) -> Result<()> {
    match audience {
        Audience::Store => {
            batch
                .unsaved
                .users
                .extend(batch.database.directory().nameless_users()?);
            batch
                .unsaved
                .codes
                .extend(batch.database.directory().nameless_codes()?);
        }
        Audience::Circle(circle) => drop(batch.unsaved.held.insert(circle)),
    }
    resume(batch, audience)
}

/// A reset. A device that had one of the keys, or a checkpoint from one that did, may hold what
/// the others now count as lost, so it replays. It [holds over](held_over) the rows that it had.
pub(super) fn give_up_epochs(
    batch: &mut Batch<'_>,
    audience: Audience,
    void: &[Epoch],
) -> Result<()> {
    let epochs = batch.sync_state.rosters.epochs(audience);
    let starts = void
        .iter()
        .filter_map(|it| Some(epochs?.get(*it)?.span.from));
    let since = starts.min().unwrap_or_default();
    let had_key = void
        .iter()
        .any(|epoch| batch.sync_state.keyring.get(audience, *epoch).is_some());
    if had_key || !void.is_empty() && rests_on_a_voided_checkpoint(batch, audience) {
        reopened::note(batch, audience, since)?;
        match audience {
            Audience::Store => rereading::begin_after_reset(batch)?,
            Audience::Circle(circle) => circles::reload(batch, circle, None)?,
        }
    }
    if !void.is_empty() {
        held_over::note_reset(batch.database, audience, since)?;
    }
    resume(batch, audience)?;
    // A reset that had to spare the missing key is a plain opening.
    missing_keys::look_past_missing_key(batch, audience)
}

/// Goes on with an audience that was waiting for a key, if it no longer has to.
fn resume(batch: &mut Batch<'_>, audience: Audience) -> Result<()> {
    let sync_state = &mut *batch.sync_state;
    match audience {
        Audience::Store => {
            if batch
                .database
                .progress_mut()
                .missing
                .take_if(|epoch| sync_state.can_decide(audience, *epoch))
                .is_some()
            {
                batch.session.end(EndReason::KeyNoLongerMissing);
            }
        }
        Audience::Circle(circle) => {
            let missing = sync_state
                .held
                .get(&circle)
                .and_then(|held| held.load.as_ref()?.missing);
            if missing.is_some_and(|epoch| sync_state.can_decide(audience, epoch)) {
                circles::edit_load(batch, circle, |load| load.missing = None);
            }
        }
    }
    Ok(())
}

/// Whether the audience was loaded, or is being loaded, from a checkpoint that a reset has made
/// wrong.
fn rests_on_a_voided_checkpoint(batch: &mut Batch<'_>, audience: Audience) -> bool {
    // A reset spoils all manifests from some position on, so the latest that was loaded speaks
    // for the others.
    let mut sources = Vec::from_iter(
        batch
            .checkpoint_state(audience)
            .and_then(|(checkpoint_state, _)| checkpoint_state.loaded),
    );
    sources.extend(
        batch
            .sync_state
            .transfers
            .get(&audience)
            .into_iter()
            .flat_map(Transfer::manifests),
    );
    sources
        .into_iter()
        .any(|manifest| batch.sync_state.is_voided(audience, manifest))
}
