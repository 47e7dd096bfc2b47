//! Deleting old records, and keeping the trim points, the anchor and the receipts that stand in for
//! them.

use std::collections::BTreeMap;

use bytes::Bytes;
use circlestore_protocol::{DeviceId, Position, StoreId, codec::encode};
use circlestore_relay::{
    engine::{FiledReceipt, RECEIPTS},
    record::Record,
};

use super::{
    Archive, ArchiveConnection, AtLeast, BULK_PACE, Edition, bytes_in, index_rows, number,
    pieces::Whole, writing::bytes_of_rows,
};
use crate::fault::Fault;

const TRIM_POINTS: &str = "SELECT editions.trim_points, trim_points.trim_points FROM editions JOIN trim_points USING (store) WHERE store = $1";
const NEXT_VERSION: &str = "UPDATE editions SET trim_points = trim_points + 1 WHERE store = $1 AND trim_points = $2 RETURNING 1";
const RAISE: &str = "INSERT INTO trim_points VALUES ($1, $2)
    ON CONFLICT (store) DO UPDATE SET trim_points = $2";
const FILE: &str =
    "INSERT INTO receipts SELECT $1, * FROM unnest($2::bytea[], $3::bigint[], $4::bigint[], $5::bytea[])
    ON CONFLICT DO NOTHING";
const FORGET: &str = "DELETE FROM receipts WHERE ctid = ANY(ARRAY(
    SELECT old.ctid FROM unnest($2::bytea[], $3::bigint[]) AS forgotten (device, through), LATERAL (
        SELECT ctid FROM receipts WHERE store = $1 AND device = forgotten.device AND number BETWEEN 0 AND through OFFSET 0) AS old))";
const FILED: &str = "SELECT receipt FROM receipts WHERE store = $1 AND device = $2 AND position > $3 AND position <= $4 ORDER BY abs(number)";
const TRIM_RECORDS: &str = "DELETE FROM records WHERE store = $1 AND position = ANY($2)";
const TRIM_WRAPS: &str = "DELETE FROM wraps WHERE store = $1 AND position = ANY($2)";
const DROP_WRAPS: &str =
    "DELETE FROM wraps WHERE store = $1 AND position = $2 AND recipient = ANY($3)";
/// Row by row through the index, whatever the statistics say: a store's index can have a billion
/// rows.
const TRIM_STREAMS: &str = "DELETE FROM streams WHERE ctid = ANY(ARRAY(
    SELECT old.ctid FROM unnest($2::bytea[], $3::bigint[]) AS gone (stream, position), LATERAL (
        SELECT ctid FROM streams WHERE store = $1 AND stream = gone.stream AND position = gone.position LIMIT 1) AS old))";

impl Archive {
    pub async fn trim_points(&self, at_least: AtLeast) -> Result<Option<(u64, Bytes)>, Fault> {
        let rows = self
            .look(at_least, TRIM_POINTS, &[&&at_least.store.0[..]])
            .await?;
        rows.first()
            .map(|row| Ok((row.try_get::<_, i64>(0)? as u64, bytes_in(row, 1)?)))
            .transpose()
    }

    pub async fn anchor(&self, at_least: AtLeast) -> Result<Option<Bytes>, Fault> {
        let work = |node: ArchiveConnection| async move {
            at_least.check(&node).await?;
            Whole::Anchor.read(&node, at_least.store).await
        };
        self.on_any(BULK_PACE, work).await
    }

    /// Returns whether the version was `known`.
    pub async fn raise_trim_points(
        &self,
        store: StoreId,
        known: u64,
        trim_points: &[u8],
        anchor: Option<&[u8]>,
    ) -> Result<(bool, Edition), Fault> {
        let change = |node: ArchiveConnection| async move {
            let was_known = !node
                .query(NEXT_VERSION, &[&&store.0[..], &(known as i64)])
                .await?
                .is_empty();
            if was_known {
                node.upload(RAISE, &[&&store.0[..], &trim_points], trim_points.len())
                    .await?;
                if let Some(anchor) = anchor {
                    Whole::Anchor.replace(&node, store, anchor).await?;
                }
            }
            Ok(was_known)
        };
        self.edit(store, change).await
    }

    pub async fn keep_receipts(
        &self,
        store: StoreId,
        receipts: &[(DeviceId, FiledReceipt)],
    ) -> Result<((), Edition), Fault> {
        let (devices, keys, positions, encoded): &(Vec<_>, Vec<_>, Vec<_>, Vec<_>) = &receipts
            .iter()
            .map(|(device, it)| {
                (
                    &device.0[..],
                    it.key(),
                    number(it.receipt.position),
                    encode(it),
                )
            })
            .collect();
        let mut latest = BTreeMap::new();
        for (device, filed) in receipts {
            let highest: &mut i64 = latest.entry(&device.0[..]).or_default();
            *highest = (filed.receipt.stamp.number as i64).max(*highest);
        }
        let (forgetful, through): &(Vec<_>, Vec<_>) = &latest
            .into_iter()
            .map(|(device, number)| (device, number - RECEIPTS as i64))
            .unzip();
        let change = |node: ArchiveConnection| async move {
            node.upload(
                FILE,
                &[&&store.0[..], devices, keys, positions, encoded],
                bytes_of_rows(encoded),
            )
            .await?;
            node.query(FORGET, &[&&store.0[..], forgetful, through])
                .await
                .map(drop)
        };
        self.edit(store, change).await
    }

    pub async fn receipts(
        &self,
        at_least: AtLeast,
        device: DeviceId,
        after: Position,
        through: Position,
    ) -> Result<Vec<FiledReceipt>, Fault> {
        let (store, after, through) = (&at_least.store.0[..], number(after), number(through));
        let rows = self
            .look(at_least, FILED, &[&store, &&device.0[..], &after, &through])
            .await?;
        rows.iter()
            .map(|row| FiledReceipt::decode(row.try_get(0)?).or(Err(Fault::DamagedCopy)))
            .collect()
    }

    pub async fn trim(&self, store: StoreId, records: &[Record]) -> Result<((), Edition), Fault> {
        let positions: &Vec<_> = &records
            .iter()
            .map(|record| number(record.position()))
            .collect();
        let (streams, in_streams) = &index_rows(records.iter());
        let changes = records.iter().filter(|it| it.entry.roster().is_some());
        let with_wraps: &Vec<_> = &changes.map(|it| number(it.position())).collect();
        let change = |node: ArchiveConnection| async move {
            if !with_wraps.is_empty() {
                node.query(TRIM_WRAPS, &[&&store.0[..], with_wraps]).await?;
            }
            node.query(TRIM_RECORDS, &[&&store.0[..], positions])
                .await?;
            node.query(TRIM_STREAMS, &[&&store.0[..], streams, in_streams])
                .await
                .map(drop)
        };
        self.edit(store, change).await
    }

    pub async fn drop_wraps(
        &self,
        store: StoreId,
        position: Position,
        recipients: &[DeviceId],
    ) -> Result<((), Edition), Fault> {
        let recipients: &Vec<_> = &recipients
            .iter()
            .map(|recipient| &recipient.0[..])
            .collect();
        let change = |node: ArchiveConnection| async move {
            node.query(DROP_WRAPS, &[&&store.0[..], &number(position), recipients])
                .await
                .map(drop)
        };
        self.edit(store, change).await
    }
}
