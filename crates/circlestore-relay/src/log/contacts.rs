//! When each device last had a session on this relay.

use std::{collections::HashMap, sync::Arc, time::Duration};

use circlestore_protocol::DeviceId;
use parking_lot::Mutex;

use super::StoreLog;

#[derive(Default)]
pub(super) struct Contacts(Mutex<HashMap<DeviceId, Sessions>>);

#[derive(Default)]
struct Sessions {
    open: u32,
    last_ended: Duration,
}

/// Counts a device as present for as long as it is kept.
pub(crate) struct Contact(Arc<StoreLog>, DeviceId);

impl StoreLog {
    pub fn contact(self: &Arc<Self>, device: DeviceId) -> Contact {
        self.contacts.0.lock().entry(device).or_default().open += 1;
        Contact(self.clone(), device)
    }

    /// Whether a device has had a session here within the retention.
    pub fn has_heard_from(&self, device: DeviceId) -> bool {
        let (now, retention) = (
            self.context().host().now(),
            self.context().limits().retention,
        );
        let contacts = self.contacts.0.lock();
        (contacts.get(&device))
            .is_some_and(|it| it.open > 0 || now.saturating_sub(it.last_ended) < retention)
    }
}

impl Drop for Contact {
    fn drop(&mut self) {
        let now = self.0.context().host().now();
        if let Some(sessions) = self.0.contacts.0.lock().get_mut(&self.1) {
            sessions.open -= 1;
            sessions.last_ended = now;
        }
    }
}
