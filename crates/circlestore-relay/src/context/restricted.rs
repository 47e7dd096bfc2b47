//! The stores whose writes this relay refuses on its operator's word.

use std::{collections::BTreeMap, sync::Arc};

use circlestore_protocol::{StoreId, message::Refusal};
use parking_lot::RwLock;

use crate::engine::Restrictions;

/// How soon a write is tried again on a relay that has yet to read the restrictions.
const UNREAD_RETRY_MS: u32 = 100;

#[derive(Default)]
pub(crate) struct RestrictedStores(RwLock<Known>);

#[derive(Default)]
struct Known {
    are_unread: bool,
    restrictions: Arc<Restrictions>,
    /// What the stores that have a quota took when they were last measured.
    bytes: BTreeMap<StoreId, u64>,
}

impl RestrictedStores {
    /// Why the store's writes must wait, if they must.
    pub fn refusal(&self, store: StoreId) -> Option<Refusal> {
        let known = self.0.read();
        let restriction = known.restrictions.of(store);
        let bytes = known.bytes.get(&store).copied().unwrap_or(0);
        if known.are_unread {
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

    /// Has every write wait until [`Self::set_restrictions`] is called.
    pub fn await_restrictions(&self) {
        self.0.write().are_unread = true;
    }

    pub fn restrictions(&self) -> Arc<Restrictions> {
        self.0.read().restrictions.clone()
    }

    pub fn set_restrictions(&self, restrictions: Restrictions) {
        let mut known = self.0.write();
        known.restrictions = restrictions.into();
        known.are_unread = false;
    }

    pub fn set_size(&self, store: StoreId, bytes: u64) {
        self.0.write().bytes.insert(store, bytes);
    }
}
