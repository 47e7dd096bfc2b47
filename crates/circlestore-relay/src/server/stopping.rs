//! Stopping the stores of a folder that may lack the ends of their logs, before any device is served.

use std::sync::Arc;

use circlestore_protocol::StoreId;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Config;
use crate::{
    TransferError,
    engine::{Embedded, Engine, EngineError, OpenError, Provenance},
    mark_as_restored,
    state::TrimPoints,
};

const STORES_STOPPED_AT_ONCE: usize = 8;

/// A copy that has a mirror catches up from that instead.
pub(super) async fn stop_if_copied(embedded: &Embedded, config: &Config) -> Result<(), OpenError> {
    let (engine, provenance) = (Arc::new(embedded.clone()), embedded.provenance());
    let unusable = |error| OpenError::Unusable(config.data.clone(), error);
    if config.nothing_lost {
        embedded.check_was_not_in_use(None)?;
        tracing::warn!(
            "the folder is trusted to lack nothing; leave --nothing-lost out of later starts"
        );
    } else if provenance == Provenance::Unmarked && config.is_for_real_users() {
        // Most such folders are originals that are being upgraded. A stop could not be taken back, so it asks.
        return match embedded.has_mirror()? {
            true => Ok(()),
            false => Err(OpenError::Unmarked(config.data.clone())),
        };
    } else if provenance == Provenance::Unmarked {
        let backups = stores_as_copied(embedded).await.map_err(unusable)?;
        stop_each(engine, backups).await.map_err(unusable)?;
    } else if provenance == Provenance::Copy {
        if embedded.has_mirror()? {
            return Ok(());
        }
        tracing::warn!("the folder is a copy, and --nothing-lost was not given");
        embedded.require_no_mirror()?;
        stop_stores(engine).await.map_err(unusable)?;
    }
    embedded.mark_as_original();
    Ok(())
}

impl Embedded {
    /// The stores that may lack the ends of their logs, because the folder cannot prove that it is no old copy.
    pub async fn stores_that_may_be_old(&self) -> Result<Vec<StoreId>, EngineError> {
        match self.provenance() {
            Provenance::Original => Ok(Vec::new()),
            Provenance::Unmarked | Provenance::Copy => self.stores().await,
        }
    }
}

/// The stores that have taken nothing since they were copied here. In a folder without a marker, that is what
/// shows a backup.
async fn stores_as_copied(engine: &dyn Engine) -> Result<Vec<StoreId>, EngineError> {
    let mut copied = Vec::new();
    for store in engine.stores().await? {
        let mark = match TrimPoints::read(engine, store, 0).await {
            Err(EngineError::Corrupt(_)) => None,
            read => read?.and_then(|it| it.copy_mark()),
        };
        if mark.map(|it| it.through) >= Some(engine.head(store).await?.position) {
            copied.push(store);
        }
    }
    Ok(copied)
}

pub(super) async fn stop_stores(engine: Arc<dyn Engine>) -> Result<(), EngineError> {
    tracing::warn!("the folder may lack the last writes, so every store is stopped");
    let stores = engine.stores().await?;
    stop_each(engine, stores).await
}

async fn stop_each(engine: Arc<dyn Engine>, stores: Vec<StoreId>) -> Result<(), EngineError> {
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
    let stops = stream::iter(stores).map(stop);
    stops
        .buffer_unordered(STORES_STOPPED_AT_ONCE)
        .try_collect()
        .await
}
