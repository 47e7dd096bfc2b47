//! Following a log that an earlier release has restarted, for a device that had read the part which was lost.
//!
//! The device reads that log from the start, sends its own writes again, and lists as voided the other rows
//! that it does not find there.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, FirstSigned, Keyring, Position, Rosters, WriteId,
    codec::decode_start,
    message::{Mark, PositionedEntry, ToDevice},
};

use super::{reports, trust};
use crate::{
    Error, Event, Result, Tampering,
    storage::{Database, Durability, Sql, held_over, outbox},
    sync::{
        audiences::{first_trim_points, rereading},
        batch::Batch,
        inbound::shown_rosters::Invited,
        losses::following,
        outcomes::{expected_writes, kept_tallies, reopened},
        replica::Replica,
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

fn has_seen(replica: &Replica, restart: WriteId) -> Result<bool> {
    let rosters = &replica.sync_state.rosters;
    (replica.device.lock()).read(|it| Ok(seen(it, rosters)?.contains(&restart)))
}

/// A connection that reads the rosters of such a log. The device's own keys stand in the place of a code.
pub(in crate::sync) struct RestartedLog(Box<Invited>);

impl RestartedLog {
    /// Follows a relay's word that it lacks what the device has read, unless the device could not be let follow that log.
    /// `restart` is the latest that the relay claims to have.
    pub fn look_at(replica: &Replica, restart: Option<WriteId>) -> Result<Self> {
        if restart.map_or(Ok(true), |it| has_seen(replica, it))? {
            return Err(Error::RelayRolledBack);
        }
        Ok(Self(Invited::new(
            replica.device.store(),
            (*replica.identity).clone(),
        )))
    }

    /// Takes in a message that follows the challenge. Once the rosters are complete, it returns how far they go.
    pub fn hear(&mut self, message: ToDevice) -> Result<Option<Mark>> {
        match message {
            ToDevice::Parted => return Err(Error::RelayRestored),
            ToDevice::Welcome { head, .. } => return Ok(Some(head)),
            ToDevice::Rosters { entries, .. } => self.0.read(entries)?,
            ToDevice::SnapshotBytes(bytes) => self.0.snapshot_pieces.add(&bytes)?,
            ToDevice::Snapshots(copies) => self.0.adopt(copies)?,
            ToDevice::Own(_)
            | ToDevice::OwnProofs(_)
            | ToDevice::OwnWrites(..)
            | ToDevice::KeepKeys(_)
            | ToDevice::ChangesDue(_)
            | ToDevice::Offer(_)
            | ToDevice::Probe(_) => {}
            _ => return Err(Tampering::Nonsense.into()),
        }
        Ok(None)
    }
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

impl Unchecked {
    pub fn note_hello(&mut self, replica: &mut Replica, cursor: Position) -> Result<()> {
        let stored = replica.device.lock().read(|it| it.get(UNCONFIRMED))?;
        (self.cursor, self.looks_at) = (cursor, None);
        self.changes = stored.unwrap_or_default();
        let mut changes = self.changes.clone();
        for (audience, last) in reports::last_changes(&replica.sync_state.rosters) {
            if Position::START < cursor && cursor < last {
                changes.entry(audience).or_insert(last);
            }
        }
        self.set_unconfirmed(replica, changes)
    }

    fn set_unconfirmed(
        &mut self,
        replica: &mut Replica,
        changes: BTreeMap<Audience, Position>,
    ) -> Result<()> {
        if changes != self.changes {
            (replica.device.lock())
                .write(Durability::Durable, |it| it.put(UNCONFIRMED, &changes))?;
            self.changes = changes;
        }
        Ok(())
    }

    /// Follows a relay's word that its log has this restart, and that it cannot check the device's cursor.
    pub fn require_read(
        &mut self,
        replica: &mut Replica,
        restart: WriteId,
    ) -> Result<Option<RestartedLog>> {
        if has_read(&replica.sync_state.rosters, restart) || self.passes == Some(restart) {
            return Ok(None);
        }
        self.looks_at = Some(restart);
        RestartedLog::look_at(replica, Some(restart)).map(Some)
    }

    /// Looks at a restart among these changes, if the device may have some of another log.
    pub fn look_among(
        &mut self,
        replica: &mut Replica,
        entries: &[PositionedEntry],
    ) -> Result<Option<RestartedLog>> {
        let (rosters, mut unconfirmed) = (&replica.sync_state.rosters, self.changes.clone());
        let mut unread = None;
        for PositionedEntry { position, entry } in entries {
            let Some(roster) = entry.roster() else {
                continue;
            };
            if roster.change.begins_a_restart() && !has_read(rosters, entry.stamp.id) {
                if has_passed(rosters, *position) {
                    return RestartedLog::look_at(replica, Some(entry.stamp.id)).map(Some);
                }
                unread = Some(entry.stamp.id);
            } else if unconfirmed.get(&roster.audience) == Some(position)
                && FirstSigned::of(entry).map(|it| it.stamp.number)
                    <= Some(rosters.last_number(roster.audience, entry.actor()))
            {
                unconfirmed.remove(&roster.audience);
            }
        }
        let is_in_doubt = !unconfirmed.is_empty() && self.passes.is_none();
        self.set_unconfirmed(replica, unconfirmed)?;
        match unread.filter(|_| is_in_doubt) {
            Some(restart) => self.require_read(replica, restart),
            None => Ok(None),
        }
    }

    /// Rewinds, if the verified rosters of the restored log allow that.
    pub fn follow_if_restarted(
        &mut self,
        replica: &mut Replica,
        RestartedLog(shown): RestartedLog,
        head: Mark,
    ) -> Result<()> {
        let (former, restored, me) = (
            &replica.sync_state.rosters,
            &shown.rosters,
            replica.identity.id(),
        );
        // Only the rosters that the device has already can tell a restore from an admin who has been revoked,
        // and whom a relay has helped to a log from before that.
        let is_trusted = |device| trust::is_a_known_admins(former, restored, device);
        // A restart that only a snapshot tells of is that snapshot's signer's word.
        let is_signed = |id| shown.last_restart == Some(id) || shown.signer.is_some_and(is_trusted);
        let is_restarted = match restored.restarts().latest() {
            Some(it) => !has_seen(replica, it.id)? && is_trusted(it.author) && is_signed(it.id),
            None => false,
        };
        if !trust::keeps_the_custodian(former, restored) {
            return Err(Error::RelayRolledBack);
        }
        // A device that the restored log has revoked is shown nothing after that.
        let is_revoked = trust::is_revoked_in(former, restored, shown.last_actor, me);
        if !(is_restarted || is_revoked) {
            // A device that is only behind need not know the restarting admin as one.
            let restarts = restored.restarts().all();
            let mut unread = restarts.iter().filter(|it| !has_read(former, it.id));
            let may_be_behind = unread.all(|it| it.position > self.cursor);
            self.passes = self.looks_at.take().filter(|_| may_be_behind);
            return self.passes.map(drop).ok_or(Error::RelayRolledBack);
        }
        tracing::warn!(head = %head.position, "the device leaves its history for a restored log");
        replica.transact_with(Durability::Durable, |batch| {
            rewind(batch, restored, head.position)
        })
    }
}

/// The record of each roster's last change that a connection which was cut short has left beyond the device's cursor,
/// until a relay sends it again. A relay checks only the cursor.
const UNCONFIRMED: &str = "unconfirmed changes";

/// Whether these rosters have a change from an unread restart's position on. That shows them to be another log's,
/// since this one would have sent the restart first.
fn has_passed(rosters: &Rosters, restart: Position) -> bool {
    reports::last_changes(rosters).any(|(_, last)| last >= restart)
}

/// A log's latest restart, if the device has yet to leave its own history for it.
pub(super) fn missed_in(replica: &Replica, restored: &Rosters) -> Result<Option<WriteId>> {
    let former = &replica.sync_state.rosters;
    Ok(match restored.restarts().latest() {
        Some(it) if has_passed(former, it.position) && !has_seen(replica, it.id)? => Some(it.id),
        _ => None,
    })
}

pub(super) fn has_read(rosters: &Rosters, restart: WriteId) -> bool {
    rosters.restarts().all().iter().any(|it| it.id == restart)
}

fn rewind(batch: &mut Batch<'_>, restored: &Rosters, head: Position) -> Result<()> {
    following::leave_for_restarted_log(batch, head)?;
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
    rereading::replay_store(batch)?;
    // Taking the circles out of view has just noted the trim points of the log that is lost.
    first_trim_points::forget(batch.database)?;
    // A link says nothing of the restored log, whose changes before the restart may contradict it.
    (batch.database.keys()).keep_expected_circles(&Default::default())?;
    kept_tallies::forget_tallies(batch)?;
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
