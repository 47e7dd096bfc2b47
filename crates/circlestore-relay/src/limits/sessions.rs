//! Bounds the sessions of one device.

use std::collections::VecDeque;

use tokio::sync::watch;

use crate::Limits;

/// The sessions that a device has open on this relay, the oldest first.
#[derive(Debug, Default)]
pub(crate) struct DeviceSessions(VecDeque<watch::Sender<()>>);

/// One session's place among them, which is free again once this is dropped.
#[derive(Debug, Clone)]
pub(crate) struct SessionPlace(watch::Receiver<()>);

impl DeviceSessions {
    /// One session too many ends the oldest, which is often a dead socket.
    pub fn connect(&mut self, limits: &Limits) -> SessionPlace {
        self.0.retain(|session| !session.is_closed());
        if self.0.len() as u64 >= limits.device_sessions {
            self.0.pop_front();
        }
        let (session, place) = watch::channel(());
        self.0.push_back(session);
        SessionPlace(place)
    }
}

impl SessionPlace {
    /// Waits until a newer session has taken the place.
    pub async fn lost(&mut self) {
        let _ = self.0.changed().await;
    }
}
