//! Sightings. They are no part of a store's edition, since losing the latest harms nothing.

use circlestore_protocol::{
    Sighting, StoreId,
    codec::{decode, encode},
};

use super::{Archive, ArchiveConnection, BULK_PACE};
use crate::fault::Fault;

/// Two relays take their rows' locks in the same order, which is that of the devices.
const KEEP: &str = "
    INSERT INTO sightings SELECT $1, * FROM unnest($2::bytea[], $3::bigint[], $4::bytea[])
    ON CONFLICT (store, device) DO UPDATE SET unix_ms = excluded.unix_ms, sighting = excluded.sighting
    WHERE sightings.unix_ms <= excluded.unix_ms";
const AT_A_TIME: usize = 4096;

impl Archive {
    pub async fn keep_sightings(
        &self,
        store: StoreId,
        sightings: &[Sighting],
    ) -> Result<(), Fault> {
        for some in sightings.chunks(AT_A_TIME) {
            let work = |node: ArchiveConnection| async move {
                let devices = Vec::from_iter(some.iter().map(|it| &it.device.0[..]));
                let times = Vec::from_iter(some.iter().map(|it| it.unix_ms.cast_signed()));
                let encoded = Vec::from_iter(some.iter().map(encode));
                let kept = node
                    .query(KEEP, &[&&store.0[..], &devices, &times, &encoded])
                    .await;
                kept.map(drop)
            };
            self.on_primary(BULK_PACE, work).await?;
        }
        Ok(())
    }

    pub async fn sightings(&self, store: StoreId) -> Result<Vec<Sighting>, Fault> {
        let work = |node: ArchiveConnection| async move {
            let select = "SELECT sighting FROM sightings WHERE store = $1";
            let rows = node.query(select, &[&&store.0[..]]).await?;
            Ok(Vec::from_iter(
                rows.iter()
                    .filter_map(|it| decode(it.try_get(0).ok()?).ok()),
            ))
        };
        self.on_primary(BULK_PACE, work).await
    }
}
