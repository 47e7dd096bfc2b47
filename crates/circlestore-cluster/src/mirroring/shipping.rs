//! Shipping: the new records of all this relay's stores go to the mirror together, in one put.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use circlestore_protocol::{Position, StoreId};
use circlestore_relay::{
    cluster_mirror::NewRecords,
    engine::{Batch, Engine, EngineError},
};
use futures_util::TryStreamExt;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use super::{Interruption, RETRY_AFTER, Shift, number_of};

/// A record waits this long at most for others, which leaves the rest of a second for the put.
const GATHER_FOR: Duration = Duration::from_millis(400);
const OBJECT_BYTES: usize = 8 << 20;
/// Followers wait beyond this, and then read on from the engine.
const QUEUED_BATCHES: usize = 16;
/// A store is followed until it has been quiet, or another relay's, for so long. By then that relay is following it.
const LINGER: Duration = Duration::from_secs(3);

type Arrival = (StoreId, Batch, Instant);

impl Shift {
    pub(super) async fn ship(self: &Arc<Self>) -> Result<Infallible, Interruption> {
        let (arrivals, arrived) = mpsc::channel(QUEUED_BATCHES);
        tokio::select! {
            never = self.follow_own_stores(arrivals) => Ok(never),
            ended = self.put_arrivals(arrived) => ended,
        }
    }

    async fn follow_own_stores(self: &Arc<Self>, arrivals: mpsc::Sender<Arrival>) -> Infallible {
        let (mut heads, mut sharers) = (self.relay.heads.clone(), self.sharers.subscribe());
        let mut stores = BTreeMap::<StoreId, Shipping>::new();
        let mut followers = JoinSet::new();
        loop {
            tokio::select! {
                Ok(()) = heads.changed() => {}
                _ = sharers.changed() => stores.retain(|store, it| match it {
                    Shipping::Followed => true,
                    Shipping::Through(_) => self.is_own(*store),
                    Shipping::Elsewhere => false,
                }),
                Some(Ok((store, end))) = followers.join_next() => {
                    let is_own = self.is_own(store);
                    stores.insert(store, if is_own { Shipping::Through(end) } else { Shipping::Elsewhere });
                    continue;
                }
            }
            for (&store, &head) in heads.borrow().iter() {
                let after = match stores.get(&store) {
                    Some(Shipping::Through(end)) if *end < head => Some(*end),
                    // It was deleted, and restored from an older copy.
                    Some(Shipping::Through(end)) if *end > head => None,
                    Some(_) => continue,
                    None if self.is_own(store) => None,
                    None => {
                        stores.insert(store, Shipping::Elsewhere);
                        continue;
                    }
                };
                stores.insert(store, Shipping::Followed);
                followers.spawn(self.clone().follow(store, after, arrivals.clone()));
            }
        }
    }

    /// Passes on a store's records, and returns how far it got.
    async fn follow(
        self: Arc<Self>,
        store: StoreId,
        mut after: Option<Position>,
        arrivals: mpsc::Sender<Arrival>,
    ) -> (StoreId, Position) {
        loop {
            match self.try_to_follow(store, &mut after, &arrivals).await {
                Ok(end) => return (store, end),
                Err(error) => tracing::debug!(%store, %error, "cannot read the log for the mirror"),
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn try_to_follow(
        &self,
        store: StoreId,
        after: &mut Option<Position>,
        arrivals: &mpsc::Sender<Arrival>,
    ) -> Result<Position, EngineError> {
        let engine = &self.relay.engine;
        let after = match after {
            Some(after) => after,
            None => {
                // Shipping the tail again closes any gap at once. Filing takes care of what is older.
                let start = engine.logs.tail.start(store).await?;
                self.filings.ask_for(store);
                after.insert(start)
            }
        };
        let (mut batches, mut own_at) = (engine.follow(store, *after), Instant::now());
        loop {
            match timeout(LINGER, batches.try_next()).await {
                Ok(next) => {
                    let batch = next?.ok_or(EngineError::unavailable("its stream ended"))?;
                    *after = batch.last().map_or(*after, |last| last.record.position());
                    let _ = arrivals.send((store, batch, Instant::now())).await;
                }
                Err(_) if engine.logs.tail.head(store).await?.position <= *after => {
                    return Ok(*after);
                }
                Err(_) => {}
            }
            if self.is_own(store) {
                own_at = Instant::now();
            } else if own_at.elapsed() >= LINGER {
                return Ok(*after);
            }
        }
    }

    async fn put_arrivals(
        &self,
        mut arrived: mpsc::Receiver<Arrival>,
    ) -> Result<Infallible, Interruption> {
        let (mirror, own) = (&self.relay.mirror, number_of(&self.relay.holder.address));
        let put = async |records: &NewRecords| match mirror.put_recent(own, records).await {
            Err(_) => mirror.put_recent(own, records).await,
            stored => stored,
        };
        // Each store's last record goes into the next object too, so that the loss of any one object shows as a gap.
        let mut lasts = NewRecords::new();
        loop {
            let first = match timeout(GATHER_FOR, arrived.recv()).await {
                Ok(first) => first,
                Err(_) => {
                    if !lasts.is_empty() {
                        put(&std::mem::take(&mut lasts)).await?;
                    }
                    arrived.recv().await
                }
            };
            let Some((store, batch, since)) = first else {
                return std::future::pending().await;
            };
            let (mut records, mut bytes, started) = (std::mem::take(&mut lasts), 0, Instant::now());
            let mut next = Some((store, batch, since));
            while let Some((store, batch, _)) = next.take() {
                bytes += batch.iter().map(|it| it.bytes()).sum::<usize>();
                lasts.insert(store, Batch::from_iter(batch.last().cloned()));
                records.entry(store).or_default().extend(batch);
                if bytes < OBJECT_BYTES {
                    // After a slow put, those that have waited for room need a moment to come in.
                    let until = (since + GATHER_FOR).max(started + GATHER_FOR / 8);
                    next = timeout_at(until, arrived.recv()).await.unwrap_or_default();
                }
            }
            put(&records).await?;
            let lag = &self.relay.engine.logs.metrics.mirror_lag.0;
            lag.observe(since.elapsed().as_secs_f64());
        }
    }
}

/// What this relay has done with a store's new records.
enum Shipping {
    Followed,
    /// It has been quiet since this position, up to which all was passed on.
    Through(Position),
    /// It is another relay's.
    Elsewhere,
}
