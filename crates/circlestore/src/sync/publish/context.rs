//! What publishing is lent, outside a transaction and inside one.

use crate::{
    CheckpointRules, Device, Event,
    entropy::Random,
    storage::Database,
    sync::{batch::Batch, replica::Replica, session::outgoing::Outgoing, state::SyncState},
};

/// What publishing and vouching may use of the rest of the syncer.
pub(super) struct PublishContext<'a> {
    pub device: &'a Device,
    pub sync_state: &'a SyncState,
    pub rules: CheckpointRules,
    /// The device may disconnect as soon as it is current, so nothing is put off.
    pub is_hurried: bool,
    pub outgoing: &'a mut Outgoing,
}

/// What an export may use of the open transaction.
pub(super) struct ExportContext<'a, 'r> {
    pub database: &'a mut Database,
    pub random: &'a mut Random<'r>,
    pub events: &'a mut Vec<Event>,
    pub outgoing: &'a mut Outgoing,
}

impl<'a> PublishContext<'a> {
    pub fn of(replica: &'a mut Replica, is_hurried: bool) -> Self {
        Self {
            device: &replica.device,
            sync_state: &replica.sync_state,
            rules: replica.rules,
            is_hurried,
            outgoing: &mut replica.session.outgoing,
        }
    }
}

impl<'a, 'r> ExportContext<'a, 'r> {
    pub fn of(batch: &'a mut Batch<'r>) -> Self {
        Self {
            database: batch.database,
            random: &mut batch.random,
            events: &mut batch.events,
            outgoing: &mut batch.session.outgoing,
        }
    }
}
