//! One watch on the appends of the stores that this relay [needs](super::coverage), and one check that it is level with etcd.
//!
//! A watch only ever starts at the present, since one that started in the past could arrive as a single
//! huge message. So each new watch ends the [`Subscription`]s that it takes in. Its holder subscribes again, and then reads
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
    sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, watch},
    time::{Instant, sleep_until, timeout, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    coverage::{Coverage, Interest},
    full_records_after, keys,
};
use crate::{
    etcd::{Etcd, FORMAT_KEY, unpack},
    fault::Fault,
    shard::{Shard, Shards},
};

const CANCEL_EVERY: Duration = Duration::from_secs(10);
/// etcd numbers the first watch of a stream below this, and each shard has the number that is so much more than its own.
const FIRST_SHARD_ID: i64 = 1;
/// While a check takes longer than this, the watch does not count as level.
const DOUBT_AFTER: Duration = Duration::from_millis(250);
/// A member says nothing of its progress while it is catching up, so it is asked again.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);
/// A watch is given up when it has been behind, and has got no further, for so long. A member that has lost
/// power would otherwise say nothing for minutes.
const SILENCE: Duration = Duration::from_secs(1);
/// Shorter than it takes to find a leader gone and elect another.
const SILENT_AFTER_A_TURN: Duration = Duration::from_millis(500);
const TURNED_FOR_GOOD_AFTER: Duration = Duration::from_secs(5);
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
    /// This is locked after `coverage`.
    subscribers: Mutex<BTreeMap<StoreId, Vec<Subscriber>>>,
    coverage: Mutex<Coverage>,
    needs_more: Notify,
    appended: Mutex<Appended>,
    has_news: Notify,
    heard_at: Mutex<Instant>,
    is_level: watch::Sender<bool>,
    ended_watches: Counter,
}

/// What the watch has seen of the shards that somebody has an [`Interest`] in.
#[derive(Default)]
pub(crate) struct Appended {
    /// The logs that have grown, and where they then ended.
    pub heads: BTreeMap<StoreId, Position>,
    /// Whether others may have, before they were watched.
    pub has_gaps: bool,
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
            coverage: Mutex::default(),
            needs_more: Notify::new(),
            appended: Mutex::default(),
            has_news: Notify::new(),
            heard_at: Mutex::new(Instant::now()),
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
        let coverage = watcher.coverage.lock();
        (watcher.subscribers.lock().entry(store).or_default()).push(subscriber);
        if !coverage.includes(Shard::of(store)) {
            watcher.needs_more.notify_one();
        }
        drop(coverage);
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

    /// Replaces the shards that are watched for one purpose.
    pub fn want(&self, interest: Interest, shards: Shards) {
        self.watcher.coverage.lock().want(interest, shards);
        self.watcher.needs_more.notify_one();
        self.watcher.note_gap();
    }

    pub fn is_wanted(&self, store: StoreId) -> bool {
        self.watcher.coverage.lock().is_wanted(Shard::of(store))
    }

    /// As [`Coverage::few_wanted`].
    pub fn few_wanted(&self) -> Option<Shards> {
        self.watcher.coverage.lock().few_wanted()
    }

    /// What it has seen since the last call.
    pub fn take_appended(&self) -> Appended {
        std::mem::take(&mut self.started().appended.lock())
    }

    /// Ends once there may be something to take.
    pub async fn has_news(&self) {
        self.started().has_news.notified().await;
    }

    fn started(&self) -> &Arc<Watcher> {
        let start = || AbortOnDropHandle::new(self.threads.spawn(self.watcher.clone().run()));
        self.task.get_or_init(start);
        &self.watcher
    }
}

impl Watcher {
    async fn run(self: Arc<Self>) {
        let mut preferred = self.etcd.members.preferred();
        loop {
            let (member, next_at) = (*preferred.borrow_and_update(), Instant::now() + WATCH_GAP);
            tokio::select! {
                Err(fault) = self.watch(member) => tracing::debug!(%fault, "a watch on etcd ended"),
                () = has_fallen_from_favour(member, &mut preferred, &self.heard_at) => {}
            }
            self.set_level(false);
            self.coverage.lock().forget_watch();
            self.ended_watches.inc();
            sleep_until(next_at).await;
        }
    }

    async fn watch(&self, member: usize) -> Result<Infallible, Fault> {
        let mut client = self.etcd.members.nodes()[member].clients().watch.clone();
        let takes_all = self.coverage.lock().wants_most();
        let key = if takes_all {
            keys::BATCHES
        } else {
            keys::MOVED
        };
        let started = timeout(3 * SILENCE, client.watch(key, Some(puts_under_a_prefix()))).await;
        let (requests, responses) = started.or(Err(Fault::WatchEnded))??.split();
        let (reach, reached) = watch::channel(0);
        tokio::select! {
            ended = self.hear(responses, takes_all, reach) => ended,
            ended = self.keep_checking(requests, takes_all, reached) => ended,
        }
    }

    /// Passes appends on, and says up to which revision it has.
    async fn hear(
        &self,
        mut responses: WatchResponseStream,
        takes_all: bool,
        reached: watch::Sender<i64>,
    ) -> Result<Infallible, Fault> {
        while let Some(response) = responses.message().await? {
            // A member that is stuck may go on saying how far it has got.
            if response.created() || !response.events().is_empty() {
                *self.heard_at.lock() = Instant::now();
            }
            let shard = u16::try_from(response.watch_id() - FIRST_SHARD_ID)
                .ok()
                .map(Shard);
            if response.canceled() {
                let was_asked_for = shard.is_some_and(|it| !self.coverage.lock().includes(it));
                match was_asked_for && !response.created() {
                    true => continue,
                    false => break,
                }
            }
            if response.created() && (takes_all || shard.is_some()) {
                self.begin(shard);
            }
            let mut revision = response.header().map_or(0, |header| header.revision());
            for batch in response.events().iter().filter_map(|event| event.kv()) {
                self.pass_on(batch)?;
                revision = batch.mod_revision();
            }
            // What is sent for one shard says nothing of how far the others have got.
            if takes_all || response.events().is_empty() && !response.created() {
                reached.send_if_modified(|known| {
                    let has_moved = std::mem::replace(known, revision.max(*known)) < revision;
                    if has_moved {
                        *self.heard_at.lock() = Instant::now();
                    }
                    has_moved
                });
            }
        }
        Err(Fault::WatchEnded)
    }

    /// Follows etcd's word that it sends a shard's appends from now on, or every shard's.
    fn begin(&self, shard: Option<Shard>) {
        let (mut coverage, mut subscribers) = (self.coverage.lock(), self.subscribers.lock());
        match shard {
            Some(shard) => {
                coverage.note_begun(shard);
                subscribers
                    .extract_if(shard.stores(), |_, _| true)
                    .for_each(drop);
            }
            None => {
                coverage.has_all = true;
                subscribers.clear();
            }
        }
        if shard.is_none_or(|it| coverage.is_wanted(it)) {
            self.note_gap();
        }
    }

    fn note_gap(&self) {
        self.appended.lock().has_gaps = true;
        self.has_news.notify_one();
    }

    fn pass_on(&self, batch: &KeyValue) -> Result<(), Fault> {
        if batch.key() == keys::MOVED.as_bytes() {
            self.subscribers.lock().remove(&unpack::<StoreId>(batch)?);
            return Ok(());
        }
        let (store, end) = keys::store_and_end_of(batch)?;
        if self.coverage.lock().is_wanted(Shard::of(store)) {
            self.appended.lock().heads.insert(store, end);
            self.has_news.notify_one();
        }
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
        takes_all: bool,
        mut reached: watch::Receiver<i64>,
    ) -> Result<Infallible, Fault> {
        let (mut check_at, mut cancel_at) = (Instant::now(), Instant::now() + CANCEL_EVERY);
        let mut may_need_more = true;
        while self.coverage.lock().wants_most() == takes_all {
            if !takes_all && may_need_more {
                self.ask_for_shards(&mut requests).await?;
            }
            if Instant::now() >= cancel_at {
                cancel_at = Instant::now() + CANCEL_EVERY;
                self.cancel_shards(&mut requests).await?;
            }
            if Instant::now() >= check_at {
                let mut check = std::pin::pin!(self.check(&mut requests, &mut reached));
                match timeout(DOUBT_AFTER, &mut check).await {
                    Ok(outcome) => outcome?,
                    Err(_) => {
                        self.set_level(false);
                        check.await?;
                    }
                }
                self.set_level(true);
                check_at = Instant::now() + self.etcd.tempo.renews_every();
            }
            may_need_more = timeout_at(check_at, self.needs_more.notified())
                .await
                .is_ok();
        }
        Err(Fault::WatchEnded)
    }

    fn followed(&self) -> Shards {
        self.subscribers
            .lock()
            .keys()
            .copied()
            .map(Shard::of)
            .collect()
    }

    async fn ask_for_shards(&self, requests: &mut WatchRequestSender) -> Result<(), Fault> {
        let missing = self.coverage.lock().take_missing(self.followed());
        for shard in missing {
            let options = puts_under_a_prefix().with_watch_id(id_of(shard));
            let asking = requests.watch(keys::batches_in(shard), Some(options));
            timeout(SILENCE, asking)
                .await
                .or(Err(Fault::WatchEnded))??;
        }
        Ok(())
    }

    async fn cancel_shards(&self, requests: &mut WatchRequestSender) -> Result<(), Fault> {
        let unneeded = self.coverage.lock().take_unneeded(&self.followed());
        for shard in unneeded {
            let asking = requests.cancel(id_of(shard));
            timeout(SILENCE, asking)
                .await
                .or(Err(Fault::WatchEnded))??;
        }
        Ok(())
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
        let asked_at = Instant::now();
        let is_alive = || asked_at.max(*self.heard_at.lock()).elapsed() < SILENCE;
        while *reached.borrow_and_update() < revision && is_alive() {
            let ask = async {
                requests.request_progress().await.ok()?;
                reached.changed().await.ok()
            };
            if let Ok(answer) = timeout(ASK_AGAIN_AFTER, ask).await {
                answer.ok_or(Fault::WatchEnded)?;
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

/// Ends when a watch should leave its member: requests have turned to another, and either stay there or it has fallen silent.
///
/// Requests also turn away for a moment whenever etcd is slow. A new watch makes every open store read its head again,
/// so relays that followed each such turn would keep etcd slow.
async fn has_fallen_from_favour(
    member: usize,
    preferred: &mut watch::Receiver<usize>,
    heard_at: &Mutex<Instant>,
) {
    while preferred.wait_for(|it| *it != member).await.is_ok() {
        let settled_at = Instant::now() + TURNED_FOR_GOOD_AFTER;
        while *preferred.borrow_and_update() != member {
            let leave_at = settled_at.min(*heard_at.lock() + SILENT_AFTER_A_TURN);
            if Instant::now() >= leave_at {
                return;
            }
            let _ = timeout_at(leave_at, preferred.changed()).await;
        }
    }
}

fn puts_under_a_prefix() -> WatchOptions {
    (WatchOptions::new().with_prefix()).with_filters([WatchFilterType::NoDelete])
}

fn id_of(shard: Shard) -> i64 {
    FIRST_SHARD_ID + i64::from(shard.0)
}

impl Subscription {
    /// Whether the watch takes in its store. If not, it ends once the watch does.
    pub fn is_fed(&self) -> bool {
        self.watcher.coverage.lock().includes(Shard::of(self.store)) && !self.batches.is_closed()
    }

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

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// When a watch on member 0 leaves it, in milliseconds. Requests go elsewhere during `turned`, and the member is heard
    /// until `silent_from`.
    async fn leaves_at(turned: std::ops::Range<u64>, silent_from: u64) -> Option<u128> {
        let (began, (prefer, mut preferred)) = (Instant::now(), watch::channel(0));
        let heard_at = Mutex::new(began);
        let world = async {
            for ms in (0..10_000).step_by(100) {
                if ms <= silent_from {
                    *heard_at.lock() = Instant::now();
                }
                prefer.send_replace(turned.contains(&ms).into());
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            () = world => None,
            () = has_fallen_from_favour(0, &mut preferred, &heard_at) => Some(began.elapsed().as_millis()),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_watch_outlasts_a_brief_turn_to_another_member_and_not_a_silent_or_a_lasting_one() {
        assert_eq!(leaves_at(1_000..1_500, u64::MAX).await, None);
        assert_eq!(leaves_at(1_700..u64::MAX, 1_000).await, Some(1_700));
        assert_eq!(leaves_at(1_200..u64::MAX, 1_000).await, Some(1_500));
        assert_eq!(leaves_at(1_000..u64::MAX, u64::MAX).await, Some(6_000));
    }
}
