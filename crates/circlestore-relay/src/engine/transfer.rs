//! Moving a store from one engine to another.

use circlestore_protocol::{Position, StoreId};
use futures_util::StreamExt;

use super::{Batch, Engine, EngineError};
use crate::record::Tip;

const BATCH_BYTES: usize = 1 << 20;

/// Why a store was not copied whole. What was copied is sound, and another try carries on from there.
#[derive(Debug, Clone, thiserror::Error)]
pub enum TransferError {
    /// The source failed.
    #[error("cannot read the store: {0}")]
    Source(#[source] EngineError),
    /// The destination failed.
    #[error("cannot write the store: {0}")]
    Destination(#[source] EngineError),
    /// A record in the source fails its hash.
    #[error("the source is damaged at position {0}")]
    Damaged(Position),
    /// The destination holds something other than the start of the source's log.
    #[error("the destination already holds a different log for this store")]
    Diverged,
}

/// Copies a store's log, wraps and snapshot, checking every record, and returns where the copy ends.
///
/// Positions and marks stay the same, so devices carry on where they were. Whatever is appended to the source
/// meanwhile is left for another call: stop the source's relays before the last one.
pub async fn transfer(
    store: StoreId,
    source: &dyn Engine,
    destination: &dyn Engine,
) -> Result<Tip, TransferError> {
    let snapshot = source.snapshot(store).await.map_err(TransferError::Source)?;
    let end = source.head(store).await.map_err(TransferError::Source)?;
    let mut tip = destination.head(store).await.map_err(TransferError::Destination)?;
    let mut batches = source.follow(store, tip.position);
    let (mut batch, mut bytes) = (Batch::new(), 0);
    while tip.position < end.position {
        let next = batches.next().await.unwrap_or_else(|| Err(EngineError::unavailable("its stream ended")));
        for filing in
            next.map_err(TransferError::Source)?.into_iter().take((end.position.0 - tip.position.0) as usize)
        {
            if !filing.is_intact(store) {
                return Err(TransferError::Damaged(tip.position.next()));
            } else if filing.record.previous != tip {
                return Err(TransferError::Diverged);
            }
            (tip, bytes) = (filing.record.tip(), bytes + filing.bytes());
            batch.push(filing);
            if bytes >= BATCH_BYTES || tip.position == end.position {
                destination
                    .append(store, std::mem::take(&mut batch))
                    .await
                    .map_err(TransferError::Destination)?;
                bytes = 0;
            }
        }
    }
    if tip != end {
        return Err(TransferError::Diverged);
    }
    if let Some(snapshot) = snapshot {
        // Its own position is inside it. The earliest is named, so that it displaces no later one.
        destination
            .keep_snapshot(store, Position::START, snapshot)
            .await
            .map_err(TransferError::Destination)?;
    }
    Ok(tip)
}
