//! A mirrored engine reads from its folder, and sends every change through the mirror.

use async_trait::async_trait;
use bytes::Bytes;
use circlestore_protocol::{Chunk, DeviceId, Hash, Position, Sighting, StoreId};
use futures_util::stream::BoxStream;

use super::{Mirrored, batch::Edit, sender::Task};
use crate::{
    engine::{
        Batch, Chunks, Embedded, Engine, EngineError, FiledReceipt, LogRange, Page, Restrictions,
        StoreSize, Trimming, Upload, embedded::DatabaseEdit, erasing::thin_out,
    },
    record::{FiledWrap, Record, Tip},
};

/// Enough for a sequencer to start one every few milliseconds throughout a slow put.
const APPENDS_AT_ONCE: usize = 128;

impl Mirrored {
    fn local(&self) -> &Embedded {
        &self.shared.local
    }

    async fn edit(&self, store: StoreId, edit: Edit) -> Result<(), EngineError> {
        self.shared.ask(Task::Edit(store, edit)).await.map(drop)
    }

    async fn edit_log(&self, store: StoreId, edit: DatabaseEdit) -> Result<(), EngineError> {
        self.edit(store, Edit::Log(edit)).await
    }
}

#[async_trait]
impl Engine for Mirrored {
    async fn stores(&self) -> Result<Vec<StoreId>, EngineError> {
        self.local().stores().await
    }

    /// An operator changes them in the folder. Like any change, they count once the mirror has them.
    async fn restrictions(&self) -> Result<Restrictions, EngineError> {
        let all = self.local().restrictions().await?;
        if self
            .local()
            .mirrored_restrictions()
            .await?
            .unwrap_or_default()
            != all
        {
            let edit = Edit::NoteRestrictions(all.clone());
            self.edit(StoreId::default(), edit).await?;
        }
        Ok(all)
    }

    async fn size(&self, store: StoreId) -> Result<StoreSize, EngineError> {
        self.local().size(store).await
    }

    async fn forget(&self, store: StoreId) -> Result<(), EngineError> {
        thin_out(self, store).await?;
        self.edit_log(store, DatabaseEdit::Forget).await
    }

    /// Greetings, heartbeats and readiness all ask for a head, so they end with the lease. Other
    /// reads are of records that never change.
    async fn head(&self, store: StoreId) -> Result<Tip, EngineError> {
        self.shared
            .status
            .leased(self.shared.settings.patience)
            .await?;
        self.local().head(store).await
    }

    async fn append(&self, store: StoreId, batch: Batch) -> Result<(), EngineError> {
        self.edit_log(store, DatabaseEdit::Append(batch)).await
    }

    /// An append cannot go ahead of the mirror while one before it waits there. If they overlapped,
    /// one roster change would make a busy store's writes wait from then on.
    fn appends_at_once(&self) -> usize {
        match self.shared.settings.lag.is_zero() {
            true => APPENDS_AT_ONCE,
            false => 1,
        }
    }

    fn follow(
        &self,
        store: StoreId,
        after: Position,
    ) -> BoxStream<'static, Result<Batch, EngineError>> {
        self.local().follow(store, after)
    }

    async fn read(
        &self,
        store: StoreId,
        log_ranges: &[LogRange],
        page_bytes: usize,
    ) -> Result<Page<Record>, EngineError> {
        self.local().read(store, log_ranges, page_bytes).await
    }

    async fn wraps(
        &self,
        store: StoreId,
        recipient: DeviceId,
        after: Position,
        through: Position,
        page_bytes: usize,
    ) -> Result<Page<FiledWrap>, EngineError> {
        self.local()
            .wraps(store, recipient, after, through, page_bytes)
            .await
    }

    fn keeps_sightings(&self) -> bool {
        true
    }

    async fn keep_sightings(
        &self,
        store: StoreId,
        sightings: Vec<Sighting>,
    ) -> Result<(), EngineError> {
        self.local().keep_sightings(store, sightings).await
    }

    async fn sightings(&self, store: StoreId) -> Result<Vec<Sighting>, EngineError> {
        self.local().sightings(store).await
    }

    async fn snapshot(&self, store: StoreId) -> Result<Option<Bytes>, EngineError> {
        self.local().snapshot(store).await
    }

    /// It reaches the mirror with the next full copy.
    async fn keep_snapshot(
        &self,
        store: StoreId,
        at: Position,
        snapshot: Bytes,
    ) -> Result<(), EngineError> {
        self.local().keep_snapshot(store, at, snapshot).await
    }
}

#[async_trait]
impl Chunks for Mirrored {
    async fn put_chunk(
        &self,
        store: StoreId,
        upload: Upload,
        bytes: Bytes,
    ) -> Result<(), EngineError> {
        let (size, put) = (bytes.len(), self.edit(store, Edit::PutChunk(upload, bytes)));
        let admitted = self.shared.chunk_window.admit(size, put);
        let patience = self.shared.settings.patience;
        self.shared.status.within(patience, admitted).await?
    }

    async fn chunk(
        &self,
        store: StoreId,
        publisher: DeviceId,
        hash: Hash,
    ) -> Result<Option<Bytes>, EngineError> {
        self.local().chunk(store, publisher, hash).await
    }

    async fn hold_chunks(
        &self,
        store: StoreId,
        publisher: DeviceId,
        chunks: &[Chunk],
        number: u64,
    ) -> Result<bool, EngineError> {
        let edit = Edit::HoldChunks(publisher, chunks.to_vec(), number);
        self.shared.ask(Task::Edit(store, edit)).await
    }

    async fn uploads(
        &self,
        store: StoreId,
        publisher: Option<DeviceId>,
    ) -> Result<Vec<Upload>, EngineError> {
        self.local().uploads(store, publisher).await
    }

    async fn drop_chunks(&self, store: StoreId, uploads: &[Upload]) -> Result<(), EngineError> {
        self.edit(store, Edit::DropChunks(uploads.to_vec())).await
    }
}

#[async_trait]
impl Trimming for Mirrored {
    async fn trim_points(
        &self,
        store: StoreId,
        known: u64,
    ) -> Result<Option<(u64, Bytes)>, EngineError> {
        self.local().trim_points(store, known).await
    }

    async fn raise_trim_points(
        &self,
        store: StoreId,
        known: u64,
        trim_points: Bytes,
        anchor: Option<Bytes>,
    ) -> Result<(), EngineError> {
        self.edit(store, Edit::RaiseTrimPoints(known, trim_points, anchor))
            .await
    }

    async fn anchor(&self, store: StoreId) -> Result<Option<Bytes>, EngineError> {
        self.local().anchor(store).await
    }

    async fn keep_receipts(
        &self,
        store: StoreId,
        receipts: &[(DeviceId, FiledReceipt)],
    ) -> Result<(), EngineError> {
        self.edit(store, Edit::FileReceipts(receipts.to_vec()))
            .await
    }

    async fn receipts(
        &self,
        store: StoreId,
        device: DeviceId,
        after: Position,
        through: Position,
    ) -> Result<Vec<FiledReceipt>, EngineError> {
        self.local().receipts(store, device, after, through).await
    }

    async fn trim(&self, store: StoreId, records: &[Record]) -> Result<(), EngineError> {
        self.edit_log(store, DatabaseEdit::Trim(records.to_vec()))
            .await
    }

    /// Each call waits for a put, so with small ones a busy store would grow faster than it is trimmed.
    fn bytes_in_a_trim(&self) -> usize {
        1 << 20
    }

    async fn drop_wraps(
        &self,
        store: StoreId,
        position: Position,
        recipients: &[DeviceId],
    ) -> Result<(), EngineError> {
        self.edit_log(
            store,
            DatabaseEdit::DropWraps(position, recipients.to_vec()),
        )
        .await
    }

    async fn import(&self, store: StoreId, batch: Batch) -> Result<(), EngineError> {
        self.edit_log(store, DatabaseEdit::Import(batch)).await
    }
}
