//! The default engine: every store's log in one SQLite file, with no other service.
//!
//! One thread writes, and commits whatever has queued up, from any store, with one `fsync`. Heads
//! are kept in memory and move only after that, and no read goes past them.

mod chunk_store;
mod copying;
mod damage;
mod folder;
mod images;
mod in_use;
mod mirroring;
mod operating;
mod origin;
mod queries;
mod sightings;
mod tables;
mod writer;

use std::{collections::BTreeMap, path::Path, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use circlestore_protocol::{DeviceId, Position, Sighting, StoreId};
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use rusqlite::Connection;
use tokio::sync::{Semaphore, broadcast, mpsc, oneshot};

pub(crate) use self::origin::Provenance;
use self::{
    chunk_store::ChunkStore,
    folder::{Counted, DataFolder},
    tables::StoreRow,
    writer::{DatabaseWriter, WriterJob},
};
pub use self::{
    folder::{OpenError, is_a_url},
    operating::OperatedFolder,
};
pub(super) use self::{
    images::{FolderFile, Image},
    mirroring::MirrorRow,
    writer::DatabaseEdit,
};
use super::{Batch, Engine, EngineError, LogRange, Page, Restrictions, StoreSize};
use crate::record::{FiledWrap, Record, Tip};

const READERS: usize = 8;
const QUEUED_APPENDS: usize = 256;
/// A follower that is further behind than this many batches reads them back from the file.
const RECENT_BATCHES: usize = 32;

/// What the writer tells everyone else.
#[derive(Default)]
struct Durable {
    stores: BTreeMap<StoreId, StoreRow>,
    followers: BTreeMap<StoreId, broadcast::Sender<Batch>>,
}

struct EmbeddedInner {
    folder: Arc<DataFolder>,
    durable: Arc<Mutex<Durable>>,
    jobs: mpsc::Sender<WriterJob>,
    readers: Mutex<Vec<Connection>>,
    reading: Arc<Semaphore>,
    chunk_store: ChunkStore,
    sightings: Mutex<sightings::SightingsFile>,
    shelving: tokio::sync::Mutex<()>,
}

/// Logs in a folder, which only one relay at a time can open. It needs a Tokio runtime.
#[derive(Clone)]
pub struct Embedded(Arc<EmbeddedInner>);

impl Embedded {
    /// Opens a folder, creating it if need be. One that has a mirror is refused, since the mirror
    /// would miss whatever was written.
    pub fn open(path: &Path) -> Result<Self, OpenError> {
        let embedded = Self::open_any(path)?;
        embedded.require_no_mirror().map(|()| embedded)
    }

    /// As [`Self::open`], whether or not the folder has a mirror.
    pub(crate) fn open_any(path: &Path) -> Result<Self, OpenError> {
        let folder = Arc::new(DataFolder::lock(path)?);
        let (jobs, queue) = mpsc::channel(QUEUED_APPENDS);
        let unusable = |error| OpenError::Unusable(path.into(), error);
        let stored = tables::stored_format(&folder.database()).map_err(unusable)?;
        if let Some((format, false)) = stored {
            return Err(OpenError::UnknownFormat(path.into(), format));
        }
        let format = stored.and_then(|(mark, _)| super::format_marked(mark));
        *folder.origin.lock() =
            origin::Origin::find(path, format).map_err(|error| unusable(error.into()))?;
        (folder.forget_snapshots_if_unwitnessed()).map_err(|error| unusable(error.into()))?;
        let (chunk_store, commits) = ChunkStore::open(&folder.chunk_store()).map_err(unusable)?;
        folder.check_commits(Counted::ChunkStore, commits)?;
        let durable = DatabaseWriter::start(folder.clone(), queue)?;
        let reading = Semaphore::new(READERS).into();
        let (readers, shelving) = Default::default();
        Ok(Self(Arc::new(EmbeddedInner {
            folder,
            durable,
            jobs,
            readers,
            reading,
            chunk_store,
            sightings: sightings::SightingsFile::in_folder(path).into(),
            shelving,
        })))
    }

    /// Finishes what is under way and releases the folder. Every later call fails.
    pub async fn close(&self) {
        let all_readers = self.0.reading.acquire_many(READERS as u32).await;
        self.0.reading.close();
        self.0.readers.lock().clear();
        self.0.chunk_store.close();
        let (done, closed) = oneshot::channel();
        let _ = self.0.jobs.send(WriterJob::Close(done)).await;
        let _ = closed.await;
        self.0.folder.unlock();
        drop(all_readers);
    }

    fn kept(&self, store: StoreId) -> Result<StoreRow, EngineError> {
        if self.0.jobs.is_closed() {
            return Err(EngineError::unavailable("it is closed"));
        }
        Ok(self
            .0
            .durable
            .lock()
            .stores
            .get(&store)
            .copied()
            .unwrap_or_default())
    }

    async fn edit(&self, store: StoreId, edit: DatabaseEdit) -> Result<(), EngineError> {
        let (done, outcome) = oneshot::channel();
        let _ = self
            .0
            .jobs
            .send(WriterJob::Edit(writer::QueuedAppend { store, edit, done }))
            .await;
        outcome.await.map_err(EngineError::unavailable)?
    }

    /// Puts every commit so far into the log's main file.
    async fn checkpoint_log(&self) -> Result<(), EngineError> {
        let (done, outcome) = oneshot::channel();
        let _ = self.0.jobs.send(WriterJob::Checkpoint(done)).await;
        outcome.await.map_err(EngineError::unavailable)?
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&EmbeddedInner) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, EngineError> {
        let permit = self
            .0
            .reading
            .clone()
            .acquire_owned()
            .await
            .map_err(EngineError::unavailable)?;
        let shared = self.0.clone();
        let task = tokio::task::spawn_blocking(move || (work(&shared), permit).0);
        task.await.map_err(EngineError::unavailable)?
    }

    async fn query<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Connection) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, EngineError> {
        self.blocking(|shared| {
            let idle = shared.readers.lock().pop();
            let mut connection =
                idle.map_or_else(|| tables::connect_reader(&shared.folder.database()), Ok)?;
            let answer = query(&*connection.transaction()?)?;
            shared.readers.lock().push(connection);
            Ok(answer)
        })
        .await
    }

    async fn next_batch(
        &self,
        store: StoreId,
        after: Position,
        recent: &mut broadcast::Receiver<Batch>,
    ) -> Result<Batch, EngineError> {
        loop {
            // The writer moves a head and announces its batch under one lock, so nothing falls
            // between these two.
            let kept = self.kept(store)?;
            let announced = match recent.try_recv() {
                Ok(batch) => Some(batch),
                Err(_) if kept.tip.position > after => None,
                Err(_) => recent.recv().await.ok(),
            };
            match announced {
                Some(batch) if batch[0].record.previous.position == after => return Ok(batch),
                _ if kept.tip.position > after => {
                    return self
                        .query(move |connection| queries::full_records(connection, kept, after))
                        .await;
                }
                _ => {}
            }
        }
    }
}

#[async_trait]
impl Engine for Embedded {
    async fn stores(&self) -> Result<Vec<StoreId>, EngineError> {
        Ok(self.0.durable.lock().stores.keys().copied().collect())
    }

    async fn restrictions(&self) -> Result<Restrictions, EngineError> {
        self.blocking(|shared| operating::restrictions(&shared.folder.path))
            .await
    }

    async fn size(&self, store: StoreId) -> Result<StoreSize, EngineError> {
        let sizes = self.blocking(move |shared| operating::sizes(&shared.folder.path, Some(store)));
        Ok(sizes.await?.remove(&store).unwrap_or_default())
    }

    async fn forget(&self, store: StoreId) -> Result<(), EngineError> {
        super::erasing::thin_out(self, store).await?;
        self.forget_all_but_the_log(store).await?;
        self.edit(store, DatabaseEdit::Forget).await
    }

    async fn head(&self, store: StoreId) -> Result<Tip, EngineError> {
        Ok(self.kept(store)?.tip)
    }

    async fn append(&self, store: StoreId, batch: Batch) -> Result<(), EngineError> {
        self.edit(store, DatabaseEdit::Append(batch)).await
    }

    fn follow(
        &self,
        store: StoreId,
        after: Position,
    ) -> BoxStream<'static, Result<Batch, EngineError>> {
        let mut durable = self.0.durable.lock();
        durable
            .followers
            .retain(|_, followers| followers.receiver_count() > 0);
        let recent = durable
            .followers
            .entry(store)
            .or_insert_with(|| broadcast::Sender::new(RECENT_BATCHES))
            .subscribe();
        let step = move |(engine, after, mut recent): (Self, Position, _)| async move {
            let batch = engine.next_batch(store, after, &mut recent).await?;
            let after = batch.last().map_or(after, |last| last.record.position());
            Ok(Some((batch, (engine, after, recent))))
        };
        stream::try_unfold((self.clone(), after, recent), step).boxed()
    }

    async fn read(
        &self,
        store: StoreId,
        log_ranges: &[LogRange],
        page_bytes: usize,
    ) -> Result<Page<Record>, EngineError> {
        let (kept, log_ranges) = (self.kept(store)?, log_ranges.to_vec());
        self.query(move |connection| queries::records(connection, kept, &log_ranges, page_bytes))
            .await
    }

    async fn wraps(
        &self,
        store: StoreId,
        recipient: DeviceId,
        after: Position,
        through: Position,
        page_bytes: usize,
    ) -> Result<Page<FiledWrap>, EngineError> {
        let kept = self.kept(store)?;
        self.query(move |connection| {
            queries::wraps(connection, kept, recipient, after, through, page_bytes)
        })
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
        self.blocking(move |shared| shared.sightings.lock().keep(store, &sightings))
            .await
    }

    async fn sightings(&self, store: StoreId) -> Result<Vec<Sighting>, EngineError> {
        self.blocking(move |shared| shared.sightings.lock().read(store))
            .await
    }

    async fn snapshot(&self, store: StoreId) -> Result<Option<Bytes>, EngineError> {
        self.blocking(move |shared| Ok(shared.folder.snapshot(store)?.map(Bytes::from)))
            .await
    }

    async fn keep_snapshot(
        &self,
        store: StoreId,
        _: Position,
        snapshot: Bytes,
    ) -> Result<(), EngineError> {
        self.blocking(move |shared| Ok(shared.folder.keep_snapshot(store, &snapshot)?))
            .await
    }
}
