//! The stores whose writes this relay refuses on its operator's word.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use circlestore_protocol::{StoreId, message::Refusal};
use parking_lot::RwLock;

use crate::engine::Restrictions;

/// How soon a write is tried again on a relay that has not read the restrictions lately.
const UNREAD_RETRY_MS: u32 = 100;

#[derive(Default)]
pub(crate) struct RestrictedStores(RwLock<Known>);

#[derive(Default)]
struct Known {
    /// From this time of the host's on, an operator may have been told that others hold. None if nothing follows them.
    expire_at: Option<Duration>,
    restrictions: Arc<Restrictions>,
    /// What the stores that have a quota took when they were last measured.
    bytes: BTreeMap<StoreId, u64>,
}

impl RestrictedStores {
    /// Why the store's writes must wait, if they must.
    pub fn refusal(&self, store: StoreId, now: Duration) -> Option<Refusal> {
        let known = self.0.read();
        let restriction = known.restrictions.of(store);
        let bytes = known.bytes.get(&store).copied().unwrap_or(0);
        if known.expire_at.is_some_and(|it| now >= it) {
            let retry_ms = UNREAD_RETRY_MS;
            Some(Refusal::Busy { retry_ms })
        } else if restriction.is_suspended {
            Some(Refusal::StoreSuspended)
        } else {
            (bytes >= restriction.quota_bytes?).then_some(Refusal::StoreFull)
        }
    }

    pub fn is_deleted(&self, store: StoreId) -> bool {
        self.0.read().restrictions.of(store).is_deleted
    }

    /// Has every write wait from this time on, until a later one is given.
    pub fn expire_at(&self, time: Duration) {
        self.0.write().expire_at = Some(time);
    }

    pub fn restrictions(&self) -> Arc<Restrictions> {
        self.0.read().restrictions.clone()
    }

    pub fn set_restrictions(&self, restrictions: Restrictions) {
        self.0.write().restrictions = restrictions.into();
    }

    pub fn set_size(&self, store: StoreId, bytes: u64) {
        self.0.write().bytes.insert(store, bytes);
    }
}
