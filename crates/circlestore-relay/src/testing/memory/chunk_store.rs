//! Chunks, trim points and receipts in memory.

use std::collections::BTreeMap;

use async_trait::async_trait;
use bytes::Bytes;
use circlestore_protocol::{Chunk, DeviceId, Hash, Position, StoreId};

use super::{Memory, MemoryStore};
use crate::{
    engine::{Batch, Chunks, EngineError, FiledReceipt, RECEIPTS, Trimming, Upload},
    record::Record,
};

#[derive(Clone, Default)]
pub(super) struct MemoryChunks {
    chunks: BTreeMap<(DeviceId, Hash), (Upload, Bytes)>,
    version: u64,
    trim_points: Bytes,
    is_frozen: bool,
    anchor: Option<Bytes>,
    pub(super) receipts: BTreeMap<DeviceId, BTreeMap<i64, FiledReceipt>>,
}

impl Memory {
    /// Changes each of a store's chunks behind the back of every relay, as a bad disk would. `None`
    /// loses it.
    pub fn damage_chunks(
        &self,
        store: StoreId,
        mut damage: impl FnMut(&Upload, &Bytes) -> Option<Bytes>,
    ) {
        let mut disk = self.disk.lock();
        let chunks = &mut disk.stores.entry(store).or_default().chunk_store.chunks;
        chunks.retain(|_, (upload, bytes)| {
            damage(upload, bytes)
                .map(|damaged| *bytes = damaged)
                .is_some()
        });
    }

    /// From now on, whether a request to hold a store's chunks or raise its trim points is never
    /// answered, as by an archive that is cut off.
    pub fn freeze_holds(&self, store: StoreId, is_frozen: bool) {
        self.disk
            .lock()
            .stores
            .entry(store)
            .or_default()
            .chunk_store
            .is_frozen = is_frozen;
    }

    async fn hang_if_frozen(&self, store: StoreId) -> Result<(), EngineError> {
        if self.look(store, |kept| kept.chunk_store.is_frozen)? {
            std::future::pending().await
        } else {
            Ok(())
        }
    }

    fn change<T>(
        &self,
        store: StoreId,
        change: impl FnOnce(&mut MemoryStore) -> T,
    ) -> Result<T, EngineError> {
        self.reach()?;
        Ok(change(self.disk.lock().stores.entry(store).or_default()))
    }
}

#[async_trait]
impl Chunks for Memory {
    async fn put_chunk(
        &self,
        store: StoreId,
        upload: Upload,
        bytes: Bytes,
    ) -> Result<(), EngineError> {
        self.change(store, |MemoryStore { chunk_store, .. }| {
            let key = (upload.publisher, upload.chunk.hash);
            let held_for = chunk_store
                .chunks
                .get(&key)
                .map_or(0, |(old, _)| old.held_for)
                .max(upload.held_for);
            chunk_store
                .chunks
                .insert(key, (Upload { held_for, ..upload }, bytes));
        })
    }

    async fn chunk(
        &self,
        store: StoreId,
        publisher: DeviceId,
        hash: Hash,
    ) -> Result<Option<Bytes>, EngineError> {
        self.await_read().await;
        self.look(store, |kept| {
            kept.chunk_store
                .chunks
                .get(&(publisher, hash))
                .map(|(_, bytes)| bytes.clone())
        })
    }

    async fn hold_chunks(
        &self,
        store: StoreId,
        publisher: DeviceId,
        chunks: &[Chunk],
        number: u64,
    ) -> Result<bool, EngineError> {
        self.hang_if_frozen(store).await?;
        self.change(store, |MemoryStore { chunk_store, .. }| {
            chunks.iter().all(|chunk| {
                let found = chunk_store
                    .chunks
                    .get_mut(&(publisher, chunk.hash))
                    .filter(|(it, _)| it.chunk == *chunk);
                found
                    .map(|(upload, _)| upload.held_for = upload.held_for.max(number))
                    .is_some()
            })
        })
    }

    async fn uploads(
        &self,
        store: StoreId,
        publisher: Option<DeviceId>,
    ) -> Result<Vec<Upload>, EngineError> {
        let is_asked_for = |upload: &Upload| publisher.is_none_or(|it| it == upload.publisher);
        self.look(store, |kept| {
            kept.chunk_store
                .chunks
                .values()
                .map(|(it, _)| *it)
                .filter(is_asked_for)
                .collect()
        })
    }

    async fn drop_chunks(&self, store: StoreId, uploads: &[Upload]) -> Result<(), EngineError> {
        self.change(store, |kept| {
            kept.chunk_store
                .chunks
                .retain(|_, (upload, _)| !uploads.contains(upload))
        })
    }
}

#[async_trait]
impl Trimming for Memory {
    async fn trim_points(
        &self,
        store: StoreId,
        known: u64,
    ) -> Result<Option<(u64, Bytes)>, EngineError> {
        self.look(store, |MemoryStore { chunk_store, .. }| {
            (chunk_store.version > known)
                .then(|| (chunk_store.version, chunk_store.trim_points.clone()))
        })
    }

    async fn raise_trim_points(
        &self,
        store: StoreId,
        known: u64,
        trim_points: Bytes,
        anchor: Option<Bytes>,
    ) -> Result<(), EngineError> {
        self.hang_if_frozen(store).await?;
        self.change(store, |MemoryStore { chunk_store, .. }| {
            if chunk_store.version != known {
                return Err(EngineError::Conflict);
            }
            (
                chunk_store.version,
                chunk_store.trim_points,
                chunk_store.anchor,
            ) = (known + 1, trim_points, anchor.or(chunk_store.anchor.take()));
            Ok(())
        })?
    }

    async fn anchor(&self, store: StoreId) -> Result<Option<Bytes>, EngineError> {
        self.look(store, |kept| kept.chunk_store.anchor.clone())
    }

    async fn keep_receipts(
        &self,
        store: StoreId,
        receipts: &[(DeviceId, FiledReceipt)],
    ) -> Result<(), EngineError> {
        let kept = self.disk.lock().fewer_receipts.unwrap_or(RECEIPTS);
        let forgets_all = self.disk.lock().keeps_none_for_good;
        self.change(store, |MemoryStore { chunk_store, .. }| {
            for (device, new) in receipts {
                let filed = chunk_store.receipts.entry(*device).or_default();
                let key = if forgets_all {
                    new.key().abs()
                } else {
                    new.key()
                };
                filed.insert(key, new.clone());
                let old = 0..=new.receipt.stamp.number.saturating_sub(kept).cast_signed();
                filed.extract_if(old, |_, _| true).for_each(drop);
            }
        })
    }

    async fn receipts(
        &self,
        store: StoreId,
        device: DeviceId,
        after: Position,
        through: Position,
    ) -> Result<Vec<FiledReceipt>, EngineError> {
        self.look(store, |kept| {
            let filed = kept
                .chunk_store
                .receipts
                .get(&device)
                .into_iter()
                .flat_map(BTreeMap::values);
            let within =
                |it: &&FiledReceipt| (after.next()..=through).contains(&it.receipt.position);
            let mut found = Vec::from_iter(filed.filter(within).cloned());
            found.sort_by_key(|it| it.receipt.stamp.number);
            found
        })
    }

    async fn trim(&self, store: StoreId, records: &[Record]) -> Result<(), EngineError> {
        let gone: std::collections::BTreeSet<_> = records.iter().map(Record::position).collect();
        self.change(store, |kept| {
            kept.full_records
                .retain(|full_record| !gone.contains(&full_record.record.position()))
        })
    }

    async fn drop_wraps(
        &self,
        store: StoreId,
        position: Position,
        recipients: &[DeviceId],
    ) -> Result<(), EngineError> {
        self.change(store, |kept| {
            if let Some(full_record) = kept
                .full_records
                .iter_mut()
                .find(|it| it.record.position() == position)
            {
                std::sync::Arc::make_mut(full_record)
                    .wraps
                    .retain(|filed| !recipients.contains(&filed.wrap.recipient));
            }
        })
    }

    async fn import(&self, store: StoreId, batch: Batch) -> Result<(), EngineError> {
        self.change(store, |kept| {
            if batch
                .first()
                .is_some_and(|first| first.record.position() <= kept.head().position)
            {
                return Err(EngineError::Conflict);
            }
            kept.extend(batch);
            Ok(())
        })??;
        self.changed.send_replace(());
        Ok(())
    }
}
