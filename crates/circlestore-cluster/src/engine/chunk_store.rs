//! Checkpoints and trimming, which live in the archive alone. Only a file's bytes may be in [`FileObjects`].
//!
//! A change is made on the primary, and its edition is announced in etcd before it returns. A read
//! asks etcd for the edition, and then any node that has it. So every read sees every change, with
//! or without a primary.

use async_trait::async_trait;
use bytes::Bytes;
use circlestore_protocol::{Chunk, DeviceId, Hash, Position, StoreId};
use circlestore_relay::{
    engine::{Batch, Chunks, EngineError, FiledReceipt, Trimming, Upload},
    record::Record,
};
use futures_util::future::try_join_all;

use super::{Archiver, Clustered, FileObjects, OpenLogs};
use crate::{
    archive::{AtLeast, Edition},
    fault::Fault,
};

impl OpenLogs {
    /// What a node must have for a read that starts now.
    pub(super) async fn latest(&self, store: StoreId) -> Result<AtLeast, Fault> {
        Ok(AtLeast {
            store,
            position: Position::START,
            edition: self.tail.edition(store).await?,
        })
    }

    pub(super) async fn announce<T>(
        &self,
        store: StoreId,
        (outcome, edition): (T, Edition),
    ) -> Result<T, EngineError> {
        self.tail.announce(store, edition).await?;
        Ok(outcome)
    }

    /// Puts the log up to a position into the archive, before something that was derived from it. The
    /// archive then agrees with itself if etcd is lost.
    pub(super) async fn archive_through(
        &self,
        store: StoreId,
        position: Position,
    ) -> Result<(), Fault> {
        let mut position = position.min(self.tail.head(store).await?.position);
        let mut archiver = Archiver::new(store);
        while archiver.archived().unwrap_or_default().position < position {
            archiver.round(self).await?;
            // The store may have been erased meanwhile.
            position = position.min(self.tail.head(store).await?.position);
        }
        Ok(())
    }

    /// Leaves the records up to a position in the archive alone, without waiting out the tail's
    /// retention.
    async fn drop_tail(&self, store: StoreId, through: Position) -> Result<(), Fault> {
        let mut archiver = Archiver::new(store);
        while self.tail.start(store).await? < through.min(self.tail.head(store).await?.position) {
            archiver.round(self).await?;
            self.tail
                .trim(store, archiver.archived().unwrap_or_default())
                .await?;
        }
        Ok(())
    }
}

#[async_trait]
impl Chunks for Clustered {
    async fn put_chunk(
        &self,
        store: StoreId,
        mut upload: Upload,
        bytes: Bytes,
    ) -> Result<(), EngineError> {
        self.logs.etcd.check_is_converted().await?;
        let in_its_row = match &self.logs.files {
            Some(files) if FileObjects::is_for(&upload) => {
                let identity = self.logs.checked_identity(files).await?;
                upload = files.put(store, upload, bytes.clone()).await?;
                identity
            }
            _ => bytes.clone(),
        };
        let put = self
            .logs
            .archive
            .put_chunk(store, upload, &in_its_row)
            .await?;
        self.logs.announce(store, put).await?;
        let mirroring = self.logs.mirroring.lock().upgrade();
        if let Some(shift) = mirroring {
            shift.put_chunk(store, upload, bytes).await;
        }
        Ok(())
    }

    async fn chunk(
        &self,
        store: StoreId,
        publisher: DeviceId,
        hash: Hash,
    ) -> Result<Option<Bytes>, EngineError> {
        let mut missed_at_ms = None;
        loop {
            let latest = self.logs.latest(store).await?;
            let (upload, identity) = match self.logs.archive.chunk(latest, publisher, hash).await? {
                Some((upload, bytes)) if FileObjects::is_named_by(&upload, &bytes) => {
                    (upload, bytes)
                }
                found => return Ok(found.map(|it| it.1)),
            };
            if let Some(files) = &self.logs.files
                && let Some(bytes) = files.get(store, &upload).await?
            {
                return Ok(Some(bytes));
            }
            // The chunk may have been dropped since its row was read.
            if missed_at_ms.replace(upload.at_ms) == Some(upload.at_ms) {
                if let Some(files) = &self.logs.files
                    && (files.identity().await? == Some(identity)
                        || self.logs.checked_identity(files).await.is_ok())
                {
                    return Ok(None);
                }
                tracing::error!(%store, "{}", Fault::NoObject);
                return Err(Fault::NoObject.into());
            }
        }
    }

    async fn hold_chunks(
        &self,
        store: StoreId,
        publisher: DeviceId,
        chunks: &[Chunk],
        number: u64,
    ) -> Result<bool, EngineError> {
        self.logs
            .announce(
                store,
                self.logs
                    .archive
                    .hold_chunks(store, publisher, chunks, number)
                    .await?,
            )
            .await
    }

    async fn uploads(
        &self,
        store: StoreId,
        publisher: Option<DeviceId>,
    ) -> Result<Vec<Upload>, EngineError> {
        Ok(self
            .logs
            .archive
            .uploads(self.logs.latest(store).await?, publisher)
            .await?)
    }

    async fn drop_chunks(&self, store: StoreId, uploads: &[Upload]) -> Result<(), EngineError> {
        self.logs.etcd.check_is_converted().await?;
        let dropped = self.logs.archive.drop_chunks(store, uploads).await?;
        let mut dropped = self.logs.announce(store, dropped).await?;
        dropped.retain(FileObjects::is_for);
        if let Some(files) = &self.logs.files {
            try_join_all(dropped.iter().map(|it| files.delete(store, it))).await?;
        }
        Ok(())
    }
}

#[async_trait]
impl Trimming for Clustered {
    async fn trim_points(
        &self,
        store: StoreId,
        known: u64,
    ) -> Result<Option<(u64, Bytes)>, EngineError> {
        let latest = self.logs.latest(store).await?;
        if latest.edition.trim_points <= known {
            Ok(None)
        } else {
            let read = self.logs.archive.trim_points(latest).await;
            Ok(self.logs.unless_lost(store, read).await?)
        }
    }

    /// A refusal is announced too, in case the relay that won died before it could say so.
    async fn raise_trim_points(
        &self,
        store: StoreId,
        known: u64,
        trim_points: Bytes,
        anchor: Option<Bytes>,
    ) -> Result<(), EngineError> {
        self.logs.etcd.check_is_converted().await?;
        if anchor.is_some() {
            self.logs.archive_through(store, Position(u64::MAX)).await?;
        }
        let edit = self
            .logs
            .archive
            .raise_trim_points(store, known, &trim_points, anchor.as_deref())
            .await?;
        if self.logs.announce(store, edit).await? {
            Ok(())
        } else {
            Err(EngineError::Conflict)
        }
    }

    async fn anchor(&self, store: StoreId) -> Result<Option<Bytes>, EngineError> {
        let latest = self.logs.latest(store).await?;
        if latest.edition.trim_points == 0 {
            Ok(None)
        } else {
            Ok(self.logs.archive.anchor(latest).await?)
        }
    }

    async fn keep_receipts(
        &self,
        store: StoreId,
        receipts: &[(DeviceId, FiledReceipt)],
    ) -> Result<(), EngineError> {
        self.logs.etcd.check_is_converted().await?;
        self.logs
            .announce(
                store,
                self.logs.archive.keep_receipts(store, receipts).await?,
            )
            .await
    }

    async fn receipts(
        &self,
        store: StoreId,
        device: DeviceId,
        after: Position,
        through: Position,
    ) -> Result<Vec<FiledReceipt>, EngineError> {
        let latest = self.logs.latest(store).await?;
        if latest.edition == Edition::default() {
            return Ok(Vec::new());
        }
        Ok(self
            .logs
            .archive
            .receipts(latest, device, after, through)
            .await?)
    }

    async fn trim(&self, store: StoreId, records: &[Record]) -> Result<(), EngineError> {
        self.logs.etcd.check_is_converted().await?;
        let Some(last) = records.iter().map(Record::position).max() else {
            return Ok(());
        };
        self.logs
            .drop_tail(store, last.min(self.logs.tail.head(store).await?.position))
            .await?;
        // The trim points may be another relay's, not yet announced, and a reader who sees the gap
        // must find them.
        self.logs
            .announce(store, self.logs.archive.confirm_edition(store).await?)
            .await?;
        self.logs
            .announce(store, self.logs.archive.trim(store, records).await?)
            .await
    }

    async fn drop_wraps(
        &self,
        store: StoreId,
        position: Position,
        recipients: &[DeviceId],
    ) -> Result<(), EngineError> {
        self.logs.etcd.check_is_converted().await?;
        self.logs
            .drop_tail(
                store,
                position.min(self.logs.tail.head(store).await?.position),
            )
            .await?;
        self.logs
            .announce(
                store,
                self.logs
                    .archive
                    .drop_wraps(store, position, recipients)
                    .await?,
            )
            .await
    }

    /// The tail never has a gap, so these records go straight to the archive.
    async fn import(&self, store: StoreId, batch: Batch) -> Result<(), EngineError> {
        let (Some(first), Some(last)) = (batch.first(), batch.last()) else {
            return Ok(());
        };
        let head = self.logs.tail.head(store).await?;
        if first.record.position() <= head.position {
            return Err(EngineError::Conflict);
        }
        self.logs.drop_tail(store, head.position).await?;
        let is_archived = self.logs.archive.import(store, &batch).await?;
        let is_moved = is_archived
            && self
                .logs
                .tail
                .move_head(store, head, last.record.tip())
                .await?;
        if is_moved {
            Ok(())
        } else {
            Err(EngineError::Conflict)
        }
    }
}
