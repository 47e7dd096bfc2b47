//! The open WebSocket connections, so that a cluster can count them and move some to other relays.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use circlestore_protocol::{
    StoreId,
    message::{CloseReason, Directions, Inquiry, ToDevice},
};
use futures_util::future::{AbortHandle, AbortRegistration};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::{runtime::Handle, time::Instant};

use crate::session::Caller;

/// A relay's connections.
pub struct Visitors {
    all: Mutex<Register>,
    capacity: usize,
    threads: Handle,
    moved: Counter,
}

#[derive(Default)]
struct Register {
    arrivals: u64,
    present: BTreeMap<u64, Visitor>,
    /// How many of those have asked about each store.
    inquirers: BTreeMap<StoreId, usize>,
}

struct Visitor {
    caller: Arc<Caller>,
    /// Only if it has been given directions, and so would follow others.
    inquiry: Option<Inquiry>,
    since: Instant,
    session: AbortHandle,
    farewell: Option<Box<ToDevice>>,
}

/// The connection of a device that has shown who it is.
#[derive(Debug, Clone, Copy)]
pub struct Visit {
    /// Its store.
    pub store: StoreId,
    /// How long it has lasted.
    pub age: Duration,
    /// Whether the device would follow directions.
    pub is_directed: bool,
    /// Whether it has asked not to be sent elsewhere.
    pub stays: bool,
}

/// A connection is listed until this is dropped.
pub(super) struct Presence<'a>(&'a Visitors, u64);

impl Visitors {
    pub(super) fn new(capacity: usize, threads: Handle, moved: Counter) -> Self {
        Self {
            all: Mutex::default(),
            capacity,
            threads,
            moved,
        }
    }

    /// Also returns what ends the connection's session when it is sent away.
    pub(super) fn enter(
        &self,
        caller: Arc<Caller>,
        inquiry: Option<Inquiry>,
    ) -> (Presence<'_>, AbortRegistration) {
        let (session, registration) = AbortHandle::new_pair();
        let visitor = Visitor {
            caller,
            inquiry,
            since: Instant::now(),
            session,
            farewell: None,
        };
        let mut all = self.all.lock();
        all.arrivals += 1;
        let arrival = all.arrivals;
        all.present.insert(arrival, visitor);
        if let Some(inquiry) = inquiry {
            *all.inquirers.entry(inquiry.store).or_default() += 1;
        }
        (Presence(self, arrival), registration)
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.all.lock().present.len()
    }

    /// How many have asked for directions to a store, whether or not they have shown who they are.
    pub(super) fn inquirers(&self, store: StoreId) -> usize {
        self.all.lock().inquirers.get(&store).copied().unwrap_or(0)
    }

    /// How many there can be.
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// For how long the average thread that serves them has had work.
    pub fn time_worked(&self) -> Duration {
        let metrics = self.threads.metrics();
        let each = (0..metrics.num_workers()).map(|it| metrics.worker_total_busy_duration(it));
        each.sum::<Duration>() / metrics.num_workers() as u32
    }

    /// How many devices of each store there are.
    pub fn census(&self) -> BTreeMap<StoreId, usize> {
        let mut census = BTreeMap::new();
        for (store, _) in self
            .all
            .lock()
            .present
            .values()
            .filter_map(|it| it.caller.get())
        {
            *census.entry(*store).or_default() += 1;
        }
        census
    }

    /// Ends each connection for which `choose` returns something, with those directions if there are any. The device
    /// sends again whatever has had no answer, as after any lost connection. The oldest are offered first.
    pub fn send_away(&self, mut choose: impl FnMut(Visit) -> Option<Option<Directions>>) {
        let now = Instant::now();
        for visitor in self.all.lock().present.values_mut() {
            let Some(&(store, _)) = visitor
                .caller
                .get()
                .filter(|_| !visitor.session.is_aborted())
            else {
                continue;
            };
            let visit = Visit {
                store,
                age: now.duration_since(visitor.since),
                is_directed: visitor.inquiry.is_some(),
                stays: visitor.inquiry.is_some_and(|it| it.stays),
            };
            if let Some(directions) = choose(visit) {
                let stopping = ToDevice::Bye(CloseReason::Stopping);
                visitor.farewell = Some(directions.map_or(stopping, ToDevice::Directions).into());
                visitor.session.abort();
                self.moved.inc();
            }
        }
    }
}

impl Presence<'_> {
    /// The last message, if the connection has been sent away.
    pub fn take_farewell(&self) -> Option<Box<ToDevice>> {
        self.0.all.lock().present.get_mut(&self.1)?.farewell.take()
    }
}

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        let mut all = self.0.all.lock();
        if let Some(Inquiry { store, .. }) = all.present.remove(&self.1).and_then(|it| it.inquiry)
            && let Some(count @ 2..) = all.inquirers.remove(&store)
        {
            all.inquirers.insert(store, count - 1);
        }
    }
}
