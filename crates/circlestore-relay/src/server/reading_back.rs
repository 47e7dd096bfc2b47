//! Reading every file back once in each retention, so that damage is found while a device or a backup may still have a
//! sound copy.
//!
//! Each round reads one share of the files. The first share follows from the date, so a relay that is often restarted
//! does not read the same ones each time.

use std::sync::Arc;

use circlestore_protocol::{DeviceId, StoreId};

use crate::{Hub, Unserved};

/// Runs for ever.
pub(super) async fn read_files_back(hub: Arc<Hub>) {
    let context = hub.context();
    let (host, round) = (context.host(), context.limits().trim_round());
    let shares = (context.limits().retention.div_duration_f64(round) as u64).max(1);
    for turn in host.unix_ms() / round.as_millis() as u64.. {
        host.sleep(round).await;
        // The last bit of a file's publisher is always the same.
        let is_due = |file: DeviceId| (u64::from_be_bytes(file.0) >> 1) % shares == turn % shares;
        let stores = context.engine().stores().await.unwrap_or_default();
        for store in stores
            .into_iter()
            .filter(|it| context.router().is_home_of(*it))
        {
            if let Err(error) = read_back(&hub, store, is_due).await {
                tracing::debug!(%store, %error, "some files were not read back");
            }
        }
    }
}

/// It reads one chunk at a time, and opens the store only to note damage.
async fn read_back(
    hub: &Hub,
    store: StoreId,
    is_due: impl Fn(DeviceId) -> bool,
) -> Result<(), Unserved> {
    let engine = hub.context().engine();
    for upload in engine.uploads(store, None).await? {
        let (file, hash) = (upload.publisher, upload.chunk.hash);
        if upload.file() == Some(file)
            && is_due(file)
            && engine.sound_chunk(store, file, hash).await?.is_none()
        {
            let opened = hub.stores().open(store).await?;
            opened.log.file_under(file).chunk(hash).await?;
        }
    }
    Ok(())
}
