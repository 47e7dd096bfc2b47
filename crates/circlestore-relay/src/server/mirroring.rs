//! What a mirror needs from the rest of a relay: stopping stores, and a place for its metrics.

use std::path::Path;

use futures_util::FutureExt;

use super::stopping::stop_stores;
use crate::{
    Hub,
    engine::{
        Embedded, Engine, EngineError,
        mirror::{MirrorConfig, MirrorError, Mirrored, Place, Settings},
    },
    transfer::first_damage,
};

impl Mirrored {
    /// Brings a folder level with its mirror, and takes the mirror from any other relay. An empty
    /// place becomes the mirror of a folder that has none.
    ///
    /// If the folder has healed from a mirror that lagged, every store is stopped as after a restore.
    pub async fn open(
        folder: &Path,
        place: Place,
        settings: Settings,
    ) -> Result<Self, MirrorError> {
        open(Embedded::open_any(folder)?, place, settings).await
    }
}

/// A relay lets no full copy replace another unless it could restore as many stores from it.
pub(super) fn settings(config: &MirrorConfig) -> Settings {
    Settings {
        count_damaged_stores: Some(|copy| count_damaged_stores(copy).boxed()),
        ..config.settings()
    }
}

async fn count_damaged_stores(copy: Embedded) -> Result<u64, EngineError> {
    let mut damaged = 0;
    for store in copy.stores().await? {
        if let Some(damage) = first_damage(store, &copy).await? {
            tracing::error!(%store, damage, "the store is damaged in the relay's folder");
            damaged += 1;
        }
    }
    Ok(damaged)
}

pub(super) async fn open(
    local: Embedded,
    place: Place,
    settings: Settings,
) -> Result<Mirrored, MirrorError> {
    Mirrored::over(local, place, settings, |mirrored| {
        stop_stores(mirrored).boxed()
    })
    .await
}

pub(super) async fn leave(
    local: Embedded,
    id: &str,
    next: Option<&Place>,
    is_latest: bool,
) -> Result<Embedded, MirrorError> {
    Mirrored::leave(local, id, next, is_latest, |engine| {
        stop_stores(engine).boxed()
    })
    .await
}

pub(super) fn register_metrics(mirrored: &Mirrored, hub: &Hub) {
    let metrics = mirrored.metrics();
    let help = "Time to store a batch in the mirror";
    hub.register_metric("mirror_put_seconds", help, metrics.put_seconds.clone());
    let help =
        "Failed tries to store or apply a batch, or to check that the mirror is this relay's";
    hub.register_metric("mirror_failures", help, metrics.failures.clone());
    let help = "Full copies that were stored in the mirror";
    hub.register_metric("mirror_copies", help, metrics.copies.clone());
    let help = "Failed tries to replace old batches with a pack or a full copy";
    hub.register_metric(
        "mirror_failed_compactions",
        help,
        metrics.failed_compactions.clone(),
    );
    let help = "The size of the mirror's full copy";
    hub.register_metric("mirror_copy_bytes", help, metrics.copy_bytes.clone());
    let help = "The batches since that copy, and the chunks that they delete";
    hub.register_metric("mirror_growth_bytes", help, metrics.growth_bytes.clone());
}
