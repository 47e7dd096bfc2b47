//! Erasing a store that its operator has deleted.

use circlestore_protocol::{Position, StoreId};

use super::{Engine, EngineError, LogRange};
use crate::record::RecordStream;

const CHUNKS_AT_ONCE: usize = 16;

/// Deletes most of a store, in steps so small that other stores hardly wait. It only spares [`Engine::forget`] work,
/// and leaves to that whatever is damaged.
pub(super) async fn thin_out(engine: &dyn Engine, store: StoreId) -> Result<(), EngineError> {
    for outcome in [
        drop_records(engine, store).await,
        drop_chunks(engine, store).await,
    ] {
        if !matches!(outcome, Err(EngineError::Corrupt(_))) {
            outcome?;
        }
    }
    Ok(())
}

async fn drop_records(engine: &dyn Engine, store: StoreId) -> Result<(), EngineError> {
    let head = engine.head(store).await?.position;
    let mut rest = LogRange {
        stream: RecordStream::Log,
        after: Position::START,
        through: Position(head.0.saturating_sub(1)),
    };
    while rest.after < rest.through {
        let mut page = engine
            .read(store, &[rest], engine.bytes_in_a_trim())
            .await?;
        rest.after = page.reach(rest.through).max(rest.after.next());
        page.items.retain(|record| record.is_intact(store));
        engine.trim(store, &page.items).await?;
    }
    Ok(())
}

async fn drop_chunks(engine: &dyn Engine, store: StoreId) -> Result<(), EngineError> {
    for some in engine.uploads(store, None).await?.chunks(CHUNKS_AT_ONCE) {
        engine.drop_chunks(store, some).await?;
    }
    Ok(())
}
