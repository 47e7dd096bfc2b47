//! The states of stores that were closed for being idle.
//!
//! A cluster takes writes while its archive is down, but cannot read a store's history then. With its last state, a
//! store can be opened again as long as nothing has changed since.

use std::sync::Arc;

use bytes::Bytes;
use circlestore_protocol::StoreId;
use hashlink::LinkedHashMap;
use parking_lot::Mutex;

use crate::state::TrimPoints;

const MOST_BYTES: usize = 256 << 20;

/// A store as it was when it was closed.
#[derive(Clone)]
pub(crate) struct ClosedStore {
    pub snapshot: Bytes,
    pub trim_points: Arc<TrimPoints>,
}

/// The one that was closed first is first, and the number is the bytes of all snapshots.
#[derive(Default)]
pub(crate) struct ClosedStores(Mutex<(LinkedHashMap<StoreId, ClosedStore>, usize)>);

impl ClosedStores {
    pub fn get(&self, store: StoreId) -> Option<ClosedStore> {
        self.0.lock().0.get(&store).cloned()
    }

    pub fn keep(&self, store: StoreId, closed: ClosedStore) {
        let (stores, bytes) = &mut *self.0.lock();
        *bytes += closed.snapshot.len();
        *bytes -= stores
            .insert(store, closed)
            .map_or(0, |it| it.snapshot.len());
        while *bytes > MOST_BYTES
            && let Some((_, oldest)) = stores.pop_front()
        {
            *bytes -= oldest.snapshot.len();
        }
    }

    pub fn forget(&self, store: StoreId) {
        let (stores, bytes) = &mut *self.0.lock();
        *bytes -= stores.remove(&store).map_or(0, |it| it.snapshot.len());
    }
}
