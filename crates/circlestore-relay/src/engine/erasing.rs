//! Erasing a store that its operator has deleted.

use circlestore_protocol::{Position, StoreId};

use super::{Engine, EngineError, LogRange};
use crate::record::RecordStream;

const CHUNKS_AT_ONCE: usize = 16;

/// Deletes all that an engine holds of a store, in steps so small that other stores hardly wait. The store is
/// listed until the last step, so a call that was cut short can be made again.
pub async fn erase(engine: &dyn Engine, store: StoreId) -> Result<(), EngineError> {
    let head = engine.head(store).await?.position;
    let mut rest = LogRange {
        stream: RecordStream::Log,
        after: Position::START,
        through: Position(head.0.saturating_sub(1)),
    };
    while rest.after < rest.through {
        let page = engine
            .read(store, &[rest], engine.bytes_in_a_trim())
            .await?;
        rest.after = page.reach(rest.through);
        check_is_deleted(engine, store).await?;
        engine.trim(store, &page.items).await?;
    }
    for some in engine.uploads(store, None).await?.chunks(CHUNKS_AT_ONCE) {
        check_is_deleted(engine, store).await?;
        engine.drop_chunks(store, some).await?;
    }
    check_is_deleted(engine, store).await?;
    engine.forget(store).await
}

/// While this relay was held up, another may have finished, and the store have been reinstated and restored.
async fn check_is_deleted(engine: &dyn Engine, store: StoreId) -> Result<(), EngineError> {
    match engine.restrictions().await?.of(store).is_deleted {
        true => Ok(()),
        false => Err(EngineError::unavailable("the store is no longer deleted")),
    }
}
