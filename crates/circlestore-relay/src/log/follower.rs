//! Keeps a view level with its engine, and tells the sessions.
//!
//! A relay learns of every record here, those of its own sequencer too, so only what is durable is delivered.

use std::{sync::Arc, time::Duration};

use circlestore_protocol::StoreId;
use futures_util::StreamExt;

use super::{Log, OUT_OF_TOUCH, Tick};
use crate::{
    Alarm, Unserved,
    engine::{Batch, Stretch},
    hub::Site,
    record::Stream,
    state::LogState,
};

const REPLAY_PAGE_BYTES: usize = 4 << 20;

pub(crate) struct Follower {
    log: Arc<Log>,
    /// When the log was last known to be level with the engine, or moving.
    in_touch: Duration,
    unsnapshotted_bytes: usize,
    snapshot_bytes: usize,
}

impl Follower {
    /// Rebuilds a store's state from its snapshot and the records since.
    pub async fn open(site: Arc<Site>, store: StoreId) -> Result<Self, Unserved> {
        let snapshot = site.engine.snapshot(store).await?.unwrap_or_default();
        let mut state = LogState::restore(store, &snapshot).unwrap_or_else(|| {
            if !snapshot.is_empty() {
                tracing::warn!(%store, "the snapshot is unreadable, so the whole log is replayed");
            }
            LogState::new(store)
        });
        let unsnapshotted_bytes = replay(&site, &mut state).await?;
        tracing::info!(%store, head = %state.tip().position, replayed_bytes = unsnapshotted_bytes, "store opened");
        let (in_touch, log) = (site.host.now(), Arc::new(Log::new(site, state)));
        Ok(Self { log, in_touch, unsnapshotted_bytes, snapshot_bytes: snapshot.len() })
    }

    pub fn log(&self) -> &Arc<Log> {
        &self.log
    }

    /// Follows until the store is stopped.
    pub async fn run(mut self) {
        while self.log.check_serving().is_ok() {
            let Err(error) = self.follow().await;
            tracing::debug!(store = %self.log.id, %error, "following the log again");
            let silence = self.log.site.host.now() - self.in_touch;
            if silence >= OUT_OF_TOUCH {
                self.log.dismiss();
            }
            if !matches!(self.log.note(error), Unserved::Closed) {
                self.log.site.host.sleep(self.log.site.limits.beat() / 5).await;
            }
        }
    }

    /// Returns [`Unserved::Closed`] if the engine's stream ends, or is silent although the log has moved.
    async fn follow(&mut self) -> Result<std::convert::Infallible, Unserved> {
        let site = self.log.site.clone();
        let mut batches = site.engine.follow(self.log.id, self.log.head().position);
        let mut is_behind = false;
        loop {
            let next = tokio::select! {
                biased;
                next = batches.next() => next,
                probe = self.probe(is_behind) => {
                    is_behind = probe?;
                    if !is_behind {
                        self.beat();
                    }
                    continue;
                }
            };
            self.publish(next.ok_or(Unserved::Closed)??)?;
            is_behind = false;
        }
    }

    /// After a quiet beat, whether the engine has records that its stream has not shown.
    async fn probe(&self, was_behind: bool) -> Result<bool, Unserved> {
        let site = &self.log.site;
        site.host.sleep(site.limits.beat()).await;
        if was_behind {
            // Each new stream is given longer than the last, so that one that is only slow to start gets its chance.
            site.host.sleep((site.host.now() - self.in_touch).min(OUT_OF_TOUCH) / 2).await;
            return Err(Unserved::Closed);
        }
        let head = site.host.within(OUT_OF_TOUCH, self.log.true_head()).await.ok_or(Unserved::Closed)??;
        Ok(head.position > self.log.head().position)
    }

    fn publish(&mut self, batch: Batch) -> Result<(), Alarm> {
        let (mut filings, mut bytes) = (Vec::new(), 0);
        for filing in batch {
            bytes += filing.bytes();
            filings.push(filing);
            if bytes >= self.log.site.limits.page() {
                self.tick(std::mem::take(&mut filings), std::mem::take(&mut bytes))?;
            }
        }
        if !filings.is_empty() {
            self.tick(filings, bytes)?;
        }
        self.beat();
        self.snapshot_if_due();
        Ok(())
    }

    fn tick(&mut self, filings: Batch, bytes: usize) -> Result<(), Alarm> {
        if let Some(damaged) = filings.iter().find(|it| !it.wraps.iter().all(|wrap| wrap.is_intact())) {
            return Err(Alarm::Damaged(damaged.record.position()));
        }
        let mut tick = Tick::new(filings, bytes);
        let mut view = self.log.view.write();
        if let Err(alarm) = tick.records().try_for_each(|record| view.state.follow(record)) {
            // The state is now ahead of the tail, so the store stops before anyone can look.
            self.log.note(alarm.clone().into());
            return Err(alarm);
        }
        tick.address(view.state.rosters());
        view.tail.push(tick);
        self.unsnapshotted_bytes += bytes;
        self.log.site.metrics.ticks.inc();
        Ok(())
    }

    fn beat(&mut self) {
        self.in_touch = self.log.site.host.now();
        self.log.beat();
    }

    /// Waiting for twice a snapshot's size of log keeps the work of snapshots in proportion to that of appends.
    fn snapshot_if_due(&mut self) {
        let log = self.log.clone();
        if self.unsnapshotted_bytes < log.site.limits.snapshot_bytes.max(2 * self.snapshot_bytes) {
            return;
        }
        let (at, snapshot) = (log.head().position, log.view().state.snapshot());
        (self.unsnapshotted_bytes, self.snapshot_bytes) = (0, snapshot.len());
        self.log.site.host.spawn(Box::pin(async move {
            if let Err(error) = log.site.engine.keep_snapshot(log.id, at, snapshot).await {
                tracing::warn!(store = %log.id, %error, "a snapshot was not kept");
            }
        }));
    }
}

/// Brings a state up to the engine's head, and returns how many bytes that took.
async fn replay(site: &Site, state: &mut LogState) -> Result<usize, Unserved> {
    let (store, seen) = (state.rosters().id(), state.tip().position);
    let head = site.engine.head(store).await?;
    let mut bytes = 0;
    while state.tip().position < head.position {
        let after = state.tip().position;
        let rest = [Stretch { stream: Stream::Log, after, through: head.position }];
        let page = site.engine.read(store, &rest, REPLAY_PAGE_BYTES).await?;
        if page.items.is_empty() {
            return Err(Alarm::Damaged(after.next()).into());
        }
        for record in &page.items {
            state.follow(record)?;
            bytes += record.bytes();
        }
    }
    if state.tip() == head { Ok(bytes) } else { Err(Alarm::RolledBack { seen, head: head.position }.into()) }
}
