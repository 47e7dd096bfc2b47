//! Passing events to the app, in the order of their commits.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::turn::Turn;
use crate::Event;

type EventListener = dyn Fn(&Event) + Send + Sync;

/// Keeps a listener alive. Dropping it ends the calls.
#[must_use = "the listener is dropped with its subscription"]
pub struct Subscription(#[allow(dead_code, reason = "held for its lifetime")] Arc<EventListener>);

#[derive(Default)]
pub(crate) struct Listeners {
    listeners: Mutex<Vec<Weak<EventListener>>>,
    untold: Mutex<Vec<Event>>,
    turn: Turn,
}

impl Listeners {
    pub fn add(&self, listener: Arc<EventListener>) -> Subscription {
        let mut listeners = self.listeners.lock();
        listeners.retain(|listener| listener.strong_count() > 0);
        listeners.push(Arc::downgrade(&listener));
        Subscription(listener)
    }

    /// Called with the database still locked, which is what keeps the order.
    pub fn queue(&self, events: impl IntoIterator<Item = Event>) {
        self.untold
            .lock()
            .extend(events.into_iter().inspect(Event::log));
    }

    /// Must be called with no lock held, since a listener may use the device.
    pub fn deliver(&self) {
        self.turn.run(|| {
            let events = std::mem::take(&mut *self.untold.lock());
            let listeners: Vec<_> = self
                .listeners
                .lock()
                .iter()
                .filter_map(Weak::upgrade)
                .collect();
            for event in &events {
                listeners.iter().for_each(|listener| listener(event));
            }
        });
    }

    /// Tells of something that is no commit's doing.
    pub fn tell(&self, event: Event) {
        self.queue([event]);
        self.deliver();
    }
}
