//! One relay's view of one store's durable log: its state, its recent tail, and checked reads of
//! the rest.

mod circle_activity;
mod encoded_writes;
mod file_activity;
mod files;
mod follower;
mod halting;
mod kept_reports;
mod parcels;
mod reading;
mod rebuilding;
mod removals;
mod shared_read;
pub(crate) mod tail;
mod trimmed;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use circlestore_protocol::{Position, StoreId};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{Notify, watch};

pub(crate) use self::{
    files::{FileNotes, Note},
    kept_reports::KeptReport,
    parcels::{Label, ParcelIndex},
};
use self::{removals::Removals, shared_read::SharedRead};
use crate::{
    Alarm, Unserved,
    context::RelayContext,
    metrics::Counted,
    rates::UserRates,
    record::Tip,
    state::{LogState, TrimPoints},
};

pub(crate) use self::{
    circle_activity::is_large,
    encoded_writes::EncodedWrites,
    follower::LogFollower,
    rebuilding::{replay, usable_state},
    tail::{PageSize, Tail, TailRecord},
};

/// How long a store waits for a log that does not answer before it sends its devices elsewhere.
const OUT_OF_TOUCH: Duration = Duration::from_secs(10);

/// What the fan-out waits on. It changes as the log grows, and with each beat of a quiet store that is
/// in touch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Progress {
    pub head: Position,
    pub at: Duration,
    pub is_serving: bool,
}

/// The state and the tail always end at the same position, which is durable.
pub(crate) struct LogView {
    pub state: LogState,
    pub tail: Tail,
    /// Another relay may have raised them since.
    pub trim_points: Arc<TrimPoints>,
}

impl LogView {
    fn new(state: LogState, trim_points: TrimPoints) -> Self {
        Self {
            tail: Tail::new(state.tip()),
            state,
            trim_points: trim_points.into(),
        }
    }
}

pub(crate) struct StoreLog {
    id: StoreId,
    context: Arc<RelayContext>,
    rates: UserRates,
    removals: Removals,
    subscribers: Gauge,
    grown_bytes: AtomicU64,
    pub file_activity: file_activity::FileActivity,
    parcels: parcels::Parcels,
    view: RwLock<LogView>,
    head_reads: SharedRead<Tip>,
    /// The highest position at which the engine has said that the log ends.
    highest_read: AtomicU64,
    trim_point_reads: SharedRead<()>,
    /// How far this relay has raised the engine's count of halts. It is locked while the halts change, since many
    /// devices report at once after a restore.
    counted_halts: tokio::sync::Mutex<u64>,
    counted_as_stopped: Mutex<Option<Counted>>,
    /// When a device last sent a report.
    reported_at: Mutex<Option<Duration>>,
    progress: watch::Sender<Progress>,
    /// The same as in the progress, for the sessions, which must not be woken as the log grows.
    is_serving: watch::Sender<bool>,
    /// From [`Self::dismiss`] until it serves again.
    is_dismissed: AtomicBool,
    needs_beats: Notify,
    alarm: std::sync::OnceLock<Alarm>,
}

impl StoreLog {
    fn new(context: Arc<RelayContext>, view: LogView) -> Self {
        let progress = Progress {
            head: view.state.tip().position,
            at: context.host().now(),
            is_serving: true,
        };
        let id = view.state.rosters().id();
        Self {
            id,
            context,
            rates: UserRates::default(),
            removals: Removals::default(),
            view: view.into(),
            subscribers: Gauge::default(),
            grown_bytes: AtomicU64::new(0),
            file_activity: Default::default(),
            parcels: Default::default(),
            head_reads: SharedRead::default(),
            highest_read: AtomicU64::new(0),
            trim_point_reads: SharedRead::default(),
            counted_halts: Default::default(),
            counted_as_stopped: Mutex::default(),
            reported_at: Mutex::default(),
            progress: watch::Sender::new(progress),
            is_serving: watch::Sender::new(true),
            is_dismissed: false.into(),
            needs_beats: Notify::new(),
            alarm: Default::default(),
        }
    }

    pub fn id(&self) -> StoreId {
        self.id
    }

    pub fn context(&self) -> &Arc<RelayContext> {
        &self.context
    }

    pub fn rates(&self) -> &UserRates {
        &self.rates
    }

    pub fn removals(&self) -> &Removals {
        &self.removals
    }

    /// How many sessions follow it on this relay.
    pub fn subscribers(&self) -> &Gauge {
        &self.subscribers
    }

    /// How much has been appended since this relay opened the store.
    pub fn grown_bytes(&self) -> u64 {
        self.grown_bytes.load(Ordering::Relaxed)
    }

    pub fn view(&self) -> RwLockReadGuard<'_, LogView> {
        self.view.read()
    }

    pub fn head(&self) -> Tip {
        self.view().state.tip()
    }

    pub fn progress(&self) -> Progress {
        *self.progress.borrow()
    }

    pub fn watch_progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    /// Waits until the store stops serving.
    pub async fn dismissed(&self) {
        let mut is_serving = self.is_serving.subscribe();
        let _ = is_serving.wait_for(|is_serving| !is_serving).await;
    }

    /// Waits until the view reaches a position, or the store stops serving.
    pub async fn reach(&self, position: Position) {
        let _ = self
            .progress
            .subscribe()
            .wait_for(|progress| progress.head >= position || !progress.is_serving)
            .await;
    }

    /// Sends the sessions away whenever the router is out of touch, though the engine may not have
    /// failed yet.
    pub async fn heed_router(self: Arc<Self>) {
        loop {
            self.context.router().until_out_of_touch(self.id).await;
            if self.progress().is_serving {
                self.lose_touch();
            }
            let pause = self.context.limits().beat() / 2;
            self.context.host().sleep(pause).await;
        }
    }

    /// Makes the reads that [`Self::true_head`] and [`Self::refresh_trim_points`] wait for.
    pub async fn serve_shared_reads(self: Arc<Self>) {
        let head = || async {
            let head = self
                .context
                .host()
                .within(OUT_OF_TOUCH, self.read_head())
                .await;
            head.unwrap_or(Err(Unserved::Closed))
        };
        futures_util::future::join(
            self.head_reads.serve(head),
            self.trim_point_reads.serve(|| self.read_trim_points()),
        )
        .await;
    }

    /// The end of the log, at or after everything that any relay had saved before the call.
    pub async fn true_head(&self) -> Result<Tip, Unserved> {
        self.head_reads.ask().await
    }

    /// As [`Self::true_head`], with a read of its own.
    async fn read_head(&self) -> Result<Tip, Unserved> {
        self.check_serving()?;
        let seen = self.head();
        let head = self
            .context
            .engine()
            .head(self.id)
            .await
            .map_err(|error| self.note(error.into()))?;
        if head.position <= seen.position && head != seen {
            return Err(self.note(
                Alarm::RolledBack {
                    seen: seen.position,
                    head: head.position,
                }
                .into(),
            ));
        }
        if head.position > seen.position {
            self.highest_read
                .fetch_max(head.position.0, Ordering::Relaxed);
            self.wake();
        }
        Ok(head)
    }

    /// Waits until the view has all that was saved before the call.
    pub async fn catch_up(&self) -> Result<(), Unserved> {
        let head = self.true_head().await?.position;
        self.reach(head).await;
        self.check_serving()?;
        if self.head().position >= head {
            Ok(())
        } else {
            Err(Unserved::Closed)
        }
    }

    pub fn check_serving(&self) -> Result<(), Unserved> {
        self.alarm
            .get()
            .map_or(Ok(()), |alarm| Err(alarm.clone().into()))
    }

    /// Stops the store if the error calls for that, and hands it back.
    pub fn note(&self, error: Unserved) -> Unserved {
        if let Unserved::Stopped(alarm) = &error
            && self.alarm.set(alarm.clone()).is_ok()
        {
            self.context.raise(self.id, alarm);
            self.dismiss();
        }
        error
    }

    /// Sends every session away.
    pub fn dismiss(&self) {
        self.is_dismissed.store(true, Ordering::Relaxed);
        self.lose_touch();
    }

    /// Whether it has stopped serving for a reason that may pass in a moment, and that other relays may share.
    pub fn has_only_lost_touch(&self) -> bool {
        !self.is_dismissed.load(Ordering::Relaxed)
            && !self.context.is_draining()
            && self.alarm.get().is_none()
    }

    /// Sends the live sessions away. Devices that rest stay for a while.
    fn lose_touch(&self) {
        self.progress.send_modify(|progress| {
            progress.is_serving = false;
            self.is_serving.send_replace(false);
        });
        self.removals.wake_all();
        // Only a beat has it serve again.
        self.wake();
    }

    /// Has a store that dozes beat again.
    pub fn wake(&self) {
        self.needs_beats.notify_one();
    }

    fn beat(&self) {
        let (head, at) = (self.head().position, self.context.host().now());
        let is_in_touch = self.context.router().is_in_touch(self.id);
        self.progress.send_modify(|progress| {
            let is_serving =
                is_in_touch && self.alarm.get().is_none() && !self.context.is_draining();
            *progress = Progress {
                head,
                at,
                is_serving,
            };
            self.is_dismissed.fetch_and(!is_serving, Ordering::Relaxed);
            self.is_serving
                .send_if_modified(|was| std::mem::replace(was, is_serving) != is_serving);
        });
        if !self.progress().is_serving {
            self.removals.wake_all();
        }
        self.note_stop();
    }
}
