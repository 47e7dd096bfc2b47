//! What all of a relay's stores and sessions share.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use circlestore_protocol::{StoreId, codec::digest};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;

pub(crate) use self::closed_stores::{ClosedStore, ClosedStores};
use self::{chunk_cache::ChunkCache, page_cache::PageCache, restricted::RestrictedStores};
use crate::{
    Alarm, Host, Limits,
    engine::{Engine, EngineError},
    limits::{ReadLane, ReadQueue},
    metrics::Metrics,
    routing::Router,
    scheduler::Scheduler,
};

mod chunk_cache;
mod closed_stores;
pub(crate) mod kept_uploads;
pub(crate) mod page_cache;
mod restricted;

pub(crate) struct RelayContext {
    engine: Arc<dyn Engine>,
    router: Arc<dyn Router>,
    host: Arc<dyn Host>,
    limits: Limits,
    metrics: Metrics,
    chunks: ChunkCache,
    pages: PageCache,
    closed_stores: ClosedStores,
    uploads: kept_uploads::KeptUploads,
    subscribers: Gauge,
    chunk_cache_url: OnceLock<String>,
    reads: ReadQueue,
    scheduler: Arc<Scheduler>,
    alarms: Mutex<BTreeMap<StoreId, Alarm>>,
    restricted: RestrictedStores,
    draining: AtomicBool,
    /// The id of the terms in which this process appends.
    term: [u8; 8],
}

impl RelayContext {
    pub fn new(
        engine: Arc<dyn Engine>,
        router: Arc<dyn Router>,
        host: Arc<dyn Host>,
        limits: Limits,
    ) -> Self {
        let metrics = Metrics::new(limits.metrics_name_users);
        let reads = ReadQueue::new(limits.backlog_reads);
        Self {
            scheduler: Scheduler::start(host.clone(), &limits, &metrics),
            term: crate::record::prefix(&digest("term", &(host.nonce(), host.unix_ms())).0),
            uploads: Default::default(),
            engine,
            router,
            host,
            metrics,
            limits,
            chunks: ChunkCache::default(),
            pages: PageCache::default(),
            closed_stores: ClosedStores::default(),
            subscribers: Gauge::default(),
            chunk_cache_url: OnceLock::new(),
            reads,
            alarms: Mutex::default(),
            restricted: RestrictedStores::default(),
            draining: AtomicBool::new(false),
        }
    }

    pub fn term(&self) -> [u8; 8] {
        self.term
    }

    pub fn engine(&self) -> &dyn Engine {
        &*self.engine
    }

    pub fn router(&self) -> &Arc<dyn Router> {
        &self.router
    }

    pub fn host(&self) -> &Arc<dyn Host> {
        &self.host
    }

    pub fn uploads(&self) -> &kept_uploads::KeptUploads {
        &self.uploads
    }

    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    pub fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    pub fn chunks(&self) -> &ChunkCache {
        &self.chunks
    }

    pub fn pages(&self) -> &PageCache {
        &self.pages
    }

    pub fn closed_stores(&self) -> &ClosedStores {
        &self.closed_stores
    }

    /// How many sessions follow any store.
    pub fn subscribers(&self) -> &Gauge {
        &self.subscribers
    }

    /// Where the operator wants devices to fetch chunks, if not on their connections.
    pub fn chunk_cache_url(&self) -> &OnceLock<String> {
        &self.chunk_cache_url
    }

    pub fn reads(&self) -> &ReadQueue {
        &self.reads
    }

    pub fn scheduler(&self) -> &Scheduler {
        &self.scheduler
    }

    /// Makes a read from the engine when its turn comes.
    pub async fn in_turn<T>(
        &self,
        lane: ReadLane,
        read: impl Future<Output = Result<T, EngineError>>,
    ) -> Result<T, EngineError> {
        self.reads.turn(lane).await.read(&*self.host, read).await
    }

    /// Records that a store has been stopped.
    pub fn raise(&self, store: StoreId, alarm: &Alarm) {
        // A log that is being erased looks damaged to whoever still follows it.
        if !self.restricted().is_deleted(store)
            && self.alarms.lock().insert(store, alarm.clone()).is_none()
        {
            tracing::error!(%store, %alarm, "STORE STOPPED");
            self.metrics.stopped_stores.inc();
        }
    }

    pub fn clear_alarm(&self, store: StoreId) {
        if self.alarms.lock().remove(&store).is_some() {
            self.metrics.stopped_stores.dec();
        }
    }

    pub fn alarm_of(&self, store: StoreId) -> Option<Alarm> {
        self.alarms.lock().get(&store).cloned()
    }

    pub fn alarms(&self) -> BTreeMap<StoreId, Alarm> {
        self.alarms.lock().clone()
    }

    pub fn restricted(&self) -> &RestrictedStores {
        &self.restricted
    }

    pub fn start_draining(&self) {
        self.draining.store(true, Ordering::SeqCst);
    }

    pub fn is_draining(&self) -> bool {
        self.draining.load(Ordering::SeqCst)
    }
}
