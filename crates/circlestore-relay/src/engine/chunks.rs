//! Where the chunks of checkpoints are kept.

use async_trait::async_trait;
use bytes::Bytes;
use circlestore_protocol::{Chunk, DeviceId, Hash, StoreId};
use serde::{Deserialize, Serialize};

use super::EngineError;

/// What an engine knows of one chunk. Its key is its store, its publisher and its hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    /// The device that uploaded it. Only that device's manifests can name it.
    pub publisher: DeviceId,
    /// Its hash and length.
    pub chunk: Chunk,
    /// When it was last uploaded, in Unix milliseconds.
    pub at_ms: u64,
    /// The highest number of an entry of its publisher's that may name it, or 0. Never over
    /// `i64::MAX`.
    pub held_for: u64,
}

/// The half of an [`super::Engine`] that keeps chunks. Each change is as durable as the log when
/// its call returns.
///
/// A manifest is appended only after its chunks were held, and a chunk is dropped only if nobody
/// has held it since the collector looked. So the two need no lock, no clock and no transaction
/// with the log.
#[async_trait]
pub trait Chunks: Send + Sync + 'static {
    /// Keeps a chunk of up to 4 MiB, in place of any with its key, whose `held_for` stays if it is
    /// the higher.
    async fn put_chunk(
        &self,
        store: StoreId,
        upload: Upload,
        bytes: Bytes,
    ) -> Result<(), EngineError>;

    /// A chunk's bytes, unchecked. `None` means that they are certainly not there, even if the chunk is listed.
    async fn chunk(
        &self,
        store: StoreId,
        publisher: DeviceId,
        hash: Hash,
    ) -> Result<Option<Bytes>, EngineError>;

    /// A chunk's bytes, unless they are missing or damaged.
    async fn sound_chunk(
        &self,
        store: StoreId,
        publisher: DeviceId,
        hash: Hash,
    ) -> Result<Option<Bytes>, EngineError> {
        match self.chunk(store, publisher, hash).await {
            Err(EngineError::Corrupt(_)) => Ok(None),
            found => Ok(found?.filter(|bytes| Chunk::of(bytes).hash == hash)),
        }
    }

    /// Raises the `held_for` of these distinct chunks to `number`, and returns whether each is here
    /// with that length. If not, it may have held some.
    async fn hold_chunks(
        &self,
        store: StoreId,
        publisher: DeviceId,
        chunks: &[Chunk],
        number: u64,
    ) -> Result<bool, EngineError>;

    /// A store's chunks, or only one publisher's, in order of publisher and hash.
    async fn uploads(
        &self,
        store: StoreId,
        publisher: Option<DeviceId>,
    ) -> Result<Vec<Upload>, EngineError>;

    /// Deletes each of these chunks whose `at_ms` and `held_for` are still as given.
    async fn drop_chunks(&self, store: StoreId, uploads: &[Upload]) -> Result<(), EngineError>;
}
