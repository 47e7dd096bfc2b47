//! Following a log that an earlier release has restarted, for a device that had read the part which was lost.
//!
//! The device reads that log from the start, sends its own writes again, and lists as voided the other rows
//! that it does not find there.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, FirstSigned, Keyring, Position, Rosters, WriteId,
    codec::decode_start,
    message::{Mark, PositionedEntry},
};

use crate::{
    Error, Event, Result, Syncer,
    storage::{Database, Durability, Item, Sql, held_over, outbox},
    sync::{
        connection::greeting::{ConnectionPurpose, Invited},
        copies::hidden_circles,
        load::first_trim_points,
        receive::{batch::ReceiveBatch, expected_writes, reopened, writes},
        recovery::{
            is_a_known_admins, is_revoked_in, keeps_the_custodian, leave_for_restarted_log,
        },
    },
};

/// The record that starts with the restarts of the logs which the device has left.
const SEEN: &str = "recovery";

/// The restarts in every log that the device has followed. None of them can make it rewind.
fn seen(database: &Database, rosters: &Rosters) -> Result<BTreeSet<WriteId>> {
    let select = "SELECT value FROM circlestore__meta WHERE name = ?";
    let record: Option<Vec<u8>> = database.select(select, [SEEN], |row| row.get(0))?.pop();
    let earlier = record
        .map(|it| decode_start::<BTreeSet<WriteId>>(&it))
        .transpose()?;
    let mut seen = earlier.unwrap_or_default();
    seen.extend(rosters.restarts().all().iter().map(|it| it.id));
    Ok(seen)
}

fn has_seen(syncer: &Syncer, restart: WriteId) -> Result<bool> {
    let rosters = &syncer.sync_state.rosters;
    (syncer.device.lock()).read(|it| Ok(seen(it, rosters)?.contains(&restart)))
}

/// Whether a write may have reached a lost log, so that another device may have given it back.
pub(in crate::sync) fn may_be_given_back(rosters: &Rosters, item: &Item) -> bool {
    let is_older = (rosters.restarts().latest()).is_some_and(|it| item.made_at < it.position);
    item.write_sequence.is_some() && item.may_be_signed && is_older
}

/// Follows a relay's word that it lacks what the device has read. If the device might be let follow that
/// log, its next connection reads the rosters. `restart` is the latest that the relay claims to have.
pub(in crate::sync) fn look_at_restored_log(
    syncer: &mut Syncer,
    restart: Option<WriteId>,
) -> Result<()> {
    if restart.map_or(Ok(true), |it| has_seen(syncer, it))? {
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
            if has_passed(rosters, *position) {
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

/// Whether these rosters have a change from an unread restart's position on. That shows them to be another log's,
/// since this one would have sent the restart first.
fn has_passed(rosters: &Rosters, restart: Position) -> bool {
    last_changes(rosters).any(|(_, last)| last >= restart)
}

/// A log's latest restart, if the device has yet to leave its own history for it.
pub(in crate::sync) fn missed_in(syncer: &Syncer, restored: &Rosters) -> Result<Option<WriteId>> {
    let former = &syncer.sync_state.rosters;
    Ok(match restored.restarts().latest() {
        Some(it) if has_passed(former, it.position) && !has_seen(syncer, it.id)? => Some(it.id),
        _ => None,
    })
}

/// Where each roster's last change is.
fn last_changes(rosters: &Rosters) -> impl Iterator<Item = (Audience, Position)> {
    let circles = rosters.circles().map(|(it, _)| it.into());
    (circles.chain([Audience::Store])).filter_map(|it| Some((it, rosters.chain(it)?.last())))
}

pub(in crate::sync) fn has_read(rosters: &Rosters, restart: WriteId) -> bool {
    rosters.restarts().all().iter().any(|it| it.id == restart)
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
    let is_restarted = match restored.restarts().latest() {
        Some(it) => !has_seen(syncer, it.id)? && is_trusted(it.author) && is_signed(it.id),
        None => false,
    };
    if !keeps_the_custodian(former, restored) {
        return Err(Error::RelayRolledBack);
    }
    // A device that the restored log has revoked is shown nothing after that.
    let is_revoked = is_revoked_in(former, restored, shown.last_actor, me);
    if !(is_restarted || is_revoked) {
        // A device that is only behind need not know the restarting admin as one.
        let (unchecked, restarts) = (&mut syncer.greeting.unchecked, restored.restarts().all());
        let mut unread = restarts.iter().filter(|it| !has_read(former, it.id));
        let may_be_behind = unread.all(|it| it.position > unchecked.cursor);
        unchecked.passes = unchecked.looks_at.take().filter(|_| may_be_behind);
        return unchecked.passes.map(drop).ok_or(Error::RelayRolledBack);
    }
    tracing::warn!(head = %head.position, "the device leaves its history for a restored log");
    syncer.transact_with(Durability::Durable, |batch| {
        rewind(batch, restored, head.position)
    })
}

fn rewind(batch: &mut ReceiveBatch<'_>, restored: &Rosters, head: Position) -> Result<()> {
    leave_for_restarted_log(batch, head)?;
    let mut seen = seen(batch.database, &batch.sync_state.rosters)?;
    seen.extend(restored.restarts().all().iter().map(|it| it.id));
    batch.database.put(SEEN, &seen)?;
    batch.database.rows().loose_rows().check_audiences()?;
    held_over::keep(
        batch.database,
        Audience::Store,
        batch.database.rows_position()?,
    )?;
    reopened::forget(batch.database)?;
    expected_writes::forget(batch.database)?;

    batch.database.forget(UNCONFIRMED)?;
    writes::replay_store(batch)?;
    // Taking the circles out of view has just noted the trim points of the log that is lost.
    first_trim_points::forget(batch.database)?;
    // A link says nothing of the restored log, whose changes before the restart may contradict it.
    (batch.database.keys()).keep_expected_circles(&Default::default())?;
    hidden_circles::forget_tallies(batch)?;
    batch.database.directory().clear()?;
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

    batch.events.push(Event::Progress {
        audience: Audience::Store,
        position: Position::START,
        head,
    });
    Ok(())
}
