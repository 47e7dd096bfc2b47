//! Deciding whether to leave the history that the device has followed for a restored log, and leaving it.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, CoveredWrites, DeviceId, FirstSigned, Intent, Keyring, Position, Restart,
    RestartStep, Rosters, UserId, WriteId,
    message::{Mark, PositionedEntry, ToRelay},
};
use circlestore_rows::ReadThrough;

use super::{
    displaced, forgotten,
    forgotten_members::{self, ForgottenMembers},
    meanings, old_adds,
    recovery::{FormerSchema, Rewind},
    unreturned,
};
use crate::{
    AudienceState, Error, Event, Result, Syncer,
    storage::{Database, Durability, Item, Sql, Task, outbox, write_marks},
    sync::{
        connection::greeting::{ConnectionPurpose, Invited},
        load::first_trim_points,
        receive::{batch::ReceiveBatch, expected_writes, reopened, writes},
        send::hidden_circles,
    },
};

/// Follows a relay's word that it lacks what the device has read. If the device might be let follow that
/// log, its next connection reads the rosters. `restart` is the latest that the relay claims to have.
pub(in crate::sync) fn look_at_restored_log(
    syncer: &mut Syncer,
    restart: Option<WriteId>,
) -> Result<()> {
    let is_news = restart.is_some_and(|it| !syncer.sync_state.recovery.has_seen(it));
    if !is_news
        && !syncer
            .device
            .lock()
            .read(|it| Ok(queued_restart(it).is_some()))?
    {
        return Err(Error::RelayRolledBack);
    }
    let shown = Invited::new(syncer.device.store(), (*syncer.identity).clone());
    syncer
        .greeting
        .reconnect_as(&mut syncer.session, ConnectionPurpose::RestoredLog(shown));
    Ok(())
}

/// What a device knows of having read something that its relay cannot check. If it then meets a restart, it may have
/// followed the lost log, or may only be behind. It rewinds if it may, and otherwise goes on.
#[derive(Default)]
pub(in crate::sync) struct Unchecked {
    /// Its roster cursor when it last said hello.
    cursor: Position,
    /// As in [`UNCONFIRMED`].
    changes: BTreeMap<Audience, Position>,
    /// The restart for which it is reading the log's rosters.
    looks_at: Option<WriteId>,
    /// One for which it may not rewind.
    passes: Option<WriteId>,
}

/// The record of each roster's last change that a connection which was cut short has left beyond the device's cursor,
/// until a relay sends it again. A relay checks only the cursor.
const UNCONFIRMED: &str = "unconfirmed changes";

pub(in crate::sync) fn note_hello(syncer: &mut Syncer, cursor: Position) -> Result<()> {
    let stored = syncer.device.lock().read(|it| it.get(UNCONFIRMED))?;
    let unchecked = &mut syncer.greeting.unchecked;
    (unchecked.cursor, unchecked.looks_at) = (cursor, None);
    unchecked.changes = stored.unwrap_or_default();
    let mut changes = unchecked.changes.clone();
    for (audience, last) in last_changes(&syncer.sync_state.rosters) {
        if Position::START < cursor && cursor < last {
            changes.entry(audience).or_insert(last);
        }
    }
    set_unconfirmed(syncer, changes)
}

fn set_unconfirmed(syncer: &mut Syncer, changes: BTreeMap<Audience, Position>) -> Result<()> {
    if changes != syncer.greeting.unchecked.changes {
        (syncer.device.lock()).write(Durability::Durable, |it| it.put(UNCONFIRMED, &changes))?;
        syncer.greeting.unchecked.changes = changes;
    }
    Ok(())
}

/// Follows a relay's word that its log has this restart, and that it cannot check the device's cursor.
pub(in crate::sync) fn require_read(syncer: &mut Syncer, restart: WriteId) -> Result<()> {
    let unchecked = &mut syncer.greeting.unchecked;
    if has_read(&syncer.sync_state.rosters, restart) || unchecked.passes == Some(restart) {
        return Ok(());
    }
    unchecked.looks_at = Some(restart);
    look_at_restored_log(syncer, Some(restart))
}

/// Looks at a restart among these changes, and returns true, if the device may have some of another log.
pub(in crate::sync) fn looks_at_restart_among(
    syncer: &mut Syncer,
    entries: &[PositionedEntry],
) -> Result<bool> {
    let (rosters, mut unconfirmed) = (
        &syncer.sync_state.rosters,
        syncer.greeting.unchecked.changes.clone(),
    );
    let mut unread = None;
    for PositionedEntry { position, entry } in entries {
        let Some(roster) = entry.roster() else {
            continue;
        };
        if roster.change.begins_a_restart() && !has_read(rosters, entry.stamp.id) {
            // On this log it would have been sent that before any later change.
            if last_changes(rosters).any(|(_, last)| last >= *position) {
                return look_at_restored_log(syncer, Some(entry.stamp.id)).map(|()| true);
            }
            unread = Some(entry.stamp.id);
        } else if unconfirmed.get(&roster.audience) == Some(position)
            && FirstSigned::of(entry).map(|it| it.stamp.number)
                <= Some(rosters.last_number(roster.audience, entry.actor()))
        {
            unconfirmed.remove(&roster.audience);
        }
    }
    let is_in_doubt = !unconfirmed.is_empty() && syncer.greeting.unchecked.passes.is_none();
    set_unconfirmed(syncer, unconfirmed)?;
    match unread.filter(|_| is_in_doubt) {
        Some(restart) => require_read(syncer, restart).map(|()| true),
        None => Ok(false),
    }
}

/// Where each roster's last change is.
fn last_changes(rosters: &Rosters) -> impl Iterator<Item = (Audience, Position)> {
    let circles = rosters.circles().map(|(it, _)| it.into());
    (circles.chain([Audience::Store])).filter_map(|it| Some((it, rosters.chain(it)?.last())))
}

fn has_read(rosters: &Rosters, restart: WriteId) -> bool {
    rosters.restarts().all().iter().any(|it| it.id == restart)
}

/// The restart that this device's user has asked for, while it is not in the log.
pub(super) fn queued_restart(database: &Database) -> Option<&Item> {
    queued_step(database, RestartStep::Begin)
}

/// The first item that takes this step of a restart, and is not in the log.
pub(super) fn queued_step(database: &Database, step: RestartStep) -> Option<&Item> {
    let takes_it = |it: &&Item| matches!(it.task, Task::Change(Intent::Restart(of)) if of == step);
    database
        .outbox()
        .items()
        .iter()
        .filter(|it| it.saved.is_none())
        .find(takes_it)
}

/// For a device that joined after the backup was made, and whose enrolment nobody else has given back.
pub(in crate::sync) fn enrol_again(syncer: &mut Syncer) -> Result<()> {
    let (store, keys) = (syncer.device.store(), syncer.identity.keys());
    let own = syncer.device.lock().read(|database| {
        database
            .kept_entries()
            .find_change(|it| it.change.enrolling_keys() == Some(keys))
    })?;
    let submission = own
        .ok_or(Error::RelayRolledBack)?
        .enrol_again(store, &syncer.identity);
    let message = ToRelay::Enrol {
        store,
        token: None,
        submission,
    };
    syncer.greeting.reconnect_as(
        &mut syncer.session,
        ConnectionPurpose::EnrolAgain(message.into()),
    );
    Ok(())
}

/// Rewinds, if the verified rosters of the restored log allow that.
pub(in crate::sync) fn follow_if_restarted(
    syncer: &mut Syncer,
    shown: &Invited,
    head: Mark,
) -> Result<()> {
    syncer
        .greeting
        .reconnect_as(&mut syncer.session, ConnectionPurpose::Device);
    let (former, restored, me) = (
        &syncer.sync_state.rosters,
        &shown.rosters,
        syncer.identity.id(),
    );
    // Only the rosters that the device has already can tell a restore from an admin who has been revoked,
    // and whom a relay has helped to a log from before that.
    let is_trusted = |device| is_a_known_admins(former, restored, device);
    // A restart that only a snapshot tells of is that snapshot's signer's word.
    let is_signed = |id| shown.last_restart == Some(id) || shown.signer.is_some_and(is_trusted);
    let is_restarted = restored.restarts().latest().is_some_and(|it| {
        !syncer.sync_state.recovery.has_seen(it.id) && is_trusted(it.author) && is_signed(it.id)
    });
    let custodian = restored.store().custodian();
    if custodian.is_some()
        && former
            .store()
            .settled_custodian()
            .is_some_and(|it| it != custodian)
    {
        return Err(Error::RelayRolledBack);
    }
    // A device that the restored log has revoked is shown nothing after that.
    let user = restored.store().acting_user(me, Rosters::NOW);
    let revoked_at = restored.store().principal(me).and_then(|it| it.span.until);
    let is_revoked = revoked_at.is_some_and(|at| {
        restored
            .chain(Audience::Store)
            .is_some_and(|it| it.last() == at)
    }) && (shown.last_actor).is_some_and(|it| may_end(former, restored, it, me));
    let is_asked = syncer
        .device
        .lock()
        .read(|it| Ok(queued_restart(it).is_some()))?;
    if !(is_restarted
        || is_revoked
        || (is_asked && user.is_ok_and(|it| restored.store().is_admin(it))))
    {
        // A device that is only behind need not know the restarting admin as one.
        let (unchecked, restarts) = (&mut syncer.greeting.unchecked, restored.restarts().all());
        let mut unread = restarts.iter().filter(|it| !has_read(former, it.id));
        let may_be_behind = unread.all(|it| it.position > unchecked.cursor);
        unchecked.passes = unchecked.looks_at.take().filter(|_| may_be_behind);
        return unchecked.passes.map(drop).ok_or(Error::RelayRolledBack);
    }
    tracing::warn!(head = %head.position, "the device leaves its history for a restored log");
    // What it has kept is all that may be left of some writes.
    let mut ages = ages_of_changes(former, shown);
    let never_known =
        (syncer.device.lock()).read(|it| forgotten::never_known(it, former, restored))?;
    ages.too_new.extend(never_known);
    syncer.transact_with(Durability::Durable, |batch| {
        super::own_writes::note_last_entry(batch, shown.last_own)?;
        rewind(batch, restored, head.position, &ages)
    })
}

/// What a device can tell of when a restored log's roster changes were made.
struct Ages {
    /// Where that log has the first restart that the device has not read. The start, if it has none.
    restart: Position,
    /// The positions of the changes that the device's rosters cannot have forgotten.
    too_new: BTreeSet<Position>,
}

/// A change is too new to be forgotten if it was made to the store after the restart, or after the latest
/// snapshot in `former`. The restored log is the shorter, so a low position there does not make a change old.
fn ages_of_changes(former: &Rosters, shown: &Invited) -> Ages {
    let mut restarts = shown.rosters.restarts().all().iter();
    let restart = restarts.find(|it| !has_read(former, it.id));
    let changes = (shown.after_a_restart.iter()).filter(|(position, audience, first)| {
        restart.is_some_and(|it| it.position < *position)
            && match first {
                Some(first) => former.can_tell_if_logged(*audience, first),
                // An add that is sent again for lack of a receipt looks like a new one.
                None => *audience == Audience::Store,
            }
    });
    Ages {
        restart: restart.map_or(Position::START, |it| it.position),
        too_new: changes.map(|(position, ..)| *position).collect(),
    }
}

fn is_a_known_admins(former: &Rosters, restored: &Rosters, device: DeviceId) -> bool {
    known_user(former, restored, device).is_some_and(|it| former.store().is_admin(it))
}

/// Whose a device of `restored` is, if `former` has it as live, or has one that it was linked from. A
/// replacement code does not count: any admin of the restored log can make one for her.
fn known_user(former: &Rosters, restored: &Rosters, device: DeviceId) -> Option<UserId> {
    let principal = |id| restored.store().principal(id);
    // Each step leads to an earlier enrolment of the same user, so this ends.
    let chain = std::iter::successors(principal(device), |it| principal(it.sponsor()?));
    let (is, was) = chain
        .take_while(|it| !it.is_for_another())
        .find_map(|it| Some((it, former.store().principal(it.keys.id())?)))?;
    (is.keys == was.keys && was.span.until.is_none()).then_some(was.user)
}

/// Whether `actor`, which has ended this device in `restored`, could have done so in `former` too.
fn may_end(former: &Rosters, restored: &Rosters, actor: DeviceId, me: DeviceId) -> bool {
    let Some(user) = former.store().principal(me).map(|it| it.user) else {
        return false;
    };
    // A roster forgets only what has ended. Where `restored` has forgotten less, something that `former` lacks may be
    // one of those. Its position would prove nothing, since a relay can log an old entry late.
    let is_known_or_new = |id: DeviceId| {
        former.store().principal(id).is_some()
            || restored.horizon(Audience::Store) >= former.horizon(Audience::Store)
    };
    let is_a_good_replacement = |id: DeviceId| {
        let code = restored.store().principal(id);
        let code = code.filter(|it| it.user == user && it.is_for_another());
        let was = former.store().principal(id);
        code.and_then(|it| it.maker()).is_some_and(|it| is_a_known_admins(former, restored, it))
            && was.is_none_or(|it| it.span.until.is_none())
            && is_known_or_new(id)
            // This device then has the only copy of a circle.
            && !(restored.safely_replaced(id).is_some() && former.relies_on(user))
    };
    // No roster forgets an admin's devices, but `former` may have done so before she became one.
    let is_admin = |it| former.store().is_admin(it) && restored.store().was_ever_admin(it);
    let may_revoke = |it| is_admin(it) || (it == user && is_known_or_new(actor));
    known_user(former, restored, actor).is_some_and(may_revoke)
        || restored
            .store()
            .sponsor_of(actor)
            .is_some_and(is_a_good_replacement)
}

fn rewind(
    batch: &mut ReceiveBatch<'_>,
    restored: &Rosters,
    head: Position,
    ages: &Ages,
) -> Result<()> {
    batch.take_writes_off()?;
    // The rows from an earlier rewind stand for the present ones only if they have followed every write.
    for audience in batch.sync_state.recovery.with_former_rows() {
        if unreturned::have_fallen_behind(batch, audience)? {
            unreturned::give_up(batch, audience)?;
        }
    }
    set_aside(batch, restored, head, ages)?;

    let circles: Vec<_> = batch.sync_state.held.keys().copied().collect();
    reopened::forget(batch.database)?;
    expected_writes::forget(batch.database)?;
    forgotten::clear(batch.database)?;
    forgotten_members::clear(batch.database)?;
    batch.database.forget(UNCONFIRMED)?;
    writes::replay_store(batch)?;
    // Taking the circles out of view has just noted the trim points of the log that is lost.
    first_trim_points::forget(batch.database)?;
    // A link says nothing of the restored log, whose changes before the restart may contradict it.
    (batch.database.keys()).keep_expected_circles(&Default::default())?;
    hidden_circles::forget_tallies(batch)?;
    let shown = batch.database.directory().shown_circles()?;
    batch.database.directory().clear()?;
    // Each circle stays listed, so that the app is told to wait. One that the app has only just created has
    // nothing to wait for.
    for (audience, state, name) in shown {
        if let Some(circle) = audience.circle() {
            let state = if circles.contains(&circle) {
                AudienceState::Reloading
            } else {
                state
            };
            batch
                .database
                .directory()
                .show_circle(circle, name.as_deref(), state, None)?;
        }
    }
    batch
        .database
        .clear(&["_rosters", "_keys", "_held", "_awaited"])?;
    outbox::forget_receipts(batch.database, head)?;
    batch.database.begin_reading_again(head)?;
    let progress = batch.database.progress_mut();
    (progress.roster, progress.last, progress.checkpoint_state) = Default::default();
    let sync_state = &mut *batch.sync_state;
    (sync_state.rosters, sync_state.keyring) = (Rosters::new(restored.id()), Keyring::default());
    (
        sync_state.held,
        sync_state.loading,
        sync_state.retry_states,
        sync_state.unsettled,
    ) = Default::default();
    sync_state
        .recovery
        .note_restarts(batch.database, restored)?;
    batch.events.push(Event::Progress {
        audience: Audience::Store,
        position: Position::START,
        head,
    });
    Ok(())
}

/// Makes the kept entries owed, and copies the rows, since nobody may have the entries of some.
fn set_aside(
    batch: &mut ReceiveBatch<'_>,
    restored: &Rosters,
    head: Position,
    ages: &Ages,
) -> Result<()> {
    let (database, sync_state) = (&*batch.database, &mut *batch.sync_state);
    let (rows, former) = (database.rows(), &sync_state.rosters);
    let earlier = sync_state.recovery.latest();
    let mut absent = earlier.map(|it| it.absent.clone()).unwrap_or_default();
    let (forgotten, me) = (ForgottenMembers::load(database)?, batch.identity.id());
    let restart = Some(ages.restart).filter(|it| *it > Position::START);
    let span = (restart.unwrap_or(head), head);
    absent.extend(former, restored, span, (&ages.too_new, &forgotten), me);
    // Forgotten ids count only if the backup is older than the roster remembers. Most are used codes, so counting
    // them always would put out newcomers in nearly every store.
    let horizon = former.horizon(Audience::Store);
    if horizon >= span.0 {
        let (.., ids) = forgotten::up_to(database, horizon)?;
        absent.former_managers.add_forgotten(former, restored, &ids);
    }
    old_adds::note_rewind(database, (former, restored), me)?;
    let mut circle_tables = (earlier.map(|it| it.circle_tables.clone())).unwrap_or_default();
    for (table, origin) in rows.originals().of_circle_tables() {
        circle_tables.entry(table).or_insert(origin);
    }
    let schema = match earlier.filter(|_| !sync_state.recovery.with_former_rows().is_empty()) {
        Some(earlier) => earlier.schema.clone(),
        None => FormerSchema {
            migrations: rows.originals().migrations()?,
            rewrites: rows.originals().rewrites(),
        },
    };
    let has_former_rows = !sync_state.recovery.with_former_rows().is_empty();
    meanings::note_rewind(database, has_former_rows)?;
    super::covered::note_lost_log(database)?;

    let devices = former.store().principals().filter(|(_, it)| it.is_device());
    let devices: std::collections::BTreeMap<_, _> =
        devices.map(|(id, it)| (it.span.from, id)).collect();
    let reached = database.progress().data.position;
    let read = ReadThrough {
        restarts: former.restarts().all().len().try_into().unwrap_or(u32::MAX),
        position: reached,
    };
    rows.former_state().check_audiences()?;
    rows.former_state().keep_again(read)?;
    let own_times = outbox::times_of_items(database)?;
    let mut marks = database.kept_entries().take_marks()?;
    // An earlier restart may have restated writes between the marked ones, and this log could have those again.
    let is_behind_both =
        |it: &Restart| it.until.is_some() && restored.restarts().all().contains(it);
    if has_former_rows || !former.restarts().all().iter().all(is_behind_both) {
        marks.clear();
    }
    let ready = sync_state
        .held
        .iter()
        .filter(|(_, held)| held.load.is_none());
    for audience in ready
        .map(|(circle, _)| Audience::from(*circle))
        .chain([Audience::Store])
    {
        let numbers = rows.sequences().author_sequences(audience)?;
        let writers = numbers.iter().filter(|(_, it)| it.write_count > 0);
        let mut authors = Vec::new();
        for (enrolled, it) in writers {
            let Some(&author) = devices.get(&enrolled) else {
                continue;
            };
            let covered = CoveredWrites {
                author,
                write_sequence: it.write,
                count: it.write_count,
            };
            let mut latest = rows.sequences().latest_write(audience, enrolled)?;
            latest.is_certain |= author == batch.identity.id() && own_times.contains(&latest.time);
            authors.push((covered, latest));
        }
        rows.former_state().keep(audience, &authors, read)?;
        for (CoveredWrites { author, .. }, _) in authors {
            for mut write in marks
                .remove(&write_marks::writer(audience, author))
                .unwrap_or_default()
            {
                // The device keeps a write of its own that it has not read without the number before it.
                if write.previous == 0 && displaced::is_own(database, &batch.identity, author) {
                    write.previous = write.write_sequence.saturating_sub(1);
                }
                rows.former_state().note_held(audience, author, write)?;
            }
        }
    }
    unreturned::note_rewind(database, former, restored, ages.restart)?;
    rows.former_state().keep_deaths(head)?;
    super::correcting::note_rewind(database, former)?;
    super::last_copy::note_rewind(database, former, restored)?;

    let rewind = Rewind {
        unix_ms: database.unix_ms(),
        has_given: false,
        absent,
        schema,
        circle_tables,
    };
    let user = database.progress().user;
    let is_admin =
        queued_restart(database).is_some() || user.is_some_and(|it| former.store().is_admin(it));
    if is_admin {
        rows.lost_deletes().keep(read.restarts)?;
    }
    let rewinds = (sync_state.recovery).note_rewind(database, rewind, is_admin)?;
    super::handover::note_rewind(database, rewinds, former)?;
    super::own_writes::note_rewind(database, rewinds, former, restored, head)?;
    database.put(
        super::recovery::FORMER_DELETES,
        &rows.former_deletes(reached)?,
    )?;
    super::reordering::note_rewind(database, former, restored)?;
    database.kept_entries().owe_all(rewinds, |audience, entry| {
        Ok(rows.losses().loss_of(
            audience,
            entry.author,
            entry.stamp.id,
            Position::START..=reached,
        )?)
    })
}

/// Takes up the former keys that the rosters now commit to, and returns their audiences. Whoever gives back
/// this device's place in a circle may be an admin, who has no key to wrap for it.
pub(in crate::sync) fn adopt_former_keys(batch: &mut ReceiveBatch<'_>) -> Result<Vec<Audience>> {
    let (sync_state, mut gained) = (&mut *batch.sync_state, Vec::new());
    if sync_state.recovery.latest().is_none() {
        return Ok(gained);
    }
    for (audience, epoch, key) in batch.database.kept_entries().former_keys()? {
        let record = sync_state
            .rosters
            .epochs(audience)
            .and_then(|it| it.get(epoch));
        if sync_state.keyring.get(audience, epoch).is_none()
            && record.is_some_and(|it| it.commitment == key.commitment(audience, epoch))
            && sync_state
                .rosters
                .access(batch.identity.id(), audience, Rosters::NOW)
                .is_some()
        {
            batch.database.keys().keep_key(audience, epoch, &key)?;
            sync_state.keyring.restore(audience, epoch, key);
            gained.push(audience);
        }
    }
    gained.dedup();
    Ok(gained)
}
