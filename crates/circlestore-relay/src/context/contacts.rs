//! When each device last had a session on this relay. That outlasts the closing of an idle store.

use std::{collections::HashMap, sync::Arc, time::Duration};

use circlestore_protocol::{DeviceId, StoreId};
use parking_lot::Mutex;

use super::RelayContext;

#[derive(Default)]
pub(super) struct Contacts(Mutex<HashMap<(StoreId, DeviceId), Sessions>>);

#[derive(Default)]
struct Sessions {
    open: u32,
    last_ended: Duration,
}

impl Sessions {
    fn are_recent(&self, now: Duration, retention: Duration) -> bool {
        self.open > 0 || now.saturating_sub(self.last_ended) < retention
    }
}

/// Counts a device as present for as long as it is kept.
pub(crate) struct Contact(Arc<RelayContext>, (StoreId, DeviceId));

impl RelayContext {
    pub fn contact(self: &Arc<Self>, store: StoreId, device: DeviceId) -> Contact {
        let (now, retention) = (self.host().now(), self.limits().retention);
        let mut contacts = self.contacts.0.lock();
        // Only a map that is about to grow is swept, so each session pays a constant share.
        if contacts.len() == contacts.capacity() {
            contacts.retain(|_, it| it.are_recent(now, retention));
            let kept = contacts.len();
            contacts.reserve(kept);
        }
        contacts.entry((store, device)).or_default().open += 1;
        Contact(self.clone(), (store, device))
    }

    /// Whether a device has had a session here within the retention.
    pub fn has_heard_from(&self, store: StoreId, device: DeviceId) -> bool {
        let (now, retention) = (self.host().now(), self.limits().retention);
        let contacts = self.contacts.0.lock();
        (contacts.get(&(store, device))).is_some_and(|it| it.are_recent(now, retention))
    }
}

impl Drop for Contact {
    fn drop(&mut self) {
        let now = self.0.host().now();
        if let Some(sessions) = self.0.contacts.0.lock().get_mut(&self.1) {
            sessions.open -= 1;
            sessions.last_ended = now;
        }
    }
}
