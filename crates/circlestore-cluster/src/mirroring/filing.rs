//! When stores are filed, and when the recent objects that held their records are deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use circlestore_protocol::{Position, StoreId};
use circlestore_relay::{
    cluster_mirror::{MirrorCopyError, MirrorOwner},
    engine::mirror::MirrorError,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc},
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use super::{Interruption, RETRY_AFTER, Shift, number_of};
use crate::upkeep::Heads;

const LONGEST_ROUND: Duration = Duration::from_secs(300);
const DAY: Duration = Duration::from_secs(24 * 3600);
/// How far a deleted store is filed once the mirror no longer has it.
const ERASED: Position = Position(u64::MAX);
/// A store that keeps changing is filed for at most one part in so many of the time.
const REST_FACTOR: u32 = 20;
/// A relay that is restarted daily still reads its stores back, and one that is restarted in a hurry does not.
const FIRST_READING_AFTER: Duration = Duration::from_secs(3600);
const FILINGS_AT_ONCE: usize = 4;
const READS_AT_ONCE: usize = 8;

/// The stores that are to be filed, and those that have been.
#[derive(Default)]
pub(super) struct Filings {
    state: Mutex<State>,
    has_news: Notify,
    wants_a_round: Notify,
}

#[derive(Default)]
struct State {
    wanted: BTreeSet<StoreId>,
    under_way: BTreeSet<StoreId>,
    /// How far each was filed, and when.
    filed: BTreeMap<StoreId, (Position, Instant)>,
    /// When each may be tried again, and how long that pause is.
    failed: BTreeMap<StoreId, (Instant, Duration)>,
    /// When each has rested from its last filing.
    rested_at: BTreeMap<StoreId, Instant>,
    /// When each is next to be read back.
    read_back_at: BTreeMap<StoreId, Instant>,
    has_new_stores: bool,
}

impl Filings {
    /// A filing will start after this call.
    pub fn ask_for(&self, store: StoreId) {
        self.state.lock().wanted.insert(store);
        self.has_news.notify_one();
    }

    /// Asks for a filing unless the last one has only just ended, and returns whether it did.
    pub fn ask_if_rested(&self, store: StoreId) -> bool {
        let mut state = self.state.lock();
        let is_resting = (state.rested_at.get(&store)).is_some_and(|at| *at > Instant::now());
        if is_resting || state.under_way.contains(&store) {
            return false;
        }
        // The change may be what the last try lacked, such as the end of a restore.
        (state.failed.entry(store)).and_modify(|(retry_at, _)| *retry_at = Instant::now());
        drop(state);
        self.ask_for(store);
        true
    }

    pub fn ask_for_a_round(&self) {
        self.wants_a_round.notify_one();
    }

    /// Whether any store has been filed for the first time, or erased, since the last call.
    pub fn take_news_of_stores(&self) -> bool {
        std::mem::take(&mut self.state.lock().has_new_stores)
    }

    /// True for a store once in each period.
    fn take_turn_to_read_back(&self, store: StoreId, period: Duration) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let due =
            (state.read_back_at.entry(store)).or_insert(now + period.min(FIRST_READING_AFTER));
        let is_due = *due <= now;
        if is_due {
            *due = now + period;
        }
        is_due
    }

    /// When it was last filed, if that went as far as `end`.
    fn filed_at(&self, store: StoreId, end: Position) -> Option<Instant> {
        let (through, at) = *self.state.lock().filed.get(&store)?;
        (through >= end).then_some(at)
    }

    fn start_next(&self) -> Option<StoreId> {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let may_start = |store: &&StoreId| {
            !state.under_way.contains(store) && state.failed.get(store).is_none_or(|it| it.0 <= now)
        };
        let store = *state.wanted.iter().find(may_start)?;
        state.wanted.remove(&store);
        state.under_way.insert(store);
        Some(store)
    }

    /// Returns how many stores have failed their last filing.
    fn finish(
        &self,
        store: StoreId,
        took: Duration,
        outcome: Result<Position, MirrorCopyError>,
    ) -> usize {
        let state = &mut *self.state.lock();
        state.under_way.remove(&store);
        let rest = LONGEST_ROUND.min(took * REST_FACTOR);
        state.rested_at.insert(store, Instant::now() + rest);
        let last_pause = state.failed.remove(&store).map(|(_, pause)| pause);
        match outcome {
            Ok(end) => {
                let before = state.filed.insert(store, (end, Instant::now()));
                state.has_new_stores |= before.is_none_or(|it| (it.0 == ERASED) != (end == ERASED));
            }
            Err(error) => {
                tracing::warn!(%store, %error, "cannot file the store in the mirror");
                let pause = last_pause.map_or(RETRY_AFTER, |last| LONGEST_ROUND.min(2 * last));
                state.failed.insert(store, (Instant::now() + pause, pause));
                state.wanted.insert(store);
            }
        }
        state.failed.len()
    }

    /// Whether any store is still to be tried, but for those that keep failing.
    fn is_busy(&self) -> bool {
        let state = self.state.lock();
        (state.wanted.union(&state.under_way)).any(|store| !state.failed.contains_key(store))
    }
}

impl Shift {
    pub(super) async fn file(
        self: &Arc<Self>,
        owner: MirrorOwner,
    ) -> Result<Infallible, Interruption> {
        let (to_read_back, due) = mpsc::unbounded_channel();
        tokio::select! {
            never = self.file_wanted_stores(to_read_back) => Ok(never),
            never = self.read_back(due) => Ok(never),
            ended = self.make_rounds(owner) => ended,
        }
    }

    fn keep_deleted(&self) -> Duration {
        self.relay.retention.clamp(RETRY_AFTER, DAY)
    }

    /// One store at a time, and apart from the filings, which a large store would hold up for hours.
    async fn read_back(&self, mut stores: mpsc::UnboundedReceiver<StoreId>) -> Infallible {
        while let Some(store) = stores.recv().await {
            match self.relay.mirror.weed(store).await {
                Ok(0) => continue,
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!(%store, %error, "cannot read the store back from the mirror")
                }
            }
            self.relay.engine.logs.metrics.mirror_failures.inc();
            self.filings.ask_for(store);
        }
        std::future::pending().await
    }

    async fn file_wanted_stores(
        self: &Arc<Self>,
        to_read_back: mpsc::UnboundedSender<StoreId>,
    ) -> Infallible {
        let mut under_way = JoinSet::new();
        loop {
            while under_way.len() < FILINGS_AT_ONCE
                && let Some(store) = self.filings.start_next()
            {
                let (relay, keep_deleted) = (self.relay.clone(), self.keep_deleted());
                let reads_back = self.filings.take_turn_to_read_back(store, keep_deleted);
                under_way.spawn(async move {
                    let began = Instant::now();
                    let outcome = relay.mirror.file(store, &relay.engine, keep_deleted).await;
                    (store, began.elapsed(), outcome)
                });
                if reads_back {
                    let _ = to_read_back.send(store);
                }
            }
            tokio::select! {
                _ = timeout(RETRY_AFTER, self.filings.has_news.notified()) => {}
                Some(Ok((store, took, outcome))) = under_way.join_next() => {
                    let failing = self.filings.finish(store, took, outcome);
                    (self.relay.engine.logs.metrics.unfiled).set(failing as i64);
                }
            }
        }
    }

    /// A round also follows each change of the sharers, since a relay that is gone may have left gaps.
    async fn make_rounds(&self, owner: MirrorOwner) -> Result<Infallible, Interruption> {
        let round = self.relay.retention.clamp(RETRY_AFTER, LONGEST_ROUND);
        let mut sharers = self.sharers.subscribe();
        // Where the logs end in each recent object that has been read.
        let mut recent = BTreeMap::<String, Heads>::new();
        loop {
            let next_at = Instant::now() + round;
            if self.relay.mirror.owner().await? != Some(owner) {
                return Err(Interruption::Moved);
            }
            self.read_recent(&mut recent).await?;
            self.ask_for_filings(&recent).await?;
            while self.filings.is_busy()
                && Instant::now() < next_at
                && sharers.has_changed().is_ok_and(|it| !it)
            {
                sleep(RETRY_AFTER / 5).await;
            }
            let is_filed = |(store, end): (&_, &_)| self.filings.filed_at(*store, *end).is_some();
            let filed = recent.extract_if(.., |_, ends| ends.iter().all(is_filed));
            let filed = Vec::from_iter(filed.map(|(name, _)| name));
            self.relay.mirror.delete_recent(filed).await?;
            self.relay.mirror.catalogue().await?;
            tokio::select! {
                _ = timeout_at(next_at, sharers.changed()) => {}
                () = self.filings.wants_a_round.notified() => {}
            }
        }
    }

    /// Reads this relay's recent objects. The first of the sharers also takes those of relays that are gone.
    async fn read_recent(&self, known: &mut BTreeMap<String, Heads>) -> Result<(), Interruption> {
        let sharers = BTreeSet::from_iter(self.sharers.borrow().iter().map(number_of));
        let own = number_of(&self.relay.holder.address);
        let mut listed = self.relay.mirror.list_recent().await?;
        listed.retain(|(relay, name)| {
            sharers.get(relay).or(sharers.first()) == Some(&own) && !known.contains_key(name)
        });
        let reads = stream::iter(listed).map(|(_, name)| self.ends_in(name));
        let mut reads = reads.buffer_unordered(READS_AT_ONCE);
        while let Some((name, ends)) = reads.try_next().await? {
            known.insert(name, ends);
        }
        Ok(())
    }

    async fn ends_in(&self, name: String) -> Result<(String, Heads), Interruption> {
        let ends = match self.relay.mirror.recent(&name).await {
            // It may have held anything that is in the logs by now.
            Err(MirrorError::Damaged(..)) => self.relay.engine.logs.tail.heads().await?,
            records => (records?.into_iter())
                .filter_map(|(store, batch)| Some((store, batch.last()?.record.position())))
                .collect(),
        };
        Ok((name, ends))
    }

    /// A quiet store is filed too, but seldom: it may have been trimmed, or have lost an object.
    async fn ask_for_filings(&self, recent: &BTreeMap<String, Heads>) -> Result<(), Interruption> {
        let mut own = self.relay.engine.logs.tail.heads().await?;
        let deleted = self.relay.engine.logs.restrictions().await?.deleted();
        // One that is no longer deleted may have been restored.
        (self.filings.state.lock().filed)
            .retain(|store, it| it.0 != ERASED || deleted.contains(store));
        own.extend(deleted.into_iter().map(|store| (store, ERASED)));
        own.retain(|store, _| self.is_own(*store));
        let is_due = |(store, end): &(&StoreId, &Position)| {
            let filed_at = self.filings.filed_at(**store, **end);
            filed_at.is_none_or(|at| at.elapsed() >= self.keep_deleted())
        };
        let due = recent.values().chain([&own]).flatten().filter(is_due);
        for store in BTreeSet::from_iter(due.map(|(store, _)| *store)) {
            self.filings.ask_for(store);
        }
        Ok(())
    }
}
