//! An engine in memory, whose caller can decide when each append becomes durable.

mod chunk_store;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use circlestore_protocol::{DeviceId, Position, StoreId};
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::{
    engine::{Batch, Engine, EngineError, LogRange, Page},
    record::{FiledWrap, FullRecord, Record, Tip},
};

const FOLLOW_RECORDS: usize = 256;

#[derive(Clone, Default)]
struct MemoryStore {
    full_records: Batch,
    snapshot: Option<(Position, Bytes)>,
    chunk_store: chunk_store::MemoryChunks,
    halt_count: u64,
}

impl MemoryStore {
    fn head(&self) -> Tip {
        self.full_records
            .last()
            .map(|full_record| full_record.record.tip())
            .unwrap_or_default()
    }

    fn after(&self, position: Position) -> &[Arc<FullRecord>] {
        &self.full_records[self
            .full_records
            .partition_point(|full_record| full_record.record.position() <= position)..]
    }

    fn append(&mut self, batch: Batch) -> Result<(), EngineError> {
        if batch
            .first()
            .is_some_and(|first| first.record.previous != self.head())
        {
            return Err(EngineError::Conflict);
        }
        self.extend(batch);
        Ok(())
    }

    fn extend(&mut self, batch: Batch) {
        for full_record in batch {
            for &code in &full_record.record.ends {
                for held in self
                    .full_records
                    .iter_mut()
                    .filter(|held| held.wraps_for(code).next().is_some())
                {
                    Arc::make_mut(held)
                        .wraps
                        .retain(|filed| filed.wrap.recipient != code);
                }
            }
            self.full_records.push(full_record);
        }
    }
}

struct HeldAppend {
    store: StoreId,
    batch: Batch,
    done: oneshot::Sender<Result<(), EngineError>>,
}

#[derive(Default)]
struct MemoryDisk {
    stores: BTreeMap<StoreId, MemoryStore>,
    holding: bool,
    held: VecDeque<HeldAppend>,
    unreachable: bool,
    reads_left: Option<usize>,
    fewer_receipts: Option<u64>,
    keeps_none_for_good: bool,
}

/// Logs in memory, for simulations. Clones share them, as relays share a cluster or a restarted one
/// its disk.
#[derive(Clone, Default)]
pub struct Memory {
    disk: Arc<Mutex<MemoryDisk>>,
    changed: watch::Sender<()>,
}

impl Memory {
    /// From now on, whether appends wait for [`Self::commit`] or [`Self::discard`].
    pub fn hold_appends(&self, holding: bool) {
        self.disk.lock().holding = holding;
    }

    /// From now on it forgets the receipts of changes and notices like any others, as relays did before format 8.
    pub fn keep_no_receipt_for_good(&self) {
        self.disk.lock().keeps_none_for_good = true;
    }

    /// It keeps only the latest so many receipts of each device, now and from now on, so that a short history has gaps.
    pub fn keep_fewer_receipts(&self, count: u64) {
        let mut disk = self.disk.lock();
        disk.fewer_receipts = Some(count);
        let stores = disk.stores.values_mut();
        for filed in stores.flat_map(|it| it.chunk_store.receipts.values_mut()) {
            let latest = filed.keys().next_back().copied().unwrap_or_default();
            filed.retain(|key, _| *key < 0 || *key > latest - count.cast_signed());
        }
    }

    /// Whether an append is waiting.
    pub fn has_held_append(&self) -> bool {
        !self.disk.lock().held.is_empty()
    }

    /// Makes the oldest waiting append durable, if its condition holds, even if its relay has since
    /// crashed.
    pub fn commit(&self) {
        let Some(HeldAppend { store, batch, done }) = self.disk.lock().held.pop_front() else {
            return;
        };
        let _ = done.send(self.append_now(store, batch));
    }

    /// Puts the second oldest waiting append ahead of the oldest. Returns whether there were two.
    pub fn overtake(&self) -> bool {
        let held = &mut self.disk.lock().held;
        (held.len() > 1).then(|| held.swap(0, 1)).is_some()
    }

    /// Fails the oldest waiting append, which leaves no trace.
    pub fn discard(&self) {
        self.disk.lock().held.pop_front();
    }

    /// From now on, whether every call fails, and followers hear nothing.
    pub fn set_unreachable(&self, unreachable: bool) {
        self.disk.lock().unreachable = unreachable;
        self.changed.send_replace(());
    }

    /// Answers only so many more reads of records and chunks. The others wait for the next call.
    pub fn allow_reads(&self, reads: usize) {
        self.disk.lock().reads_left = Some(reads);
        self.changed.send_replace(());
    }

    /// A separate engine with a copy of all that is durable.
    pub fn backup(&self) -> Self {
        let disk = MemoryDisk {
            stores: self.disk.lock().stores.clone(),
            ..MemoryDisk::default()
        };
        Self {
            disk: Arc::new(Mutex::new(disk)),
            ..Self::default()
        }
    }

    /// All that is durable of one store's log.
    pub fn full_records(&self, store: StoreId) -> Batch {
        self.disk
            .lock()
            .stores
            .get(&store)
            .map(|kept| kept.full_records.clone())
            .unwrap_or_default()
    }

    /// Changes a log behind the back of every relay, as a bad disk would.
    pub fn damage(&self, store: StoreId, damage: impl FnOnce(&mut Batch)) {
        damage(
            &mut self
                .disk
                .lock()
                .stores
                .entry(store)
                .or_default()
                .full_records,
        );
    }

    fn append_now(&self, store: StoreId, batch: Batch) -> Result<(), EngineError> {
        self.disk
            .lock()
            .stores
            .entry(store)
            .or_default()
            .append(batch)?;
        self.changed.send_replace(());
        Ok(())
    }

    async fn await_read(&self) {
        let mut changed = self.changed.subscribe();
        while !self.may_read() {
            let _ = changed.changed().await;
        }
    }

    fn may_read(&self) -> bool {
        let mut disk = self.disk.lock();
        disk.reads_left
            .as_mut()
            .is_none_or(|left| std::mem::replace(left, left.saturating_sub(1)) > 0)
    }

    fn reach(&self) -> Result<(), EngineError> {
        if self.disk.lock().unreachable {
            Err(EngineError::unavailable("it is cut off"))
        } else {
            Ok(())
        }
    }

    fn look<T>(
        &self,
        store: StoreId,
        look: impl FnOnce(&MemoryStore) -> T,
    ) -> Result<T, EngineError> {
        self.reach()?;
        Ok(look(
            self.disk
                .lock()
                .stores
                .get(&store)
                .unwrap_or(&MemoryStore::default()),
        ))
    }

    async fn next_batch(&self, store: StoreId, after: Position) -> Batch {
        let mut changed = self.changed.subscribe();
        loop {
            let next = |kept: &MemoryStore| {
                kept.after(after)
                    .iter()
                    .take(FOLLOW_RECORDS)
                    .cloned()
                    .collect()
            };
            let batch: Batch = self.look(store, next).unwrap_or_default();
            if !batch.is_empty() {
                return batch;
            }
            let _ = changed.changed().await;
        }
    }
}

#[async_trait]
impl Engine for Memory {
    async fn stores(&self) -> Result<Vec<StoreId>, EngineError> {
        self.reach()?;
        let disk = self.disk.lock();
        Ok(disk
            .stores
            .iter()
            .filter(|(_, kept)| !kept.full_records.is_empty())
            .map(|(id, _)| *id)
            .collect())
    }

    async fn head(&self, store: StoreId) -> Result<Tip, EngineError> {
        self.look(store, MemoryStore::head)
    }

    async fn append(&self, store: StoreId, batch: Batch) -> Result<(), EngineError> {
        self.reach()?;
        if !self.disk.lock().holding {
            return self.append_now(store, batch);
        }
        let (done, outcome) = oneshot::channel();
        self.disk
            .lock()
            .held
            .push_back(HeldAppend { store, batch, done });
        outcome.await.map_err(EngineError::unavailable)?
    }

    async fn append_unless_halted(
        &self,
        store: StoreId,
        batch: Batch,
        known_halts: u64,
    ) -> Result<(), EngineError> {
        if self.halt_count(store).await? > known_halts {
            return Err(EngineError::Conflict);
        }
        self.append(store, batch).await
    }

    async fn halt_count(&self, store: StoreId) -> Result<u64, EngineError> {
        let disk = self.disk.lock();
        Ok(disk.stores.get(&store).map_or(0, |it| it.halt_count))
    }

    async fn raise_halt_count(&self, store: StoreId, count: u64) -> Result<(), EngineError> {
        self.reach()?;
        if let Some(kept) = self.disk.lock().stores.get_mut(&store) {
            kept.halt_count = kept.halt_count.max(count);
        }
        Ok(())
    }

    fn follow(
        &self,
        store: StoreId,
        after: Position,
    ) -> BoxStream<'static, Result<Batch, EngineError>> {
        let step = move |(engine, after): (Self, Position)| async move {
            let batch = engine.next_batch(store, after).await;
            let after = batch.last().map_or(after, |last| last.record.position());
            Some((Ok(batch), (engine, after)))
        };
        stream::unfold((self.clone(), after), step).boxed()
    }

    async fn read(
        &self,
        store: StoreId,
        log_ranges: &[LogRange],
        page_bytes: usize,
    ) -> Result<Page<Record>, EngineError> {
        self.await_read().await;
        let start = log_ranges
            .iter()
            .map(|log_range| log_range.after)
            .min()
            .unwrap_or_default();
        self.look(store, |kept| {
            Page::of_records(
                kept.after(start)
                    .iter()
                    .map(|full_record| &full_record.record),
                log_ranges,
                page_bytes,
            )
        })
    }

    async fn wraps(
        &self,
        store: StoreId,
        recipient: DeviceId,
        after: Position,
        through: Position,
        page_bytes: usize,
    ) -> Result<Page<FiledWrap>, EngineError> {
        self.look(store, |kept| {
            let full_records = kept
                .after(after)
                .iter()
                .take_while(|full_record| full_record.record.position() <= through);
            Page::of_wraps(
                full_records.flat_map(|full_record| full_record.wraps_for(recipient)),
                page_bytes,
            )
        })
    }

    async fn snapshot(&self, store: StoreId) -> Result<Option<Bytes>, EngineError> {
        self.look(store, |kept| {
            kept.snapshot.clone().map(|(_, snapshot)| snapshot)
        })
    }

    async fn keep_snapshot(
        &self,
        store: StoreId,
        at: Position,
        snapshot: Bytes,
    ) -> Result<(), EngineError> {
        self.reach()?;
        let mut disk = self.disk.lock();
        let kept = disk.stores.entry(store).or_default();
        kept.snapshot = kept.snapshot.take().max(Some((at, snapshot)));
        Ok(())
    }
}
