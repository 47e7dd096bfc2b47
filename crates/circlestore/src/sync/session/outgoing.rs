//! What a session hands to its driver: messages to send, and when to poll again.

use circlestore_protocol::message::ToRelay;

#[derive(Default)]
pub(in crate::sync) struct Outgoing {
    messages: Vec<ToRelay>,
    wake_at: Option<u64>,
}

impl Outgoing {
    pub fn push(&mut self, message: ToRelay) {
        self.messages.push(message);
    }

    pub fn extend(&mut self, messages: impl IntoIterator<Item = ToRelay>) {
        self.messages.extend(messages);
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Takes the messages, and leaves the time.
    pub fn take(&mut self) -> Vec<ToRelay> {
        std::mem::take(&mut self.messages)
    }

    /// Asks for a poll at this time or sooner.
    pub fn wake_by(&mut self, at_ms: u64) {
        self.wake_at = Some(self.wake_at.map_or(at_ms, |earlier| earlier.min(at_ms)));
    }

    pub fn wake_at(&self) -> Option<u64> {
        self.wake_at
    }

    /// Starts a poll, in which every step asks again for the time that it needs.
    pub fn forget_wake_time(&mut self) {
        self.wake_at = None;
    }
}
