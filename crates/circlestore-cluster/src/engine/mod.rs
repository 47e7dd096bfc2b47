//! The clustered engine: etcd orders each log and holds its tail, and PostgreSQL holds its history.

mod archiver;
mod bound;
mod chunk_store;
mod file_objects;
mod follow;
mod losses;
mod merge;
mod operating;
mod restrictions_copy;

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use circlestore_protocol::{DeviceId, Position, Sighting, StoreId};
use circlestore_relay::{
    engine::{
        Batch, Engine, EngineError, Following, LogRange, MARK, Page, Restrictions, StoreSize,
    },
    record::{FiledWrap, Record, Tip},
};
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::archiver::Archiver;
use self::{file_objects::FileObjects, follow::TailFollowing};
use crate::{
    ClusterStorage, JoinClusterError, UnknownFormat,
    archive::{Archive, AtLeast},
    etcd::Etcd,
    fault::Fault,
    format::refusal,
    metrics::ClusterMetrics,
    mirroring::Shift,
    tail::EtcdTail,
    tls::{ClusterTls, Credentials},
};

const SURVEY_EVERY: Duration = Duration::from_millis(500);
/// Long enough to get past a frozen node, since only the archive can show that etcd has lost a
/// store.
const SILENT_ARCHIVE: Duration = Duration::from_secs(2);
/// How long an append waits for room in the tail before it says that there is none.
const ROOM_WITHIN: Duration = Duration::from_secs(1);

/// The logs of a cluster. Clones share their connections.
///
/// It archives nothing of its own accord: a [`crate::ClusteredRelay`] does that, or
/// [`Self::archive`].
#[derive(Clone)]
pub struct Clustered {
    pub(crate) logs: Arc<OpenLogs>,
    _surveys: Arc<AbortOnDropHandle<()>>,
}

pub(crate) struct OpenLogs {
    pub etcd: Arc<Etcd>,
    pub tail: EtcdTail,
    pub archive: Archive,
    pub metrics: ClusterMetrics,
    pub tls: ClusterTls,
    /// While this relay is mirroring.
    pub mirroring: Mutex<Weak<Shift>>,
    files: Option<FileObjects>,
    tail_limit: u64,
    retention: Duration,
    is_full: AtomicBool,
    heeds_losses: AtomicBool,
    has_seen_a_loss: AtomicBool,
    /// When PostgreSQL will count as silent, unless a node answers first.
    archive_silent_at: Mutex<Instant>,
    /// The stores whose archive their log does not lead to, and where each then ended.
    stopped: Mutex<BTreeMap<StoreId, (Position, Position)>>,
}

impl Clustered {
    /// Checks the settings. It does not wait for etcd or PostgreSQL, either of which may be down.
    pub async fn connect(storage: &ClusterStorage) -> Result<Self, JoinClusterError> {
        let credentials = Credentials::load(storage)?;
        let etcd = Arc::new(Etcd::new(&storage.etcd, credentials.clone()).await?);
        let metrics = ClusterMetrics::default();
        let logs = Arc::new(OpenLogs {
            tail: EtcdTail::new(etcd.clone(), &metrics),
            etcd,
            archive: Archive::new(storage)?,
            metrics,
            tls: credentials,
            mirroring: Mutex::default(),
            files: storage.files.as_deref().map(FileObjects::at).transpose()?,
            tail_limit: storage.etcd_limit_bytes,
            retention: Duration::from_millis(storage.etcd_retention_ms),
            is_full: AtomicBool::new(false),
            heeds_losses: AtomicBool::new(false),
            has_seen_a_loss: AtomicBool::new(false),
            archive_silent_at: Mutex::new(Instant::now() + SILENT_ARCHIVE),
            stopped: Mutex::default(),
        });
        let surveyed = logs.clone();
        let surveys = tokio::spawn(async move {
            tokio::join!(
                surveyed.survey_etcd(),
                surveyed.survey_primary(),
                surveyed.survey_readers()
            );
        });
        Ok(Self {
            logs,
            _surveys: Arc::new(AbortOnDropHandle::new(surveys)),
        })
    }

    /// As [`Self::connect`], and then fails if etcd or PostgreSQL says that it holds another
    /// format.
    pub async fn connect_checked(storage: &ClusterStorage) -> Result<Self, JoinClusterError> {
        let engine = Self::connect(storage).await?;
        let OpenLogs { archive, etcd, .. } = &*engine.logs;
        match tokio::join!(etcd.check_format(), archive.reach_any()) {
            (Err(Fault::Format(unknown)), _) | (_, Err(Fault::Format(unknown))) => {
                Err(unknown.into())
            }
            _ => Ok(engine),
        }
    }

    /// As [`Self::connect_checked`], to copy stores into the cluster. It must have been converted, since earlier relays
    /// could not read them.
    pub async fn connect_as_destination(
        storage: &ClusterStorage,
    ) -> Result<Self, JoinClusterError> {
        if let Some(place) = &storage.files {
            FileObjects::check_is_mounted(place)?;
        }
        let engine = Self::connect(storage).await?;
        let OpenLogs { archive, etcd, .. } = &*engine.logs;
        let unmarked = |fault| match fault {
            Fault::Format(unknown) => JoinClusterError::Format(unknown),
            other => JoinClusterError::Unmarked(other.into()),
        };
        etcd.check_format().await.map_err(unmarked)?;
        let mark = etcd.format.in_use();
        if mark < MARK {
            return Err(JoinClusterError::NotConverted(mark));
        }
        // No relay may have run yet, and if etcd is lost, the archive's mark alone keeps earlier relays out.
        archive.convert().await.map_err(unmarked)?;
        Ok(engine)
    }

    /// Brings a store's archive level with its log. It trims the tail only if the retention is
    /// zero.
    pub async fn archive(&self, store: StoreId) -> Result<(), EngineError> {
        let mut archiver = Archiver::new(store);
        while archiver.round(&self.logs).await? {}
        Ok(())
    }

    /// The stores that the archive has records of. etcd has them all too, unless it has lost data.
    pub async fn archived_stores(&self) -> Result<Vec<StoreId>, EngineError> {
        Ok(self.logs.archive.stores().await?)
    }

    /// Whether a relay is running, or the last one did not shut down cleanly.
    pub async fn may_have_relays(&self) -> Result<bool, EngineError> {
        Ok(crate::sequencing::has_leases(&self.logs.etcd).await?)
    }

    /// Makes etcd agree with the archive after either has lost data, and returns each store's head.
    /// No relay may run.
    ///
    /// A log that ends before its archive goes on from there, without whatever was saved but not
    /// yet archived.
    pub async fn resume_from_archive(&self) -> Result<Vec<(StoreId, Tip)>, EngineError> {
        let (OpenLogs { archive, tail, .. }, mut heads) = (&*self.logs, Vec::new());
        // The archive may have lost a store altogether.
        let in_etcd = tail.stores().await?.into_iter();
        let mut tips: BTreeMap<_, _> = in_etcd.map(|store| (store, Tip::default())).collect();
        tips.extend(archive.tips().await?);
        for (store, archived) in tips {
            let head = tail.head(store).await?;
            if head.position < archived.position {
                tail.trim(store, head).await?;
                tail.move_head(store, head, archived).await?;
            }
            let head = tail.head(store).await?;
            let ((), edition) = archive.drop_snapshot_after(store, head.position).await?;
            tail.reset_edition(store, edition).await?;
            heads.push((store, head));
        }
        Ok(heads)
    }
}

impl OpenLogs {
    /// How long the tail keeps what is archived. Keeping it is a precaution, and not worth stopping
    /// writes for.
    fn retention(&self) -> Duration {
        if self.is_full() {
            Duration::ZERO
        } else {
            self.retention
        }
    }

    fn is_full(&self) -> bool {
        self.is_full.load(Ordering::Relaxed)
    }

    /// Whether no PostgreSQL node has answered for some time.
    pub fn lacks_archive(&self) -> bool {
        *self.archive_silent_at.lock() <= Instant::now()
    }

    /// Ends once no PostgreSQL node has answered for some time.
    async fn archive_is_silent(&self) {
        let given_up_at = || *self.archive_silent_at.lock();
        while Instant::now() < given_up_at() {
            sleep_until(given_up_at()).await;
        }
    }

    /// Ends if etcd or PostgreSQL turns out to hold another format.
    pub async fn unknown_format(&self) -> UnknownFormat {
        tokio::select! {
            unknown = refusal(|| self.etcd.check_format()) => unknown,
            unknown = refusal(|| self.archive.check_format()) => unknown,
        }
    }

    /// Stops a store whose log does not lead to the end of its archive.
    async fn stop(&self, store: StoreId, archived: Tip) -> Fault {
        if let Ok(true) = self.is_being_copied(store, archived.position).await {
            return Fault::BeingCopied;
        }
        let (archived, head) = (
            archived.position,
            self.tail.head(store).await.unwrap_or_default().position,
        );
        self.stopped.lock().insert(store, (archived, head));
        Fault::RolledBack { archived, head }
    }

    fn check_not_stopped(&self, store: StoreId) -> Result<(), Fault> {
        // Readiness asks about no store in particular, and stopped stores have their own alarm.
        if self.has_seen_a_loss.load(Ordering::Relaxed) && store != StoreId::default() {
            return Err(Fault::MayHaveLostWrites);
        }
        self.stopped
            .lock()
            .get(&store)
            .map_or(Ok(()), |&(archived, head)| {
                Err(Fault::RolledBack { archived, head })
            })
    }

    fn survey_pause(&self) -> Duration {
        self.etcd.tempo.stretched(SURVEY_EVERY)
    }

    async fn survey_etcd(&self) {
        let mut reclaim_at = Instant::now() + bound::RECLAIM_EVERY;
        loop {
            let survey = self.etcd.survey().await;
            self.metrics.etcd_members.set(survey.answering as i64);
            if let Some(bytes) = survey.bytes_in_use {
                self.weigh(bytes, &survey).await;
            }
            self.reclaim_space_if_due(&survey, &mut reclaim_at).await;
            let mut preferred = self.etcd.members.preferred();
            sleep(SURVEY_EVERY).await;
            // Requests that turn to another member are the first sign of a new leader.
            if !self.is_full() && survey.answering == self.etcd.members.nodes().len() {
                let _ = timeout(self.survey_pause() - SURVEY_EVERY, preferred.changed()).await;
            }
        }
    }

    async fn survey_primary(&self) {
        loop {
            self.metrics
                .archive_writable
                .set(self.archive.reach_primary().await.is_ok().into());
            sleep(self.survey_pause()).await;
        }
    }

    async fn survey_readers(&self) {
        loop {
            let is_readable = self.archive.probe().await.is_ok();
            self.metrics.archive_readable.set(is_readable.into());
            let mut pause = SURVEY_EVERY;
            if is_readable {
                pause = self.survey_pause();
                *self.archive_silent_at.lock() =
                    Instant::now() + pause + (SILENT_ARCHIVE - SURVEY_EVERY);
            }
            sleep(pause).await;
        }
    }

    /// A store is opened from its snapshot, which makes this the moment to compare its archive with
    /// its head.
    async fn checked_snapshot(&self, store: StoreId) -> Result<Option<Bytes>, Fault> {
        let read = self.archive.snapshot(self.latest(store).await?).await;
        let (archived, snapshot) = self.unless_lost(store, read).await?;
        let head = self.tail.head(store).await?;
        if head.position <= archived.position && head != archived {
            return Err(self.stop(store, archived).await);
        }
        Ok(snapshot)
    }
}

#[async_trait]
impl Engine for Clustered {
    async fn stores(&self) -> Result<Vec<StoreId>, EngineError> {
        Ok(self.logs.tail.stores().await?)
    }

    async fn restrictions(&self) -> Result<Restrictions, EngineError> {
        Ok(self.logs.restrictions().await?)
    }

    async fn size(&self, store: StoreId) -> Result<StoreSize, EngineError> {
        let position = self.logs.tail.head(store).await?.position;
        self.logs.archive_through(store, position).await?;
        let at_least = AtLeast {
            position,
            ..self.logs.latest(store).await?
        };
        Ok(self.logs.archive.size(at_least).await?)
    }

    async fn forget(&self, store: StoreId) -> Result<(), EngineError> {
        self.logs.forget(store).await
    }

    async fn head(&self, store: StoreId) -> Result<Tip, EngineError> {
        self.logs.check_not_stopped(store)?;
        Ok(self.logs.tail.head(store).await?)
    }

    async fn append(&self, store: StoreId, batch: Batch) -> Result<(), EngineError> {
        self.append_unless_halted(store, batch, u64::MAX).await
    }

    async fn halt_count(&self, store: StoreId) -> Result<u64, EngineError> {
        Ok(self.logs.tail.halt_count(store).await?)
    }

    async fn raise_halt_count(&self, store: StoreId, count: u64) -> Result<(), EngineError> {
        Ok(self.logs.tail.raise_halt_count(store, count).await?)
    }

    async fn append_unless_halted(
        &self,
        store: StoreId,
        batch: Batch,
        known_halts: u64,
    ) -> Result<(), EngineError> {
        self.logs.check_not_stopped(store)?;
        let room = async {
            while self.logs.is_full() {
                sleep(SURVEY_EVERY / 5).await;
            }
        };
        timeout(ROOM_WITHIN, room).await.or(Err(Fault::Full))?;
        if self.logs.tail.append(store, &batch, known_halts).await? {
            Ok(())
        } else {
            Err(EngineError::Conflict)
        }
    }

    fn follow(
        &self,
        store: StoreId,
        after: Position,
    ) -> BoxStream<'static, Result<Batch, EngineError>> {
        self.follow_checked(store, after).batches
    }

    fn follow_checked(&self, store: StoreId, after: Position) -> Following {
        let following = TailFollowing::new(self.logs.clone(), store, after);
        let step = |mut following: TailFollowing| async move {
            Ok(Some((following.next().await?, following)))
        };
        Following {
            is_level: following.is_level(),
            batches: stream::try_unfold(following, step).boxed(),
        }
    }

    async fn read(
        &self,
        store: StoreId,
        log_ranges: &[LogRange],
        page_bytes: usize,
    ) -> Result<Page<Record>, EngineError> {
        Ok(self
            .logs
            .search(
                store,
                merge::Records {
                    log_ranges,
                    page_bytes,
                },
            )
            .await?)
    }

    async fn wraps(
        &self,
        store: StoreId,
        recipient: DeviceId,
        after: Position,
        through: Position,
        page_bytes: usize,
    ) -> Result<Page<FiledWrap>, EngineError> {
        Ok(self
            .logs
            .search(
                store,
                merge::Wraps {
                    recipient,
                    after,
                    through,
                    page_bytes,
                },
            )
            .await?)
    }

    fn keeps_sightings(&self) -> bool {
        true
    }

    async fn keep_sightings(
        &self,
        store: StoreId,
        sightings: Vec<Sighting>,
    ) -> Result<(), EngineError> {
        Ok(self.logs.archive.keep_sightings(store, &sightings).await?)
    }

    async fn sightings(&self, store: StoreId) -> Result<Vec<Sighting>, EngineError> {
        Ok(self.logs.archive.sightings(store).await?)
    }

    async fn snapshot(&self, store: StoreId) -> Result<Option<Bytes>, EngineError> {
        self.logs.check_no_loss(store).await?;
        // Without the archive, a store can still be opened if its whole log is in the tail.
        let needs_none =
            || async { Ok::<_, Fault>(self.logs.tail.start(store).await? == Position::START) };
        let outcome = tokio::select! {
            outcome = self.logs.checked_snapshot(store) => outcome,
            Ok(true) = async { self.logs.archive_is_silent().await; needs_none().await } => Ok(None),
        };
        match outcome {
            Err(fault @ (Fault::RolledBack { .. } | Fault::LostChanges)) => Err(fault.into()),
            Err(_) if needs_none().await? => Ok(None),
            outcome => Ok(outcome?),
        }
    }

    async fn keep_snapshot(
        &self,
        store: StoreId,
        at: Position,
        snapshot: Bytes,
    ) -> Result<(), EngineError> {
        self.logs.etcd.check_is_converted().await?;
        self.logs.archive_through(store, at).await?;
        self.logs
            .announce(
                store,
                self.logs
                    .archive
                    .keep_snapshot(store, at, &snapshot)
                    .await?,
            )
            .await
    }
}
