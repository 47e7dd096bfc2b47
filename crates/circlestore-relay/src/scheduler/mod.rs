//! How a relay shares the sessions' threads, and its link, when more is wanted than it can do.
//!
//! Tokio takes runnable tasks in turn. With thousands runnable at once, one pass over them takes seconds: receipts are
//! late, live devices hear nothing and give up, and acknowledgements are read so late that every link looks slow. So
//! all costly work waits here for a **turn**, which is worth a handshake, a greeting or about a page of data. Only a few
//! turns are out at a time, so a pass stays short however many wait.
//!
//! 1. Sending receipts and reading acknowledgements take no turn. Nor does a fan-out round, which keeps its thread for
//!    longer while it is late.
//! 2. Entries that are to be saved get the turns first, and then the live sessions.
//! 3. Then come greetings, handshakes, the entries that were queued offline and catching up, each with a least share.
//!
//! Nothing here is a rate. A turn is given whenever one is free, so more load never means less output.
//!
//! | file | what it decides |
//! | --- | --- |
//! | `order` | whose turn is next |
//! | `in_flight` | whether the network has room for more catching up |

mod in_flight;
mod order;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{Notify, oneshot};

pub(crate) use self::{
    in_flight::Flight,
    order::{Claim, Class},
};
use self::{
    in_flight::InFlight,
    order::{Order, Ticket},
};
use crate::{Host, Limits, metrics::Metrics};

/// The [cost](Class::cost) of the turns that each of the sessions' threads may have out. They take about as long as a
/// group of a fan-out round does.
const WIDTH: usize = 32;
/// How long a turn waits for a crowd of tasks that take none.
const LONGEST_COURTESY: Duration = Duration::from_millis(4);

pub(crate) struct Scheduler {
    host: Arc<dyn Host>,
    width: isize,
    /// The window for catching up has a page for so many.
    crowd: usize,
    state: Mutex<State>,
    /// Some are waiting only for room to catch up.
    blocked: Notify,
    waiting: Gauge,
    window: Gauge,
}

struct State {
    /// What is left of the width. The last turn may overdraw it.
    free: isize,
    order: Order<oneshot::Sender<()>>,
    in_flight: InFlight,
}

/// A turn, or a place in the line for one. Dropping it passes that on.
struct Turn<'a> {
    scheduler: &'a Scheduler,
    ticket: Ticket,
}

impl Scheduler {
    pub fn start(host: Arc<dyn Host>, limits: &Limits, metrics: &Metrics) -> Arc<Self> {
        let width = (WIDTH * host.session_threads()) as isize;
        let state = State {
            free: width,
            order: Order::new(),
            in_flight: InFlight::new(limits.catch_up_window_bytes),
        };
        let scheduler = Arc::new(Self {
            host: host.clone(),
            width,
            crowd: limits.catch_up_window_bytes / limits.page(),
            state: state.into(),
            blocked: Notify::new(),
            waiting: metrics.sessions_waiting.clone(),
            window: metrics.catch_up_window_bytes.clone(),
        });
        host.spawn(Box::pin(scheduler.clone().outwait_slow_links()));
        scheduler
    }

    /// Ends when the caller may do a turn's work. It holds nothing afterwards, so a slow peer holds up nobody.
    pub async fn turn(&self, claim: Claim) {
        let (call, called) = oneshot::channel();
        let _turn = {
            let mut state = self.state.lock();
            let ticket = state.order.join(claim, call);
            self.call_waiters(&mut state);
            Turn {
                scheduler: self,
                ticket,
            }
        };
        let _ = called.await;
        // The turn stays out while the tasks that are ready run. That is what bounds the turns in one pass.
        tokio::task::yield_now().await;
        let latest = self.host.now() + LONGEST_COURTESY;
        self.host.let_crowd_pass(latest).await;
    }

    /// Whether others have work to do. If not, a little work need not ask for a turn.
    pub fn is_busy(&self) -> bool {
        self.state.lock().free < self.width || self.host.is_crowded()
    }

    /// Whether there is more work than the threads can do at once.
    pub fn is_full(&self) -> bool {
        self.state.lock().free <= 0 || self.host.is_crowded()
    }

    /// Whether more connections wait for urgent work than the threads take at once. No backlog is urgent.
    pub fn is_pressed(&self) -> bool {
        let order = &self.state.lock().order;
        let backlogs = order.waiting(Class::Queued) + order.waiting(Class::CatchingUp);
        order.len() - backlogs > self.width as usize
    }

    /// Whether a device that begins to catch up now will wait for others.
    pub fn has_a_crowd_catching_up(&self) -> bool {
        self.state.lock().order.waiting(Class::CatchingUp) > self.crowd
    }

    /// Counts data that has been sent to a device that is catching up, until [`Self::note_arrived`].
    pub fn note_sent(&self, bytes: usize) -> Flight {
        self.state.lock().in_flight.begin(bytes, self.host.now())
    }

    pub fn note_arrived(&self, flights: Vec<Flight>) {
        if !flights.is_empty() {
            let mut state = self.state.lock();
            flights.into_iter().for_each(|it| state.in_flight.end(it));
            self.call_waiters(&mut state);
        }
    }

    /// Takes the delay on a live device's link, and the time that it stands for.
    pub fn note_delay(&self, delay: Duration, weight: Duration) {
        let in_flight = &mut self.state.lock().in_flight;
        in_flight.note_delay(delay, weight, self.host.now());
    }

    fn call_waiters(&self, state: &mut State) {
        let has_room = state.in_flight.has_room(self.host.now());
        while state.free > 0
            && let Some((class, call)) = state.order.call(has_room)
        {
            state.free -= class.cost();
            // A waiter that has gone passes the turn on as it drops.
            let _ = call.send(());
        }
        if !has_room && state.order.waiting(Class::CatchingUp) > 0 {
            self.blocked.notify_one();
        }
        self.waiting.set(state.order.len() as i64);
        self.window.set(state.in_flight.window() as i64);
    }

    /// If no acknowledgement comes, only time makes room.
    async fn outwait_slow_links(self: Arc<Self>) {
        loop {
            self.blocked.notified().await;
            let expiry = self.state.lock().in_flight.next_expiry();
            self.host.sleep_until(expiry.unwrap_or_default()).await;
            self.call_waiters(&mut self.state.lock());
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.scheduler.state.lock();
        if state.order.leave(self.ticket).is_none() {
            state.free += self.ticket.class.cost();
        }
        self.scheduler.call_waiters(&mut state);
    }
}
