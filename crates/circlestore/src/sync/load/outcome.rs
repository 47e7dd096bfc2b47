//! What a load has found, which it keeps to itself until it arrives.

use circlestore_protocol::{Audience, CircleId, DeviceId, Position, VerifiedEntry, WriteId};
use circlestore_rows::Loss;
use serde::{Deserialize, Serialize};

use super::migrating::HeldMigration;
use crate::{
    Error, Event,
    sync::{
        batch::Batch,
        outcomes::own_ids,
        state::{SyncState, circle::CircleState},
    },
};

/// What a load has done to the rows, for the rest of the device to follow.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Outcome {
    /// It moves on as a staging copy follows the log.
    pub target: Position,
    pub has_store: bool,
    /// The circles that are at the target, as they are to be held.
    pub level: Vec<(CircleId, CircleState)>,
    /// The circles that were too far behind, for a replay or for the store's new reference history.
    /// Their rows are gone.
    pub too_old: Vec<CircleId>,
    /// The circles that the user has left, and whose rows have been purged.
    pub purged: Vec<CircleId>,
    /// Whether a staging copy has scrubbed anything.
    pub has_scrubbed: bool,
    /// This device's writes in the tails.
    pub verdicts: Vec<(WriteId, Option<Loss>)>,
    /// The checkpoints in the tails that differ from the rows: each one's audience, pin and
    /// publisher. They are reported last, since a staging copy may yet turn out to be damaged.
    pub divergences: Vec<(Audience, Position, DeviceId)>,
    /// The block after the target, if the load runs the migration that it starts with.
    pub migration: Option<HeldMigration>,
}

impl Outcome {
    /// Lets the loaded circles stand in for those that the device holds, until the next call.
    pub fn exchange_held(&mut self, sync_state: &mut SyncState) {
        for (circle, held) in &mut self.level {
            exchange_held(sync_state, *circle, held);
        }
    }

    /// Notes the verdict on a write in a loaded circle, if the write is this device's own.
    pub fn note_verdict(&mut self, batch: &Batch<'_>, entry: &VerifiedEntry, loss: Option<Loss>) {
        let id = entry.first_id();
        // A queued write that another device gives back may have parts that are yet to come.
        let is_whole =
            entry.sequence_proof().is_some() || batch.database.outbox().item(id).is_none();
        if is_whole && own_ids::is_own(batch.database, &batch.identity, entry.actor(), id) {
            self.verdicts.push((id, loss));
        }
    }

    pub fn hold_back_divergences(&mut self, events: &mut Vec<Event>) {
        events.retain(|event| {
            if let Event::Trouble(error) = event
                && let Error::Diverged {
                    audience,
                    position,
                    publisher,
                } = **error
            {
                self.divergences.push((audience, position, publisher));
                return false;
            }
            true
        });
    }
}

pub(super) fn exchange_held(sync_state: &mut SyncState, circle: CircleId, other: &mut CircleState) {
    if let Some(held) = sync_state.held.get_mut(&circle) {
        std::mem::swap(held, other);
    }
}
