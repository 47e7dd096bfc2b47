//! Keeping devices' reports in the engine, so that a sequencer which takes over in the middle of a
//! recovery still knows the devices that have reported and gone offline.
//!
//! A report is stored as a chunk of a publisher that no device can be. Every engine and the mirror have
//! chunks, and unused ones are already collected.

use bytes::Bytes;
use circlestore_protocol::{
    Chunk, DeviceId, Report,
    codec::{decode, encode},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::StoreLog;
use crate::{
    engine::{EngineError, PIECE_BYTES, Upload},
    routing::{MarkCheck, ReportPlace},
};

/// A report, as its sequencer was given it.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeptReport {
    pub place: ReportPlace,
    pub device: DeviceId,
    pub mark: MarkCheck,
    pub report: Report,
}

impl KeptReport {
    /// A device's id is a hash of its keys, so none has this one.
    pub const PUBLISHER: DeviceId = DeviceId([0; size_of::<DeviceId>()]);
}

impl StoreLog {
    pub async fn keep_report(&self, kept: &KeptReport) -> Result<(), EngineError> {
        let bytes = Bytes::from(encode(kept));
        // No honest device's is too large for a chunk.
        if bytes.len() > PIECE_BYTES {
            return Ok(());
        }
        let upload = Upload {
            publisher: KeptReport::PUBLISHER,
            chunk: Chunk::of(&bytes),
            at_ms: self.context.host().unix_ms(),
            held_for: 0,
        };
        self.context
            .engine()
            .put_chunk(self.id, upload, bytes)
            .await
    }

    /// The reports that have been kept and are undamaged, in the order in which they were made.
    pub async fn kept_reports(&self) -> Result<Vec<KeptReport>, EngineError> {
        const READS_AT_ONCE: usize = 8;
        let engine = self.context.engine();
        let read = |upload: Upload| async move {
            let bytes = engine
                .chunk(self.id, upload.publisher, upload.chunk.hash)
                .await?;
            let intact = bytes.filter(|it| Chunk::of(it) == upload.chunk);
            Ok::<_, EngineError>(intact.and_then(|it| decode::<KeptReport>(&it).ok()))
        };
        let uploads = engine.uploads(self.id, Some(KeptReport::PUBLISHER)).await?;
        let reads = stream::iter(uploads).map(read).buffered(READS_AT_ONCE);
        let mut reports =
            Vec::from_iter(reads.try_collect::<Vec<_>>().await?.into_iter().flatten());
        reports.sort_by_key(|it| it.place);
        Ok(reports)
    }
}
