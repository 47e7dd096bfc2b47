//! A second copy of an embedded engine, in object storage or another folder, from which a relay with
//! an empty or an old disk heals.
//!
//! ```text
//! call ─▶ sender ─▶ mirror ─▶ applier ─▶ folder ─▶ answer
//! ```
//!
//! Every change goes into a numbered *batch*, which is stored only if its name is free. A change
//! takes effect once its batch and all before it are stored, so nothing is acknowledged or shown
//! that the mirror lacks. The one exception is a write under [`Settings::lag`].
//!
//! A relay starts by reading the mirror to its end, and storing a *claim* under the next name. The
//! relay before it then finds that name taken, and stops. `layout` says what the mirror holds.

mod applier;
mod batch;
mod catching_up;
mod chunk_window;
mod claiming;
mod config;
mod copies;
mod engine;
mod error;
mod folder;
#[cfg(feature = "testing")]
pub mod forging;
mod founding;
mod layout;
mod leaving;
mod metrics;
mod misspelling;
mod packs;
mod place;
mod reading_back;
mod s3;
mod sender;
mod stalls;
mod status;
mod throttling;

use std::{sync::Arc, time::Duration};

use futures_util::future::BoxFuture;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{sleep_until, timeout},
};

pub(crate) use self::founding::Certainty;
pub(crate) use self::layout::{CLUSTER, pack_up, passes_its_hash, unpack};
use self::{
    applier::Applier,
    claiming::{Claimed, claim},
    copies::Copier,
    metrics::MirrorMetrics,
    sender::{Request, Sender, Task},
    status::Status,
};
pub use self::{
    config::{CountDamagedStores, MirrorConfig, Settings},
    error::MirrorError,
    place::{Objects, Place},
};
use super::{Embedded, Engine, EngineError};

const QUEUED_REQUESTS: usize = 64;
/// How long closing waits for the mirror to take the last batches.
const FAREWELL: Duration = Duration::from_secs(5);

/// Stops every store of an engine, as after a restore.
type StopStores = fn(Arc<dyn Engine>) -> BoxFuture<'static, Result<(), EngineError>>;

/// What the tasks of one open mirror share.
struct Shared {
    local: Embedded,
    place: Place,
    floor: layout::Floor,
    settings: Settings,
    status: Status,
    chunk_window: chunk_window::ChunkWindow,
    metrics: MirrorMetrics,
    requests: mpsc::Sender<Request>,
}

impl Shared {
    /// Has the sender do a task, and returns the folder's answer.
    async fn ask(&self, task: Task) -> Result<bool, EngineError> {
        self.status
            .within(self.settings.patience, self.ask_patiently(task))
            .await?
    }

    async fn ask_patiently(&self, task: Task) -> Result<bool, EngineError> {
        let (answer, answered) = oneshot::channel();
        let _ = self.requests.send(Request { task, answer }).await;
        answered.await.map_err(|_| self.status.reason())?
    }

    /// Reports a failure that will be tried again.
    fn note_failure(&self, error: EngineError) {
        self.metrics.failures.inc();
        self.status.note_trouble(error);
    }
}

/// An embedded engine with a mirror. Dropping the last clone stops it as a crash would.
#[derive(Clone)]
pub struct Mirrored {
    shared: Arc<Shared>,
    tasks: Arc<tokio::sync::Mutex<JoinSet<()>>>,
}

impl Mirrored {
    /// Brings a folder level with its mirror, and takes the mirror from any other relay.
    ///
    /// If writes may have been acknowledged that neither has, `stop_stores` is run first. A start that
    /// is cut short leaves the next one to run it again.
    pub(crate) async fn over(
        mut local: Embedded,
        place: Place,
        settings: Settings,
        stop_stores: StopStores,
    ) -> Result<Self, MirrorError> {
        let mut claimed = match claim(&mut local, &place, &settings).await {
            Ok(claimed) => claimed,
            Err(error) => {
                local.close().await;
                return Err(error);
            }
        };
        claimed.cursor.has_healed |= local.provenance() != super::Provenance::Original;
        let folder = local.clone();
        let may_lack_its_end = claimed.cursor.may_lack_its_end();
        // The relay before this one answers readers until its lease has run out.
        let wait = settings.lease * u32::from(claimed.may_have_a_rival);
        let serve_at = tokio::time::Instant::now() + wait;
        let mirrored = Self::start(local, place, settings, claimed);
        let settled = async {
            if may_lack_its_end {
                stop_stores(Arc::new(mirrored.clone())).await?;
            }
            folder.mark_as_original();
            mirrored.shared.ask(Task::Settle).await?;
            sleep_until(serve_at).await;
            mirrored.shared.status.leased(settings.patience).await
        };
        if let Err(error) = settled.await {
            let failure = mirrored.shared.status.failure();
            mirrored.stop().await;
            return Err(failure.unwrap_or_else(|| mirrored.shared.place.unavailable(error)));
        }
        Ok(mirrored)
    }

    fn start(local: Embedded, place: Place, settings: Settings, claimed: Claimed) -> Self {
        let (requests, queue) = mpsc::channel(QUEUED_REQUESTS);
        let shared = Arc::new(Shared {
            floor: layout::Floor::new(place.clone(), claimed.cursor.link.mirror, claimed.floor),
            status: Status::new(claimed.at + settings.lease),
            chunk_window: Default::default(),
            metrics: MirrorMetrics::default(),
            local,
            place,
            settings,
            requests,
        });
        let (stored, to_apply) = mpsc::channel(sender::PUTS_AT_ONCE);
        let (packed, to_pack) = mpsc::channel(1);
        let (copier, growth) = Copier::new(shared.clone(), claimed.copy, claimed.growth);
        let sender = Sender::new(
            shared.clone(),
            claimed.cursor,
            claimed.claim,
            claimed.unsent,
            stored,
        );
        let mut tasks = JoinSet::new();
        tasks.spawn(sender.run(queue));
        tasks.spawn(Applier::new(shared.clone(), packed, growth).run(to_apply));
        tasks.spawn(packs::store_each(shared.clone(), to_pack));
        tasks.spawn(copier.run());
        Self {
            shared,
            tasks: Arc::new(tasks.into()),
        }
    }

    /// Ends once it can serve no more, because another relay has taken the mirror or it was rolled back.
    pub async fn failure(&self) -> MirrorError {
        self.shared.status.failed().await
    }

    pub(crate) fn place(&self) -> &Place {
        &self.shared.place
    }

    pub(crate) fn metrics(&self) -> &MirrorMetrics {
        &self.shared.metrics
    }

    /// Sends the mirror what it lacks, tells the next relay that this one has stopped, and releases
    /// the folder. Every later call fails.
    pub async fn close(&self) {
        if self.shared.status.close() {
            let released = timeout(FAREWELL, self.shared.ask_patiently(Task::Release)).await;
            if !matches!(released, Ok(Ok(_))) {
                tracing::warn!(
                    "the mirror did not take the last batches; start again on this folder"
                );
            }
        }
        self.stop().await;
    }

    /// Stops as a crash would, and returns once the folder is free.
    pub async fn stop(&self) {
        self.shared.status.close();
        self.tasks.lock().await.shutdown().await;
        self.shared.local.close().await;
    }
}
