//! One watch on the appends of every store, and one check that it is level with etcd.
//!
//! A watch only ever starts at the present, since one that started in the past could arrive as a single
//! huge message. So each new watch ends every [`Subscription`]. Its holder subscribes again, and then reads
//! whatever it has missed.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, OnceLock},
    time::Duration,
};

use circlestore_protocol::{Position, StoreId};
use circlestore_relay::engine::Batch;
use etcd_client::{
    KeyValue, Txn, TxnOp, WatchFilterType, WatchOptions, WatchRequestSender, WatchResponseStream,
};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{full_records_after, keys};
use crate::{
    etcd::{Etcd, FORMAT_KEY, unpack},
    fault::Fault,
};

const CHECK_EVERY: Duration = Duration::from_millis(125);
/// While a check takes longer than this, the watch does not count as level.
const DOUBT_AFTER: Duration = Duration::from_millis(250);
/// A member says nothing of its progress while it is catching up, so it is asked again.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);
/// A watch is given up when it has been behind, and has got no further, for so long. A member that has lost
/// power would otherwise say nothing for minutes.
const SILENCE: Duration = Duration::from_secs(1);
/// The least time between watches, in case each ends as soon as it starts.
const WATCH_GAP: Duration = Duration::from_millis(50);
/// A subscription that has so much unread is ended, so that it holds up no other.
const UNREAD_BYTES: usize = 32 << 20;
const BATCHES_AT_ONCE: usize = 16;

/// It begins to watch when it is first used.
pub(crate) struct SharedWatch {
    watcher: Arc<Watcher>,
    threads: Handle,
    task: OnceLock<AbortOnDropHandle<()>>,
}

struct Watcher {
    etcd: Arc<Etcd>,
    subscribers: Mutex<BTreeMap<StoreId, Vec<Subscriber>>>,
    appended: Mutex<BTreeMap<StoreId, Position>>,
    is_level: watch::Sender<bool>,
    ended_watches: Counter,
}

struct Subscriber {
    batches: mpsc::UnboundedSender<(KeyValue, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
}

/// One store's appends from now on. It is silent while there is no watch.
pub(crate) struct Subscription {
    store: StoreId,
    watcher: Arc<Watcher>,
    batches: mpsc::UnboundedReceiver<(KeyValue, OwnedSemaphorePermit)>,
}

impl SharedWatch {
    pub fn new(etcd: Arc<Etcd>, ended_watches: Counter) -> Self {
        let watcher = Watcher {
            etcd,
            subscribers: Mutex::default(),
            appended: Mutex::default(),
            is_level: watch::Sender::new(false),
            ended_watches,
        };
        Self {
            watcher: watcher.into(),
            threads: Handle::current(),
            task: OnceLock::new(),
        }
    }

    pub fn subscribe(&self, store: StoreId) -> Subscription {
        let (watcher, (sender, batches)) = (self.started().clone(), mpsc::unbounded_channel());
        let subscriber = Subscriber {
            batches: sender,
            room: Semaphore::new(UNREAD_BYTES).into(),
        };
        (watcher.subscribers.lock().entry(store).or_default()).push(subscriber);
        Subscription {
            store,
            watcher,
            batches,
        }
    }

    /// Whether subscriptions have been sent all that was appended until a moment ago.
    pub fn is_level(&self) -> watch::Receiver<bool> {
        self.started().is_level.subscribe()
    }

    /// The logs that it has seen grow since the last call, and where they then ended.
    pub fn take_appended(&self) -> BTreeMap<StoreId, Position> {
        std::mem::take(&mut self.started().appended.lock())
    }

    fn started(&self) -> &Arc<Watcher> {
        let start = || AbortOnDropHandle::new(self.threads.spawn(self.watcher.clone().run()));
        self.task.get_or_init(start);
        &self.watcher
    }
}

impl Watcher {
    /// A watch ends as soon as requests turn to another member, which is the first sign of trouble.
    async fn run(self: Arc<Self>) {
        let mut preferred = self.etcd.members.preferred();
        loop {
            let (member, next_at) = (*preferred.borrow_and_update(), Instant::now() + WATCH_GAP);
            tokio::select! {
                Err(fault) = self.watch(member) => tracing::debug!(%fault, "a watch on etcd ended"),
                _ = preferred.changed() => {}
            }
            self.set_level(false);
            self.ended_watches.inc();
            sleep_until(next_at).await;
        }
    }

    async fn watch(&self, member: usize) -> Result<Infallible, Fault> {
        let mut client = self.etcd.members.nodes()[member].clients().watch.clone();
        let options = WatchOptions::new()
            .with_prefix()
            .with_filters([WatchFilterType::NoDelete]);
        let started = timeout(3 * SILENCE, client.watch(keys::BATCHES, Some(options))).await;
        let (requests, responses) = started.or(Err(Fault::WatchEnded))??.split();
        let (reach, reached) = watch::channel(0);
        tokio::select! {
            ended = self.hear(responses, reach) => ended,
            ended = self.keep_checking(requests, reached) => ended,
        }
    }

    /// Passes appends on, and says up to which revision it has.
    async fn hear(
        &self,
        mut responses: WatchResponseStream,
        reached: watch::Sender<i64>,
    ) -> Result<Infallible, Fault> {
        while let Some(response) = responses.message().await?.filter(|it| !it.canceled()) {
            if response.created() {
                self.subscribers.lock().clear();
            }
            let mut revision = response.header().map_or(0, |header| header.revision());
            for batch in response.events().iter().filter_map(|event| event.kv()) {
                self.pass_on(batch)?;
                revision = batch.mod_revision();
            }
            reached.send_if_modified(|known| {
                std::mem::replace(known, revision.max(*known)) < revision
            });
        }
        Err(Fault::WatchEnded)
    }

    fn pass_on(&self, batch: &KeyValue) -> Result<(), Fault> {
        if batch.key() == keys::MOVED.as_bytes() {
            self.subscribers.lock().remove(&unpack::<StoreId>(batch)?);
            return Ok(());
        }
        let (store, end) = keys::store_and_end_of(batch)?;
        self.appended.lock().insert(store, end);
        let takes_it = |subscriber: &Subscriber| {
            let room = subscriber.room.clone();
            let room = room.try_acquire_many_owned(batch.value().len() as u32);
            room.is_ok_and(|room| subscriber.batches.send((batch.clone(), room)).is_ok())
        };
        if let Some(subscribers) = self.subscribers.lock().get_mut(&store) {
            subscribers.retain(takes_it);
        }
        Ok(())
    }

    async fn keep_checking(
        &self,
        mut requests: WatchRequestSender,
        mut reached: watch::Receiver<i64>,
    ) -> Result<Infallible, Fault> {
        loop {
            let mut check = std::pin::pin!(self.check(&mut requests, &mut reached));
            match timeout(DOUBT_AFTER, &mut check).await {
                Ok(outcome) => outcome?,
                Err(_) => {
                    self.set_level(false);
                    check.await?;
                }
            }
            self.set_level(true);
            sleep(CHECK_EVERY).await;
        }
    }

    /// Waits until the watch has got as far as etcd had when this was called.
    async fn check(
        &self,
        requests: &mut WatchRequestSender,
        reached: &mut watch::Receiver<i64>,
    ) -> Result<(), Fault> {
        let before = *reached.borrow();
        let any_read = Txn::new().and_then([TxnOp::get(FORMAT_KEY, None)]);
        let revision = self.etcd.run(any_read, 0, |it| Ok(it.revision)).await?;
        let mut moved_at = Instant::now();
        while *reached.borrow_and_update() < revision && moved_at.elapsed() < SILENCE {
            let ask = async {
                requests.request_progress().await.ok()?;
                reached.changed().await.ok()
            };
            if let Ok(answer) = timeout(ASK_AGAIN_AFTER, ask).await {
                answer.ok_or(Fault::WatchEnded)?;
                moved_at = Instant::now();
            }
        }
        // A revision that has gone backwards is that of an etcd which has lost data.
        let is_level = (before..=*reached.borrow()).contains(&revision);
        is_level.then_some(()).ok_or(Fault::WatchEnded)
    }

    fn set_level(&self, is_level: bool) {
        (self.is_level).send_if_modified(|was| std::mem::replace(was, is_level) != is_level);
    }
}

impl Subscription {
    /// The records that follow `after`, unless it can no longer be relied on for them. Dropping the call
    /// loses nothing.
    pub async fn next(&mut self, after: Position) -> Option<Batch> {
        let mut batches = Vec::new();
        while batches.is_empty() && self.batches.recv_many(&mut batches, BATCHES_AT_ONCE).await > 0
        {
            // Its holder has read what was appended just after it subscribed.
            batches.retain(|(batch, _)| {
                !keys::store_and_end_of(batch).is_ok_and(|(_, end)| end <= after)
            });
        }
        let full_records = full_records_after(after, batches.iter().map(|(batch, _)| batch));
        full_records.ok().filter(|it| !it.is_empty())
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.batches.close();
        let mut all = self.watcher.subscribers.lock();
        let mut others = all.remove(&self.store).unwrap_or_default();
        others.retain(|it| !it.batches.is_closed());
        if !others.is_empty() {
            all.insert(self.store, others);
        }
    }
}
