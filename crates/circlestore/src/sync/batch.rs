//! One transaction of the syncer's. The app sees all of it or none.
//!
//! A [`Batch`] reaches the database, its mirror in memory, and what the session has been told. It cannot reach the parts that
//! send, load or publish. What concerns those it says in [`Signal`]s.

use std::{collections::BTreeSet, sync::Arc};

use circlestore_protocol::{
    Audience, Chain, CircleId, DeviceId, Identity, Position, RowKey, UserId,
};

use super::{session::Session, signal::Signal, state::SyncState};
use crate::{
    Device, Event, Result,
    entropy::Random,
    storage::{CheckpointState, Database, rebase},
};

pub(super) struct Batch<'a> {
    pub identity: Arc<Identity>,
    pub random: Random<'a>,
    pub database: &'a mut Database,
    pub sync_state: &'a mut SyncState,
    pub session: &'a mut Session,
    /// The app is told of these after the commit.
    pub events: Vec<Event>,
    pub unsaved: Unsaved,
    /// They are routed even if the transaction fails, since it may have ended the session or given up a download.
    pub signals: &'a mut Vec<Signal>,
    /// The migration that is next in the log, if a staging copy has run it on these rows already.
    pub migrated: Option<MigrationVerdict>,
}

pub(in crate::sync) struct MigrationVerdict {
    pub position: Position,
    /// The name of the reason why it has lost, if it has.
    pub loss: Option<&'static str>,
}

/// What is written once, at the end of the batch.
#[derive(Default)]
pub(in crate::sync) struct Unsaved {
    /// A write that [may hold strays](Task::may_hold_strays) has left the queue without applying,
    /// or the seed has been replaced.
    pub has_strays: bool,
    /// A key or the seed has been dropped.
    pub has_old_keys: bool,
    pub users: BTreeSet<UserId>,
    pub codes: BTreeSet<DeviceId>,
    pub has_settings: bool,
    pub members: BTreeSet<CircleId>,
    /// The circles whose members are as they were, and whose removals may no longer be open.
    pub removals: BTreeSet<CircleId>,
    pub held: BTreeSet<CircleId>,
    pub transfers: BTreeSet<Audience>,
    pub purged: BTreeSet<Audience>,
    pub has_unused_files: bool,
    /// A store that has resumed has had roster changes, or a doubt has ended.
    pub has_resumes: bool,
    /// The circles that this device does not hold, and of which it has only now let go of a key or
    /// an own write.
    pub outlived: BTreeSet<Audience>,
    /// The rows of the rosters that have changed.
    pub rosters: BTreeSet<RowKey>,
}

impl<'a> Batch<'a> {
    pub fn new(
        device: &'a Device,
        database: &'a mut Database,
        sync_state: &'a mut SyncState,
        session: &'a mut Session,
        signals: &'a mut Vec<Signal>,
    ) -> Self {
        Self {
            identity: device.identity(),
            random: device.random(),
            database,
            sync_state,
            session,
            events: Vec::new(),
            unsaved: Unsaved::default(),
            signals,
            migrated: None,
        }
    }

    /// Leaves only confirmed rows in the tables, until the end of the batch.
    pub fn take_writes_off(&mut self) -> Result<()> {
        rebase::take_writes_off(self.database)
    }

    pub fn report_progress(&mut self, audience: Audience, position: Position) {
        self.events.push(Event::Progress {
            audience,
            position,
            head: self.session.head().max(position),
        });
    }

    /// The checkpoint state and the chain of an audience that this device holds.
    pub fn checkpoint_state(
        &mut self,
        audience: Audience,
    ) -> Option<(&mut CheckpointState, &mut Chain)> {
        let Some(circle) = audience.circle() else {
            let progress = self.database.progress_mut();
            return Some((&mut progress.checkpoint_state, &mut progress.chain));
        };
        self.unsaved.held.insert(circle);
        self.sync_state
            .held
            .get_mut(&circle)
            .map(|held| (&mut held.checkpoint_state, &mut held.chain))
    }
}
