//! The chunks of checkpoints.

use bytes::Bytes;
use circlestore_protocol::{Chunk, DeviceId, Hash, StoreId};
use circlestore_relay::engine::Upload;
use tokio_postgres::Row;

use super::{Archive, ArchiveConnection, AtLeast, BULK_PACE, Edition, array_in, bytes_in};
use crate::fault::Fault;

const PUT: &str =
    "INSERT INTO chunks VALUES ($1, $2, $3, $4, $5, $6, $7) ON CONFLICT (store, publisher, hash)
    DO UPDATE SET at_ms = $5, held_for = greatest(chunks.held_for, $6), bytes = $7";
const GET: &str = "SELECT publisher, hash, length, at_ms, held_for, bytes FROM chunks
    WHERE store = $1 AND publisher = $2 AND hash = $3";
const HOLD: &str = "UPDATE chunks SET held_for = greatest(held_for, $3) WHERE store = $1 AND publisher = $2
    AND hash = ANY($4) AND (hash, length) IN (SELECT * FROM unnest($4::bytea[], $5::bigint[])) RETURNING 1";
const LIST: &str = "SELECT publisher, hash, length, at_ms, held_for FROM chunks
    WHERE store = $1 AND publisher BETWEEN $2 AND $3 ORDER BY publisher, hash";
const DROP: &str = "DELETE FROM chunks WHERE store = $1 AND (publisher, hash, at_ms, held_for)
    IN (SELECT * FROM unnest($2::bytea[], $3::bytea[], $4::bigint[], $5::bigint[]))
    RETURNING publisher, hash, length, at_ms, held_for";
/// A row that stands for an object has the identity of that object's storage in place of its bytes.
const IDENTITY: &str = "SELECT bytes FROM chunks
    WHERE store BETWEEN $1 AND $2 AND octet_length(bytes) = 16 AND length > 16
    GROUP BY bytes ORDER BY count(*) DESC";

impl Archive {
    /// The identities of the storages that hold the files of one store, or of all. The first holds most.
    pub async fn identities_of_files(&self, only: Option<StoreId>) -> Result<Vec<Bytes>, Fault> {
        let [first, last] = only.map_or([[0; 16], [u8::MAX; 16]], |store| [store.0; 2]);
        let work = |node: ArchiveConnection| async move {
            node.query(IDENTITY, &[&&first[..], &&last[..]]).await
        };
        let rows = self.on_primary(BULK_PACE, work).await?;
        rows.iter().map(|row| bytes_in(row, 0)).collect()
    }

    pub async fn put_chunk(
        &self,
        store: StoreId,
        upload: Upload,
        bytes: &[u8],
    ) -> Result<((), Edition), Fault> {
        let change = |node: ArchiveConnection| async move {
            let (store, publisher, hash) = (
                &store.0[..],
                &upload.publisher.0[..],
                &upload.chunk.hash.0[..],
            );
            let (length, at_ms, held_for) = (
                i64::from(upload.chunk.bytes),
                upload.at_ms as i64,
                upload.held_for as i64,
            );
            node.upload(
                PUT,
                &[
                    &store, &publisher, &hash, &length, &at_ms, &held_for, &bytes,
                ],
                bytes.len(),
            )
            .await
        };
        self.edit(store, change).await
    }

    pub async fn chunk(
        &self,
        at_least: AtLeast,
        publisher: DeviceId,
        hash: Hash,
    ) -> Result<Option<(Upload, Bytes)>, Fault> {
        let rows = self
            .look(
                at_least,
                GET,
                &[&&at_least.store.0[..], &&publisher.0[..], &&hash.0[..]],
            )
            .await?;
        rows.first()
            .map(|row| Ok((upload_in(row)?, bytes_in(row, 5)?)))
            .transpose()
    }

    pub async fn hold_chunks(
        &self,
        store: StoreId,
        publisher: DeviceId,
        chunks: &[Chunk],
        number: u64,
    ) -> Result<(bool, Edition), Fault> {
        let (hashes, lengths): &(Vec<_>, Vec<_>) = &chunks
            .iter()
            .map(|chunk| (&chunk.hash.0[..], i64::from(chunk.bytes)))
            .unzip();
        let change = |node: ArchiveConnection| async move {
            let held = node
                .query(
                    HOLD,
                    &[
                        &&store.0[..],
                        &&publisher.0[..],
                        &(number as i64),
                        hashes,
                        lengths,
                    ],
                )
                .await?;
            Ok(held.len() == chunks.len())
        };
        self.edit(store, change).await
    }

    pub async fn uploads(
        &self,
        at_least: AtLeast,
        publisher: Option<DeviceId>,
    ) -> Result<Vec<Upload>, Fault> {
        let (first, last) = publisher.map_or(([0; 8], [0xff; 8]), |only| (only.0, only.0));
        let rows = self
            .look(
                at_least,
                LIST,
                &[&&at_least.store.0[..], &&first[..], &&last[..]],
            )
            .await?;
        rows.iter().map(upload_in).collect()
    }

    /// Returns those that it has deleted.
    pub async fn drop_chunks(
        &self,
        store: StoreId,
        uploads: &[Upload],
    ) -> Result<(Vec<Upload>, Edition), Fault> {
        let (publishers, hashes, times, holds): &(Vec<_>, Vec<_>, Vec<_>, Vec<_>) = &uploads
            .iter()
            .map(|it| {
                (
                    &it.publisher.0[..],
                    &it.chunk.hash.0[..],
                    it.at_ms as i64,
                    it.held_for as i64,
                )
            })
            .collect();
        let change = |node: ArchiveConnection| async move {
            node.query(DROP, &[&&store.0[..], publishers, hashes, times, holds])
                .await?
                .iter()
                .map(upload_in)
                .collect()
        };
        self.edit(store, change).await
    }
}

fn upload_in(row: &Row) -> Result<Upload, Fault> {
    let number = |column| row.try_get::<usize, i64>(column);
    Ok(Upload {
        publisher: DeviceId(array_in(row, 0)?),
        chunk: Chunk {
            hash: Hash(array_in(row, 1)?),
            bytes: number(2)? as u32,
        },
        at_ms: number(3)? as u64,
        held_for: number(4)? as u64,
    })
}
