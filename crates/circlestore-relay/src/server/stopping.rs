//! Stopping the stores of a folder that may lack the ends of their logs, before any device is served.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};

use super::Config;
use crate::{
    TransferError,
    engine::{Embedded, Engine, EngineError, OpenError},
    mark_as_restored,
};

const STORES_STOPPED_AT_ONCE: usize = 8;

/// A copy that has a mirror catches up from that instead.
pub(super) async fn stop_if_copied(embedded: &Embedded, config: &Config) -> Result<(), OpenError> {
    match (
        embedded.is_a_copy()? && !embedded.has_mirror()?,
        config.nothing_lost,
    ) {
        (true, false) => {
            tracing::warn!("the folder is a copy, and --nothing-lost was not given");
            embedded.require_no_mirror()?;
            let stopped = stop_stores(Arc::new(embedded.clone())).await;
            stopped.map_err(|error| OpenError::Unusable(config.data.clone(), error))?;
        }
        (_, true) => tracing::warn!(
            "the folder is trusted to lack nothing; leave --nothing-lost out of later starts"
        ),
        (false, false) => {}
    }
    // A relay on a full disk still serves its readers.
    if let Err(error) = embedded.mark_as_original() {
        tracing::warn!(%error, "a copy of this folder will not be recognised as one");
    }
    Ok(())
}

pub(super) async fn stop_stores(engine: Arc<dyn Engine>) -> Result<(), EngineError> {
    tracing::warn!("the folder may lack the last writes, so every store is stopped");
    let stop = |store| {
        let engine = engine.clone();
        async move {
            match mark_as_restored(store, &*engine).await {
                Err(TransferError::Source(error) | TransferError::Destination(error))
                    if !matches!(error, EngineError::Corrupt(_)) =>
                {
                    return Err(error);
                }
                // The relay finds the same when it opens the store, and does not serve it.
                Err(error) => tracing::error!(%store, %error, "the store is damaged"),
                Ok(()) => {}
            }
            Ok(())
        }
    };
    let stops = stream::iter(engine.stores().await?).map(stop);
    stops
        .buffer_unordered(STORES_STOPPED_AT_ONCE)
        .try_collect()
        .await
}
