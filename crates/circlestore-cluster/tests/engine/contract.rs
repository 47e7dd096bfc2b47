//! The suite that every engine passes, with the records in the tail, in the archive, and split
//! between them.

use async_trait::async_trait;
use bytes::Bytes;
use circlestore_cluster::{ClusterStorage, Clustered};
use circlestore_protocol::{Chunk, DeviceId, Hash, Position, StoreId};
use circlestore_relay::{
    engine::{Batch, Chunks, Engine, EngineError, FiledReceipt, LogRange, Page, Trimming, Upload},
    record::{FiledWrap, Record, Tip},
    testing::contract,
};
use futures_util::stream::BoxStream;

use crate::nodes::Nodes;

type Result<T> = std::result::Result<T, EngineError>;

/// Appends each batch in two halves, and archives and trims after those that `archives` picks.
struct Archiving {
    engine: Clustered,
    archives: [bool; 2],
}

async fn check(archives: [bool; 2]) {
    let nodes = Nodes::start();
    let engine = Clustered::connect(&ClusterStorage {
        etcd_retention_ms: 0,
        ..nodes.storage()
    })
    .await
    .unwrap();
    contract::check(&Archiving { engine, archives }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_contract_holds_with_every_record_in_the_tail() {
    let nodes = Nodes::start();
    contract::check(&Clustered::connect(&nodes.storage()).await.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_contract_holds_with_every_record_in_the_archive() {
    check([true, true]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_contract_holds_with_records_on_both_sides_of_the_trim() {
    check([true, false]).await;
}

#[async_trait]
impl Engine for Archiving {
    async fn append(&self, store: StoreId, batch: Batch) -> Result<()> {
        for (half, archives) in batch.chunks(batch.len().div_ceil(2)).zip(self.archives) {
            self.engine.append(store, half.to_vec()).await?;
            if archives {
                self.engine.archive(store).await?;
            }
        }
        Ok(())
    }

    async fn stores(&self) -> Result<Vec<StoreId>> {
        self.engine.stores().await
    }

    async fn head(&self, store: StoreId) -> Result<Tip> {
        self.engine.head(store).await
    }

    fn follow(&self, store: StoreId, after: Position) -> BoxStream<'static, Result<Batch>> {
        self.engine.follow(store, after)
    }

    async fn read(
        &self,
        store: StoreId,
        log_ranges: &[LogRange],
        page_bytes: usize,
    ) -> Result<Page<Record>> {
        self.engine.read(store, log_ranges, page_bytes).await
    }

    async fn wraps(
        &self,
        store: StoreId,
        recipient: DeviceId,
        after: Position,
        through: Position,
        page_bytes: usize,
    ) -> Result<Page<FiledWrap>> {
        self.engine
            .wraps(store, recipient, after, through, page_bytes)
            .await
    }

    async fn snapshot(&self, store: StoreId) -> Result<Option<Bytes>> {
        self.engine.snapshot(store).await
    }

    async fn keep_snapshot(&self, store: StoreId, at: Position, snapshot: Bytes) -> Result<()> {
        self.engine.keep_snapshot(store, at, snapshot).await
    }
}

#[async_trait]
impl Chunks for Archiving {
    async fn put_chunk(&self, store: StoreId, upload: Upload, bytes: Bytes) -> Result<()> {
        self.engine.put_chunk(store, upload, bytes).await
    }

    async fn chunk(
        &self,
        store: StoreId,
        publisher: DeviceId,
        hash: Hash,
    ) -> Result<Option<Bytes>> {
        self.engine.chunk(store, publisher, hash).await
    }

    async fn hold_chunks(
        &self,
        store: StoreId,
        publisher: DeviceId,
        chunks: &[Chunk],
        number: u64,
    ) -> Result<bool> {
        self.engine
            .hold_chunks(store, publisher, chunks, number)
            .await
    }

    async fn uploads(&self, store: StoreId, publisher: Option<DeviceId>) -> Result<Vec<Upload>> {
        self.engine.uploads(store, publisher).await
    }

    async fn drop_chunks(&self, store: StoreId, uploads: &[Upload]) -> Result<()> {
        self.engine.drop_chunks(store, uploads).await
    }
}

#[async_trait]
impl Trimming for Archiving {
    async fn trim_points(&self, store: StoreId, known: u64) -> Result<Option<(u64, Bytes)>> {
        self.engine.trim_points(store, known).await
    }

    async fn raise_trim_points(
        &self,
        store: StoreId,
        known: u64,
        trim_points: Bytes,
        anchor: Option<Bytes>,
    ) -> Result<()> {
        self.engine
            .raise_trim_points(store, known, trim_points, anchor)
            .await
    }

    async fn anchor(&self, store: StoreId) -> Result<Option<Bytes>> {
        self.engine.anchor(store).await
    }

    async fn keep_receipts(
        &self,
        store: StoreId,
        receipts: &[(DeviceId, FiledReceipt)],
    ) -> Result<()> {
        self.engine.keep_receipts(store, receipts).await
    }

    async fn receipts(
        &self,
        store: StoreId,
        device: DeviceId,
        after: Position,
        through: Position,
    ) -> Result<Vec<FiledReceipt>> {
        self.engine.receipts(store, device, after, through).await
    }

    async fn trim(&self, store: StoreId, records: &[Record]) -> Result<()> {
        self.engine.trim(store, records).await
    }

    async fn drop_wraps(
        &self,
        store: StoreId,
        position: Position,
        recipients: &[DeviceId],
    ) -> Result<()> {
        self.engine.drop_wraps(store, position, recipients).await
    }

    async fn import(&self, store: StoreId, batch: Batch) -> Result<()> {
        self.engine.import(store, batch).await
    }
}
