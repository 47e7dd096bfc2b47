//! The stores whose writes this relay refuses on its operator's word.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use circlestore_protocol::{StoreId, message::Refusal};
use parking_lot::RwLock;
use tokio::sync::Notify;

use crate::engine::Restrictions;

/// How soon a write is tried again on a relay that has not read the restrictions lately.
const UNREAD_RETRY_MS: u32 = 100;
/// How long writes wait for a store's first measurement. An engine may take writes and be unable to measure.
const MEASURE_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct RestrictedStores {
    known: RwLock<Known>,
    size_is_wanted: Notify,
}

#[derive(Default)]
struct Known {
    /// From this time of the host's on, an operator may have been told that others hold. None if nothing follows them.
    expire_at: Option<Duration>,
    restrictions: Arc<Restrictions>,
    /// What the stores that have a quota took when they were last measured.
    bytes: BTreeMap<StoreId, u64>,
    /// When a write first waited for each store that has a quota and no size.
    unmeasured: BTreeMap<StoreId, Duration>,
}

impl RestrictedStores {
    /// Why the store's writes must wait, if they must.
    pub fn refusal(&self, store: StoreId, now: Duration) -> Option<Refusal> {
        let known = self.known.read();
        let restriction = known.restrictions.of(store);
        let retry_ms = UNREAD_RETRY_MS;
        if known.expire_at.is_some_and(|it| now >= it) {
            return Some(Refusal::Busy { retry_ms });
        }
        if restriction.is_suspended {
            return Some(Refusal::StoreSuspended);
        }
        let quota = restriction.quota_bytes?;
        if let Some(&bytes) = known.bytes.get(&store) {
            return (bytes >= quota).then_some(Refusal::StoreFull);
        }
        drop(known);
        let since = *self.known.write().unmeasured.entry(store).or_insert(now);
        if now >= since + MEASURE_WITHIN {
            return (quota == 0).then_some(Refusal::StoreFull);
        }
        self.size_is_wanted.notify_one();
        Some(Refusal::Busy { retry_ms })
    }

    /// Ends when a write has had to wait for a measurement.
    pub async fn size_is_wanted(&self) {
        self.size_is_wanted.notified().await;
    }

    pub fn is_deleted(&self, store: StoreId) -> bool {
        self.known.read().restrictions.of(store).is_deleted
    }

    /// Has every write wait from this time on, until a later one is given.
    pub fn expire_at(&self, time: Duration) {
        self.known.write().expire_at = Some(time);
    }

    pub fn restrictions(&self) -> Arc<Restrictions> {
        self.known.read().restrictions.clone()
    }

    pub fn set_restrictions(&self, restrictions: Restrictions) {
        self.known.write().restrictions = restrictions.into();
    }

    pub fn set_size(&self, store: StoreId, bytes: u64) {
        let mut known = self.known.write();
        known.bytes.insert(store, bytes);
        known.unmeasured.remove(&store);
    }

    /// Has the store's writes wait for another measurement.
    pub fn forget_size(&self, store: StoreId) {
        self.known.write().bytes.remove(&store);
    }
}
