//! What every relay does for each store that has lately been written to: archive it, and be ready
//! to take it over.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use circlestore_protocol::StoreId;
use circlestore_relay::{Hub, record::Tip};
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    engine::{Archiver, OpenLogs},
    sequencing::LeaseHolder,
};

const SWEEP_EVERY: Duration = Duration::from_millis(200);
/// Every relay archives every store this often, in case the one whose job it is cannot reach
/// PostgreSQL.
const STAND_IN_EVERY: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const ARCHIVING_AT_ONCE: usize = 8;
const OPENING_AT_ONCE: usize = 4;

pub(crate) struct Upkeep {
    logs: Arc<OpenLogs>,
    holder: Arc<LeaseHolder>,
    hub: Arc<Hub>,
    archiving: Semaphore,
    opening: Semaphore,
    /// Stores kept open only in case of a takeover must not crowd out those that devices ask for.
    spare_stores: Semaphore,
}

struct Tended {
    head: watch::Sender<Tip>,
    archived: watch::Receiver<Option<Tip>>,
    _task: AbortOnDropHandle<()>,
}

impl Upkeep {
    pub fn new(
        logs: Arc<OpenLogs>,
        holder: Arc<LeaseHolder>,
        hub: Arc<Hub>,
        open_stores: usize,
    ) -> Arc<Self> {
        let (archiving, opening) = (
            Semaphore::new(ARCHIVING_AT_ONCE),
            Semaphore::new(OPENING_AT_ONCE),
        );
        let spare_stores = Semaphore::new(open_stores.div_ceil(2).min(Semaphore::MAX_PERMITS));
        Arc::new(Self {
            logs,
            holder,
            hub,
            archiving,
            opening,
            spare_stores,
        })
    }

    pub async fn run(self: Arc<Self>) {
        let mut tended = BTreeMap::<StoreId, Tended>::new();
        loop {
            if let Ok(recent) = self.logs.tail.recent().await {
                let (mut before, mut unarchived) = (std::mem::take(&mut tended), 0);
                for (store, head) in recent {
                    let one = before
                        .remove(&store)
                        .unwrap_or_else(|| self.clone().tend(store, head));
                    one.head.send_replace(head);
                    if self.archives(store) {
                        let archived = one.archived.borrow().unwrap_or(head);
                        unarchived += head.position.0.saturating_sub(archived.position.0);
                    }
                    tended.insert(store, one);
                }
                self.logs.metrics.unarchived.set(unarchived as i64);
            }
            sleep(SWEEP_EVERY).await;
        }
    }

    fn archives(&self, store: StoreId) -> bool {
        self.holder.roll().borrow().archiver(store) == Some(&self.holder.address)
    }

    fn tend(self: Arc<Self>, store: StoreId, head: Tip) -> Tended {
        let ((head, heads), (progress, archived)) = (watch::channel(head), watch::channel(None));
        let task = tokio::spawn(async move {
            tokio::join!(self.archive(store, heads, progress), self.keep_open(store));
        });
        Tended {
            head,
            archived,
            _task: AbortOnDropHandle::new(task),
        }
    }

    async fn archive(
        &self,
        store: StoreId,
        mut heads: watch::Receiver<Tip>,
        progress: watch::Sender<Option<Tip>>,
    ) {
        let (mut archiver, mut last_round, mut was_failing) =
            (Archiver::new(store), Instant::now(), false);
        while heads.changed().await.is_ok() {
            let is_due = self.archives(store) || last_round.elapsed() >= STAND_IN_EVERY;
            if !is_due || !archiver.has_work(&self.logs, *heads.borrow()) {
                continue;
            }
            let place = self.archiving.acquire().await;
            let outcome = archiver.round(&self.logs).await;
            drop(place);
            progress.send_replace(archiver.archived());
            let is_first_failure = !std::mem::replace(&mut was_failing, outcome.is_err());
            match outcome {
                Ok(true) => heads.mark_changed(),
                Ok(false) => last_round = Instant::now(),
                Err(fault) => {
                    if is_first_failure {
                        tracing::warn!(%store, %fault, "cannot archive, so the tail grows");
                    }
                    self.logs.metrics.failed_archivings.inc();
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// A relay with a store open takes over without reading anything, and takes in a device without
    /// the archive.
    async fn keep_open(&self, store: StoreId) {
        let opening = async {
            let spare = self.spare_stores.acquire().await;
            loop {
                let place = self.opening.acquire().await;
                match self.hub.local_sequencer(store).await {
                    Ok(open) => break (spare, open),
                    Err(error) => {
                        tracing::debug!(%store, %error, "cannot open a store ahead of need")
                    }
                }
                drop(place);
                sleep(RETRY_AFTER).await;
            }
        };
        let _open = self
            .holder
            .readiness
            .attempt(store, Box::pin(opening))
            .await;
        std::future::pending().await
    }
}
