//! Joins small batches into packs. A day of a large store is most of a million batches, and fetching each
//! by itself would take minutes.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::mpsc;

use super::{
    MirrorError, Settings, Shared,
    layout::{self, PACKS},
};

const PACK_BYTES: usize = 8 << 20;
/// Batches as large as this on average are not worth sending again.
const LARGE_BATCH_BYTES: usize = 256 << 10;

/// Consecutive batches of the running relay's own. So none is a claim.
#[derive(Default)]
pub(super) struct Pack {
    last: u64,
    names: Vec<String>,
    batches: Vec<Bytes>,
    bytes: usize,
}

impl Pack {
    pub fn add(&mut self, number: u64, name: String, batch: Bytes) {
        self.last = number;
        self.bytes += batch.len();
        self.names.push(name);
        self.batches.push(batch);
    }

    /// Starts afresh if it is full, and returns what it had if that is worth storing.
    pub fn take_if_full(&mut self, settings: &Settings) -> Option<Self> {
        let is_full = self.batches.len() >= settings.batches_in_a_pack || self.bytes >= PACK_BYTES;
        is_full
            .then(|| std::mem::take(self))
            .filter(|pack| pack.bytes < pack.batches.len() * LARGE_BATCH_BYTES)
    }

    async fn store(self, shared: &Shared) -> Result<(), MirrorError> {
        let first = self.last + 1 - self.batches.len() as u64;
        let name = layout::name(PACKS, &[first, self.last]);
        let (bytes, _) = layout::pack_up(&self.batches);
        shared.place.replace(&name, bytes).await?;
        shared.floor.delete_through(self.last, self.names).await
    }
}

/// Stores packs, and deletes their batches. After a failure those stay until the next full copy.
pub(super) async fn store_each(shared: Arc<Shared>, mut packs: mpsc::Receiver<Pack>) {
    while let Some(pack) = packs.recv().await {
        if let Err(error) = pack.store(&shared).await {
            shared.metrics.failed_compactions.inc();
            tracing::warn!(%error, "old batches were not packed");
        }
    }
}
