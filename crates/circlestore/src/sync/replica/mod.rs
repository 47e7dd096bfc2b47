//! The device's copy of the store, and the one way in which syncing changes it: a transaction.
//!
//! The parts that send, load, publish and recover are lent a [`Replica`], and so cannot reach each other through it.

mod commit;
mod directory;

use std::sync::Arc;

use circlestore_protocol::{Audience, Identity, Position, Rosters};

use super::{
    batch::Batch,
    outcomes::items,
    session::{Session, phase::EndReason, relay_clock::RelayClock},
    signal::Signal,
    state::SyncState,
    upkeep::Upkeep,
};
use crate::{
    CheckpointRules, Device, Event, ItemState, Result,
    storage::{Database, Durability, LockedDatabase, Sql, age_clock, old_copy, staging},
};

/// The most entries of its own that a device reads between two durable commits. Relays keep many more receipts.
const ENTRIES_BETWEEN_SYNCS: u64 = 256;

/// The database, its mirror in memory, and the session that feeds it.
pub(in crate::sync) struct Replica {
    pub device: Device,
    /// The keys that the present connection is under.
    pub identity: Arc<Identity>,
    pub sync_state: SyncState,
    pub session: Session,
    pub clock: RelayClock,
    pub rules: CheckpointRules,
    pub upkeep: Upkeep,
    /// Those that the syncer has yet to route.
    pub signals: Vec<Signal>,
    /// A transaction failed, so what is in memory may be ahead of what is on disk.
    ahead_of_disk: bool,
    /// A commit has given up the staging copy, whose file cannot be wiped while it is open.
    awaits_closing: bool,
}

impl Replica {
    /// Reads the device's rosters and keys.
    pub fn load(device: &Device) -> Result<Self> {
        Ok(Self {
            upkeep: Upkeep::new(device),
            sync_state: read_state(device)?,
            device: device.clone(),
            identity: device.identity(),
            session: Session::default(),
            clock: RelayClock::default(),
            rules: CheckpointRules::default(),
            signals: Vec::new(),
            ahead_of_disk: false,
            awaits_closing: false,
        })
    }

    pub fn is_ahead_of_disk(&self) -> bool {
        self.ahead_of_disk
    }

    /// Reads back from disk what a failed transaction may have changed in memory.
    pub fn recover(&mut self) -> Result<()> {
        if self.ahead_of_disk {
            let mut sync_state = read_state(&self.device)?;
            sync_state.retry_states = std::mem::take(&mut self.sync_state.retry_states);
            self.sync_state = sync_state;
            self.ahead_of_disk = false;
        }
        Ok(())
    }

    /// Runs a transaction that the log can give again if a power cut undoes it.
    pub fn transact(&mut self, work: impl FnOnce(&mut Batch<'_>) -> Result<()>) -> Result<()> {
        // A founder whom a power cut took back to before her pin would have to load her own rows.
        let durability = match self.session.owes_first_rows() {
            true => Durability::Durable,
            false => Durability::Recomputable,
        };
        self.transact_with(durability, work)
    }

    /// After an error, call [`Self::recover`] before the next.
    pub fn transact_with(
        &mut self,
        durability: Durability,
        work: impl FnOnce(&mut Batch<'_>) -> Result<()>,
    ) -> Result<()> {
        self.ahead_of_disk = true;
        let (device, was_staged) = (self.device.clone(), self.sync_state.staged.is_some());
        let (mut locked, mut has_entries_to_sync) = (device.lock(), false);
        // A write that a crash has left in the old copy is sent by this syncer, whatever the app does. The rest can wait.
        if let Err(error) = old_copy::following::catch_up(&mut locked) {
            tracing::warn!(%error, "the old copy has not caught up");
        }
        let events = locked.write(durability, |database| {
            let (before, was_idle) = (
                database.progress().last.number,
                database.outbox().items().is_empty(),
            );
            if self.session.relay_unix_ms > 0 {
                age_clock::advance(database, self.session.relay_unix_ms)?;
            }
            let events = self.run_batch(database, work)?;
            // A device that a power cut takes back past more of its entries than the relay has receipts for looks like
            // a restored backup, and gives up what it has queued. Entries from no outbox, such as a keeper's pins,
            // come with no durable commit of their own.
            let after = database.progress().last.number;
            has_entries_to_sync = was_idle && after != before
                || after / ENTRIES_BETWEEN_SYNCS != before / ENTRIES_BETWEEN_SYNCS;
            Ok(events)
        })?;
        let followed = self.follow_commit(locked, events, has_entries_to_sync);
        self.awaits_closing |= was_staged && self.sync_state.staged.is_none();
        if !self.ahead_of_disk && !self.awaits_closing {
            self.wipe_traces();
        }
        followed
    }

    /// Puts a staging copy in use, in one transaction with `work`. The outer error means that the switch has failed, and
    /// the inner that it stands but could not be made durable.
    pub fn switch_to(
        &mut self,
        mut copy: Database,
        work: impl FnOnce(&mut Batch<'_>) -> Result<()>,
    ) -> Result<Result<()>> {
        self.ahead_of_disk = true;
        let device = self.device.clone();
        let mut locked = device.lock();
        let switched = staging::switch_to(&mut locked, &mut copy, |database| {
            self.run_batch(database, work)
        });
        let events = switched.inspect_err(|_| self.session.end(EndReason::StagingCopyAbandoned))?;
        tracing::info!("the staging copy has been switched in");
        self.session.note_loaded();
        // A browser can have only one connection to a file, and the app's live queries are about to open this one.
        let is_kept = locked
            .read(|it| old_copy::number(it))
            .is_ok_and(|it| it.is_some());
        let copy = Some(copy).filter(|_| !is_kept);
        let followed = self.follow_commit(locked, events, false);
        // The old file goes only now, with no lock held, since closing and deleting it take time.
        drop(copy);
        self.upkeep.note_traces();
        self.wipe_traces();
        Ok(followed)
    }

    /// A batch in a staging copy's open transaction. It may change only synced rows, so nothing is saved at its end.
    pub fn batch_in<'a>(&'a mut self, database: &'a mut Database) -> Batch<'a> {
        Batch::new(
            &self.device,
            database,
            &mut self.sync_state,
            &mut self.session,
            &mut self.signals,
        )
    }

    /// Says that no staging copy is open.
    pub fn note_copy_closed(&mut self) {
        if std::mem::take(&mut self.awaits_closing) {
            self.wipe_traces();
        }
    }

    /// As [`crate::Syncer::finish_purges`].
    pub fn finish_purges(&mut self, now_ms: u64) -> Result<()> {
        if self.ahead_of_disk {
            return Ok(());
        }
        let (sync_state, me) = (&self.sync_state, self.identity.id());
        (self.upkeep).finish_purges(&self.device, sync_state.revoked, now_ms, |database| {
            items::expects_leftovers(database, sync_state, me)
        })
    }

    /// Whether the device's user is on hold in an audience.
    pub fn is_on_hold(&self, audience: Audience) -> bool {
        (self.sync_state.rosters).is_on_hold(self.identity.id(), audience, Rosters::NOW)
    }

    /// How far the rosters are complete.
    pub fn roster_cursor(&self) -> Result<Position> {
        (self.device.lock()).read(|database| Ok(database.progress().roster.position))
    }

    fn run_batch(
        &mut self,
        database: &mut Database,
        work: impl FnOnce(&mut Batch<'_>) -> Result<()>,
    ) -> Result<Vec<Event>> {
        let mut batch = Batch::new(
            &self.device,
            database,
            &mut self.sync_state,
            &mut self.session,
            &mut self.signals,
        );
        work(&mut batch)?;
        commit::finish(&mut batch, &mut self.upkeep)
    }

    fn follow_commit(
        &mut self,
        mut locked: LockedDatabase,
        events: Vec<Event>,
        must_sync: bool,
    ) -> Result<()> {
        if events
            .iter()
            .any(|event| matches!(event, Event::Copied { .. }))
        {
            self.device.refresh_identity(&locked)?;
        }
        self.ahead_of_disk = false;
        // A power cut must not take back a circle that the app has been shown and may write to, nor
        // the device's new id, nor a rejection.
        let must_last = |event: &Event| match event {
            Event::Outbox { state, .. } => *state == ItemState::Rejected,
            _ => matches!(event, Event::Circle { .. } | Event::Copied { .. }),
        };
        let synced = (must_sync || events.iter().any(must_last)).then(|| {
            locked.write(Durability::Durable, |database| {
                database.put("circles shown at", &self.device.random().bytes::<8>())
            })
        });
        // The commit stands even if that has failed, so the app must hear of it.
        self.device.announce(locked, events);
        synced.unwrap_or(Ok(()))
    }

    fn wipe_traces(&mut self) {
        (self.upkeep).wipe_traces(&self.device, self.sync_state.revoked);
    }
}

fn read_state(device: &Device) -> Result<SyncState> {
    device.lock().read(|database| {
        device.refresh_identity(database)?;
        SyncState::load(database, device.store())
    })
}
