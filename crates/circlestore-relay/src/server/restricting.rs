//! Following the operator's restrictions, erasing deleted stores, and measuring the stores that have a quota.
//!
//! Measuring a large store scans it. So a store is measured again only when what it has grown by
//! could have filled it, or after some minutes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use circlestore_protocol::StoreId;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Alarm, Hub,
    engine::{Engine, EngineError, Restrictions},
    store::Store,
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const ERASE_AFTER: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// Checkpoints come and go, and the log is trimmed, without the log's growth showing it.
const MEASURE_EVERY: Duration = Duration::from_secs(300);
/// Writes wait for a full store's next measurement. It is made sooner, but takes at most one part in so many of the time.
const REST_FACTOR: u32 = 200;

struct Measurement {
    /// How long it counts, unless the store grows.
    lasts: Duration,
    bytes: u64,
    at: Instant,
    /// The count of [`StoreLog::grown_bytes`](crate::log::StoreLog::grown_bytes) just before.
    grown_bytes: u64,
    /// That count starts again each time that the store is opened.
    opening: std::sync::Weak<Store>,
}

/// Holds every write until the restrictions have been read, and then follows them for ever.
pub(super) fn follow_restrictions(hub: Arc<Hub>) -> impl Future<Output = ()> {
    hub.context().restricted().expire_at(Duration::ZERO);
    async move {
        tokio::join!(
            read_restrictions(&hub),
            measure_stores(&hub),
            erase_deleted_stores(&hub)
        );
    }
}

async fn read_restrictions(hub: &Hub) {
    let (context, mut was_failing) = (hub.context(), false);
    loop {
        let asked_at = context.host().now();
        let outcome = context.engine().restrictions().await;
        let is_news = std::mem::replace(&mut was_failing, outcome.is_err()) != was_failing;
        match outcome {
            Ok(restrictions) => {
                context.restricted().set_restrictions(restrictions);
                context
                    .restricted()
                    .expire_at(asked_at + Restrictions::LEASE);
            }
            Err(error) if is_news => tracing::warn!(%error, "cannot read the stores' restrictions"),
            Err(_) => {}
        }
        for store in context.restricted().restrictions().deleted() {
            // Others may hold its log until the store has been restored, and it must not judge the new one.
            if let Some(opened) = hub.stores().opened(store) {
                opened.log.note(Alarm::Deleted.into());
            }
            hub.stores().close(store);
        }
        // A read that has waited out an outage has used up its lease, and writes wait for the next.
        let taken = context.host().now().saturating_sub(asked_at);
        sleep(match was_failing {
            true => RETRY_AFTER,
            false => LOOK_EVERY.saturating_sub(taken),
        })
        .await;
    }
}

/// A store is erased a while after this relay hears that it is deleted, by when the others have closed it too.
async fn erase_deleted_stores(hub: &Hub) {
    let (context, mut erased) = (hub.context(), Vec::new());
    loop {
        let deleted = context.restricted().restrictions().deleted();
        sleep(ERASE_AFTER).await;
        if deleted != erased {
            match erase_each(context.engine(), &deleted).await {
                Ok(()) => erased = deleted,
                Err(error) => tracing::warn!(%error, "cannot erase a deleted store"),
            }
        }
    }
}

async fn erase_each(engine: &dyn Engine, deleted: &[StoreId]) -> Result<(), EngineError> {
    let (mut outcome, listed) = (Ok(()), engine.stores().await?);
    for &store in deleted {
        // A copy that was given up may have left chunks and no record. It began with the trim points.
        let is_kept = listed.binary_search(&store).is_ok()
            || !matches!(engine.trim_points(store, 0).await, Ok(None));
        // It may have been erased, reinstated and restored since it was seen to be deleted.
        if is_kept && engine.restrictions().await?.of(store).is_deleted {
            tracing::info!(%store, "erasing a deleted store");
            outcome = outcome.and(engine.forget(store).await);
        }
    }
    outcome
}

async fn measure_stores(hub: &Hub) {
    let (context, mut latest) = (hub.context(), BTreeMap::<StoreId, Measurement>::new());
    loop {
        let _ = timeout(LOOK_EVERY, context.restricted().size_is_wanted()).await;
        let restrictions = context.restricted().restrictions();
        // A store may fill unseen while it has no quota, or while only other relays have it open.
        let is_unwatched =
            |id: &StoreId, last: &mut Measurement| match restrictions.of(*id).quota_bytes {
                Some(quota) => last.bytes < quota && last.opening.strong_count() == 0,
                None => true,
            };
        for (id, _) in latest.extract_if(.., is_unwatched) {
            context.restricted().forget_size(id);
        }
        for (id, quota) in restrictions.quotas() {
            let is_due = |store: &_| latest.get(&id).is_none_or(|it| it.is_stale(store, quota));
            let Some(store) = hub.stores().opened(id).filter(is_due) else {
                continue;
            };
            let (grown_bytes, began) = (store.log.grown_bytes(), Instant::now());
            match context.engine().size(id).await {
                Ok(size) => {
                    context.restricted().set_size(id, size.bytes());
                    let measurement = Measurement {
                        lasts: match size.bytes() >= quota {
                            true => MEASURE_EVERY.min(began.elapsed() * REST_FACTOR),
                            false => MEASURE_EVERY,
                        },
                        bytes: size.bytes(),
                        at: Instant::now(),
                        grown_bytes,
                        opening: Arc::downgrade(&store),
                    };
                    latest.insert(id, measurement);
                }
                Err(error) => tracing::debug!(store = %id, %error, "cannot measure the store"),
            }
        }
    }
}

impl Measurement {
    fn is_stale(&self, store: &Arc<Store>, quota: u64) -> bool {
        let growth = store.log.grown_bytes().saturating_sub(self.grown_bytes);
        let (was_full, is_old) = (self.bytes >= quota, self.at.elapsed() >= self.lasts);
        self.opening.as_ptr() != Arc::as_ptr(store)
            || (!was_full && self.bytes + growth >= quota)
            || is_old
    }
}
