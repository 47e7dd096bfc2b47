//! Keeps a view level with its engine, and tells the sessions.
//!
//! A relay learns of every record here, those of its own sequencer too, so only what is durable is
//! delivered.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use circlestore_protocol::{Audience, StoreId};
use futures_util::{StreamExt, future::Either};
use tokio::sync::watch;

use super::{
    LogView, OUT_OF_TOUCH, StoreLog, TailRecord,
    rebuilding::{Rebuilt, rebuild, reopen},
};
use crate::{
    Alarm, Unserved,
    context::RelayContext,
    engine::{Batch, Following},
};

/// A long tail is for when thousands return at once. The engine can serve the few devices of a
/// small store.
const LEAST_TAIL: usize = 24 << 20;
const TAIL_A_DEVICE: usize = 4 << 10;
/// A store that dozes still gives up the memory of its tail when others need it.
const LONGEST_DOZE: Duration = Duration::from_secs(10);

pub(crate) struct LogFollower {
    log: Arc<StoreLog>,
    /// When the log was last known to be level with the engine, or moving.
    in_touch: Duration,
    unsnapshotted_bytes: usize,
    snapshot_bytes: usize,
    /// Its part of what all the tails are counted to take.
    tail_weight: usize,
}

impl LogFollower {
    /// Rebuilds a store's state from its snapshot and the records since.
    pub async fn open(context: Arc<RelayContext>, store: StoreId) -> Result<Self, Unserved> {
        let Rebuilt {
            state,
            trim_points,
            snapshot_bytes,
            replayed_bytes,
        } = reopen(&context, store).await?;
        tracing::info!(%store, head = %state.tip().position, replayed_bytes, "store opened");
        let (in_touch, view) = (context.host().now(), LogView::new(state, trim_points));
        let log = Arc::new(StoreLog::new(context, view));
        log.note_stop();
        Ok(Self {
            log,
            in_touch,
            unsnapshotted_bytes: replayed_bytes,
            snapshot_bytes,
            tail_weight: 0,
        })
    }

    pub fn log(&self) -> &Arc<StoreLog> {
        &self.log
    }

    /// Follows until the store is stopped.
    pub async fn run(mut self) {
        while self.log.check_serving().is_ok() {
            let Err(error) = self.follow().await;
            tracing::debug!(store = %self.log.id, %error, "following the log again");
            let silence = self.log.context.host().now() - self.in_touch;
            if silence >= OUT_OF_TOUCH {
                self.log.lose_touch();
            }
            if !matches!(self.log.note(error), Unserved::Closed) {
                self.log
                    .context
                    .host()
                    .sleep(self.log.context.limits().beat() / 5)
                    .await;
            }
        }
    }

    /// Returns [`Unserved::Closed`] if the engine's stream ends, or is silent although the log has
    /// moved.
    async fn follow(&mut self) -> Result<std::convert::Infallible, Unserved> {
        let context = self.log.context.clone();
        let Following {
            mut batches,
            mut is_level,
        } = context
            .engine()
            .follow_checked(self.log.id, self.log.head().position);
        let (mut is_behind, mut is_dozing) = (false, false);
        loop {
            let event = tokio::select! {
                biased;
                next = batches.next() => Either::Left(next),
                probe = self.probe(is_behind, &mut is_level, &mut is_dozing) => Either::Right(probe),
            };
            if std::mem::take(&mut is_dozing) {
                self.in_touch = context.host().now();
            }
            let next = match event {
                Either::Left(next) => next,
                Either::Right(probe) => {
                    is_behind = probe?;
                    if !is_behind {
                        self.beat();
                    }
                    continue;
                }
            };
            let batch = next.ok_or(Unserved::Closed)??;
            if self.was_overtaken(&batch).await? {
                Box::pin(self.start_over()).await?;
                return Err(Unserved::Closed);
            }
            self.publish(batch)?;
            is_behind = false;
        }
    }

    /// After a quiet beat, whether the engine has records that its stream has not shown.
    ///
    /// It asks for the head unless the engine has said, ever since it last did, that the stream `is_level`. If no
    /// session needs heartbeats either, the store dozes, and so costs nothing.
    async fn probe(
        &self,
        was_behind: bool,
        is_level: &mut watch::Receiver<bool>,
        is_dozing: &mut bool,
    ) -> Result<bool, Unserved> {
        let context = &self.log.context;
        context.host().sleep(context.limits().beat()).await;
        if was_behind {
            // Each new stream is given longer than the last, so that one that is only slow to start
            // gets its chance.
            context
                .host()
                .sleep((context.host().now() - self.in_touch).min(OUT_OF_TOUCH) / 2)
                .await;
            return Err(Unserved::Closed);
        }
        let has_all_it_knows_of =
            self.log.head().position.0 >= self.log.highest_read.load(Ordering::Relaxed);
        if has_all_it_knows_of && *is_level.borrow() && is_level.has_changed().is_ok_and(|it| !it) {
            *is_dozing = self.log.subscribers.get() == 0 && self.log.progress().is_serving;
            if *is_dozing {
                // Sessions that were dismissed get a beat's time to see it.
                let woken = async {
                    self.log.needs_beats.notified().await;
                    context.host().sleep(context.limits().beat()).await;
                };
                tokio::select! {
                    _ = is_level.changed() => is_level.mark_changed(),
                    () = woken => {}
                    () = context.host().sleep(LONGEST_DOZE) => {}
                }
            }
            return Ok(false);
        }
        is_level.mark_unchanged();
        let head = context
            .host()
            .within(OUT_OF_TOUCH, self.log.read_head())
            .await
            .ok_or(Unserved::Closed)??;
        Ok(head.position > self.log.head().position)
    }

    /// Whether a batch has a gap because the log was trimmed past the view while this relay was out
    /// of touch.
    async fn was_overtaken(&self, batch: &Batch) -> Result<bool, Unserved> {
        let head = self.log.head().position;
        let has_gap = batch
            .last()
            .is_some_and(|last| last.record.position().0 > head.0 + batch.len() as u64);
        Ok(has_gap
            && self
                .log
                .refresh_trim_points()
                .await?
                .trimmed(Audience::Store)
                > head)
    }

    async fn start_over(&mut self) -> Result<(), Unserved> {
        let context = &self.log.context;
        let Rebuilt {
            state, trim_points, ..
        } = rebuild(context, self.log.id).await?;
        *self.log.view.write() = LogView::new(state, trim_points);
        self.log.removals.wake_all();
        self.beat();
        Ok(())
    }

    fn publish(&mut self, batch: Batch) -> Result<(), Alarm> {
        let (mut full_records, mut bytes) = (Vec::new(), 0);
        for full_record in batch {
            bytes += full_record.bytes();
            full_records.push(full_record);
            if bytes >= self.log.context.limits().page() {
                self.publish_page(
                    std::mem::take(&mut full_records),
                    std::mem::take(&mut bytes),
                )?;
            }
        }
        if !full_records.is_empty() {
            self.publish_page(full_records, bytes)?;
        }
        self.beat();
        self.snapshot_if_due();
        Ok(())
    }

    fn publish_page(&mut self, full_records: Batch, bytes: usize) -> Result<(), Alarm> {
        if let Some(damaged) = full_records
            .iter()
            .find(|it| !it.wraps.iter().all(|wrap| wrap.is_intact()))
        {
            return Err(Alarm::Damaged(damaged.record.position()));
        }
        self.charge_authors(&full_records);
        let records: Vec<_> = full_records.into_iter().map(TailRecord::new).collect();
        let mut view = self.log.view.write();
        if let Err(alarm) = records
            .iter()
            .try_for_each(|kept| view.state.follow(kept.record()))
        {
            // The state is now ahead of the tail, so the store stops before anyone can look.
            self.log.note(alarm.clone().into());
            return Err(alarm);
        }
        let LogView { state, tail, .. } = &mut *view;
        for kept in &records {
            self.log
                .removals
                .note(&kept.record().entry, state.rosters());
        }
        tail.extend(records, state.rosters());
        self.unsnapshotted_bytes += bytes;
        (self.log.grown_bytes).fetch_add(bytes as u64, Ordering::Relaxed);
        self.log.context.metrics().ticks.inc();
        Ok(())
    }

    fn charge_authors(&self, full_records: &Batch) {
        let (view, context) = (self.log.view(), &self.log.context);
        let now = context.host().now();
        for full_record in full_records {
            self.log.rates.note_saved(
                &full_record.record.entry,
                full_record.bytes(),
                view.state.rosters(),
                context.limits(),
                now,
            );
        }
    }

    fn beat(&mut self) {
        self.in_touch = self.log.context.host().now();
        self.fit_tail();
        self.log.beat();
    }

    /// A tail may use whatever memory the others leave. When there is none to spare, each open
    /// store has one share, and one more for each session that follows it.
    fn fit_tail(&mut self) {
        let limits = self.log.context.limits();
        let metrics = self.log.context.metrics();
        let subscribers = self.log.context.subscribers();
        let others = (metrics.tail_bytes.get() as usize).saturating_sub(self.tail_weight);
        let shares = 1 + self.log.subscribers.get() as usize;
        let all_shares = (metrics.open_stores.get() + subscribers.get()) as usize;
        let share = limits.tail_bytes / all_shares.max(shares) * shares;
        let (devices, weight) = {
            let view = self.log.view();
            (view.state.devices(), view.tail.weight())
        };
        let most = share
            .max(limits.tail_bytes.saturating_sub(others))
            .min(LEAST_TAIL + TAIL_A_DEVICE * devices);
        if weight > most {
            self.log.view.write().tail.shrink_to(most);
        }
        let weight = self.log.view().tail.weight();
        metrics
            .tail_bytes
            .inc_by(weight as i64 - std::mem::replace(&mut self.tail_weight, weight) as i64);
    }

    /// Waiting for twice a snapshot's size of log keeps the work of snapshots in proportion to that
    /// of appends.
    fn snapshot_if_due(&mut self) {
        let log = self.log.clone();
        if self.unsnapshotted_bytes
            < log
                .context
                .limits()
                .snapshot_bytes
                .max(2 * self.snapshot_bytes)
        {
            return;
        }
        // Dozens of relays follow a large store, and would all encode it and wait for the archive at the same moment.
        if !log.context.router().is_home_of(log.id) {
            return;
        }
        let (at, snapshot) = (log.head().position, log.view().state.snapshot());
        (self.unsnapshotted_bytes, self.snapshot_bytes) = (0, snapshot.len());
        self.log.context.host().spawn(Box::pin(async move {
            if let Err(error) = log
                .context
                .engine()
                .keep_snapshot(log.id, at, snapshot)
                .await
            {
                tracing::warn!(store = %log.id, %error, "a snapshot was not kept");
            }
        }));
    }
}

impl Drop for LogFollower {
    fn drop(&mut self) {
        self.log
            .context
            .metrics()
            .tail_bytes
            .dec_by(self.tail_weight as i64);
    }
}
