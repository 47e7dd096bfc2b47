//! Reading a copy as a restore would, so that it counts only if it can be restored.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position, StoreId};

use super::{
    BATCH_BYTES, Original, Transfer,
    TransferError::{self, Damaged, DamagedCopy, Destination, Incomplete, LostChunk, Source},
    read_state,
};
use crate::{
    engine::{Engine, EngineError},
    record::Tip,
    state::{LogState, TrimPoints},
};

/// Reads all that [`transfer`](super::transfer) has left in a copy. A damaged chunk is copied again, and is named in
/// the log if the source no longer has it. Any other damage is an error.
pub async fn read_back(
    store: StoreId,
    source: &dyn Engine,
    copy: &dyn Engine,
) -> Result<(), TransferError> {
    if let Some(damage) = first_damage(store, copy).await.map_err(Destination)? {
        return Err(DamagedCopy(damage));
    }
    let transfer = Transfer {
        store,
        source,
        destination: copy,
    };
    let mut lost = BTreeSet::new();
    for upload in copy.uploads(store, None).await.map_err(Destination)? {
        let kept = copy.sound_chunk(store, upload.publisher, upload.chunk.hash);
        if kept.await.map_err(Destination)?.is_none() && !transfer.copy_chunk(upload).await? {
            lost.insert((upload.publisher, upload.chunk.hash));
        }
    }
    transfer.report(&lost).await
}

/// Fails if a store lacks a chunk of a checkpoint whose rows are not in its log.
pub async fn check_checkpoints(store: StoreId, engine: &dyn Engine) -> Result<(), TransferError> {
    let (trim_points, state) = read_state(store, engine).await?;
    let transfer = Transfer {
        store,
        source: engine,
        destination: engine,
    };
    let lost = transfer.first_lost_checkpoint(&state, &trim_points).await?;
    lost.map_or(Ok(()), |manifest| Err(LostChunk(store, manifest)))
}

/// Whether a copy of the store into this engine has begun, and none has ended.
pub async fn is_partly_copied(store: StoreId, engine: &dyn Engine) -> Result<bool, EngineError> {
    let trim_points = TrimPoints::read(engine, store, 0).await?;
    Ok(trim_points.is_some_and(|it| it.is_partly_copied()))
}

/// Whether these trim points are those of a copy that may have put records up to `stored` into an engine whose log
/// still ends at `head`.
pub fn is_within_a_copy(trim_points: &[u8], head: Position, stored: Position) -> bool {
    let mark = TrimPoints::decode(0, trim_points)
        .ok()
        .and_then(|it| it.copy_mark());
    mark.is_some_and(|it| {
        head.max(stored) <= it.through && (!it.is_complete || head > Position::START)
    })
}

/// What a restore would find wrong with a store, chunks aside. Nothing may be changing the engine.
pub(crate) async fn first_damage(
    store: StoreId,
    engine: &dyn Engine,
) -> Result<Option<String>, EngineError> {
    match read_all_but_chunks(Original { store, engine }).await {
        // It says itself that it is not whole, and no relay serves it.
        Ok(()) | Err(Incomplete(_)) => Ok(None),
        Err(Source(EngineError::Corrupt(cause))) => Ok(Some(cause.to_string())),
        Err(Damaged(at)) => Ok(Some(format!("record {at} is missing or fails its hash"))),
        Err(Source(error)) => Err(error),
        Err(other) => Err(EngineError::unavailable(other)),
    }
}

async fn read_all_but_chunks(original: Original<'_>) -> Result<(), TransferError> {
    let Original { store, engine } = original;
    let trim_points = original.trim_points().await?;
    let head = engine.head(store).await.map_err(Source)?;
    let mut log = original.log_after(Tip::default());
    while log.next(head, BATCH_BYTES).await?.is_some() {}
    if log.tip() != head {
        return Err(Damaged(head.position));
    }
    if trim_points.trimmed(Audience::Store) > Position::START {
        let anchor = engine.anchor(store).await.map_err(Source)?;
        (anchor.and_then(|bytes| LogState::restore(store, &bytes)))
            .ok_or(Source(EngineError::corrupt("its anchor is unreadable")))?;
    }
    let mut receipts = original.receipts(&trim_points);
    while receipts.next().await?.is_some() {}
    Ok(())
}
