//! What the sealing of an entry is lent, and what it builds on.

use circlestore_protocol::{Composer, Identity, Position, Stamp, WriteId};

use super::pauses::ServedItem;
use crate::{
    Device,
    entropy::Random,
    storage::Database,
    sync::{replica::Replica, session::outgoing::Outgoing, state::SyncState},
};

/// What sending may use of the rest of the syncer.
pub(super) struct SendContext<'a> {
    pub device: &'a Device,
    pub identity: &'a Identity,
    pub sync_state: &'a SyncState,
    pub outgoing: &'a mut Outgoing,
}

impl<'a> SendContext<'a> {
    pub fn composer(&self) -> Composer<'a> {
        Composer {
            identity: self.identity,
            rosters: &self.sync_state.rosters,
            keyring: &self.sync_state.keyring,
        }
    }

    pub fn random(&self) -> Random<'a> {
        self.device.random()
    }

    pub fn new_id(&self) -> WriteId {
        WriteId(self.random().bytes())
    }

    pub fn of(replica: &'a mut Replica) -> Self {
        Self {
            device: &replica.device,
            identity: &replica.identity,
            sync_state: &replica.sync_state,
            outgoing: &mut replica.session.outgoing,
        }
    }
}

/// What entries are built on.
#[derive(Clone, Copy)]
pub(in crate::sync) struct Basis {
    pub now_ms: u64,
    pub last: Stamp,
    pub cursor: Position,
    /// The data cursor. The outbox's writes are converted to the schema that holds there.
    pub folded: Position,
    /// Whether the item in hand was made offline.
    pub queued: bool,
    pub served: Option<ServedItem>,
}

impl Basis {
    pub fn of(database: &Database, now_ms: u64) -> Self {
        Self {
            now_ms,
            last: database.progress().last,
            cursor: database.progress().roster.position,
            folded: database.progress().data.position,
            queued: false,
            served: None,
        }
    }
}
