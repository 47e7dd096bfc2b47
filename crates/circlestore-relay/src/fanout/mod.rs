//! Sends a store's new entries to the devices that follow it, at a pace that the relay, the network
//! and the devices can all keep up with.
//!
//! A **fan-out round** goes over the store's subscribers in groups, and gives each one all that is
//! new in a single block. A slower round therefore sends fewer, larger blocks, and never builds up
//! a queue. Requests are served between groups. With few subscribers a round takes no time, and
//! nothing waits.
//!
//! | file | what it decides |
//! | --- | --- |
//! | `schedule` | who is served next: a circle's readers first, then the group that has waited longest |
//! | `pace` | how long a round should take |
//! | `page` | what one reader is sent next |
//! | `circle_parts` | which circles' parts that shows |
//! | `messages` | how its messages are put together, and which readers share them |
//! | `subscribers` | whether a round can write to a socket itself, or must wake the session |
//! | `window` | how much one connection may be sent before its device acknowledges some |

mod circle_parts;
mod downlink;
mod line;
mod messages;
mod pace;
mod page;
mod schedule;
mod subscribers;
mod window;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use circlestore_protocol::{Position, Rosters, UserId};
use parking_lot::Mutex;
use tokio::sync::watch;

pub(crate) use self::{
    downlink::Downlink,
    line::Line,
    page::{Cursor, FeedPage, LIVE_PAGE_BYTES, Reader, revocation},
    schedule::Tally,
    subscribers::{IdleSession, Interest, Subscription},
    window::DelaySample,
};
use self::{
    messages::SharedMessages,
    schedule::{Next, Schedule},
    subscribers::{Occasion, Pass},
};
use crate::log::{StoreLog, is_large};

/// Timers are no finer than this.
const TIMER_STEP: Duration = Duration::from_millis(1);
/// A round that is later than this takes as much of a thread as all other work does. If it only
/// took turns with a storm of handshakes, a group at a time, it would last until the live devices
/// took the relay for dead.
const LATE: Duration = Duration::from_millis(150);
/// While a crowd is catching up on full threads, a round takes this long. A faster one sends the same bytes in more
/// blocks, and would leave the crowd less than half of the time.
const UNHURRIED: Duration = Duration::from_millis(250);
/// How long a group waits for the sessions that earlier groups woke. Requests would otherwise queue
/// behind thousands.
const LONGEST_PAUSE: Duration = Duration::from_millis(4);
/// The longest that a late round keeps a thread from all other work.
const LONGEST_TIME_SLICE: Duration = Duration::from_millis(25);

/// The fan-out of one store on one relay.
pub(crate) struct FanOut {
    log: Arc<StoreLog>,
    messages: SharedMessages,
    schedule: Mutex<Schedule>,
    /// How many groups the schedule has.
    groups: watch::Sender<usize>,
    /// The readers of the circle writes up to here have been put ahead of the round.
    circles_scanned: Mutex<Position>,
}

/// Counts a session until it is dropped.
pub(crate) struct Tallied(Arc<FanOut>, Tally);

impl FanOut {
    pub fn new(log: Arc<StoreLog>) -> Self {
        Self {
            messages: SharedMessages::default(),
            schedule: Schedule::new(log.context().limits().blocks_per_second).into(),
            groups: watch::Sender::default(),
            circles_scanned: log.progress().head.into(),
            log,
        }
    }

    /// Includes a session of this user in every round from now on.
    pub fn subscribe(&self, user: UserId) -> Subscription<'_> {
        let mut schedule = self.schedule.lock();
        let slot = schedule.add(user, self.log.progress(), self.log.context().host().now());
        let groups = schedule.groups();
        self.groups
            .send_if_modified(|known| std::mem::replace(known, groups) != groups);
        drop(schedule);
        self.log.wake();
        Subscription::new(self, user, slot)
    }

    pub fn subscribers(&self) -> usize {
        self.schedule.lock().subscribers()
    }

    /// How far behind the log this relay's devices are, leaving aside a minority of slow ones.
    pub fn lag(&self) -> Duration {
        self.schedule.lock().lag(self.log.context().host().now())
    }

    pub fn note_delay(&self, sample: DelaySample) {
        let context = &self.log.context();
        context
            .metrics()
            .queueing_seconds
            .observe(sample.delay.as_secs_f64());
        let now = context.host().now();
        self.schedule.lock().note_delay(sample, now);
        context.scheduler().note_delay(sample.delay, sample.weight);
    }

    pub fn tally(self: &Arc<Self>, tally: Tally) -> Tallied {
        self.count(tally, 1);
        Tallied(self.clone(), tally)
    }

    fn count(&self, tally: Tally, change: isize) {
        let context = &self.log.context();
        if tally == Tally::Behind {
            context.metrics().sessions_behind.inc_by(change as i64);
        }
        (self.schedule.lock()).count(tally, change, context.host().now());
    }

    /// Runs rounds for ever. There is one such task for each thread, and each starts once there is
    /// a group for it.
    pub async fn run(self: Arc<Self>, thread: usize) {
        let mut groups = self.groups.subscribe();
        let _ = groups.wait_for(|groups| *groups > thread).await;
        let (host, mut changes) = (&self.log.context().host(), self.log.watch_progress());
        let (mut slice_ends, mut work) = (Duration::ZERO, 0);
        loop {
            let progress = *changes.borrow_and_update();
            self.put_circle_readers_first(progress.head);
            // Read again under the lock, or a thread that was overtaken would take every group
            // for out of date.
            let (next, progress, lag) = {
                let mut schedule = self.schedule.lock();
                let (progress, now) = (self.log.progress(), host.now());
                let next = schedule.next(progress, now);
                (next, progress, schedule.longest_wait(now))
            };
            let pass = Pass::new(&self, progress);
            let served = match next {
                Next::CircleReaders(slots) => pass.serve(&slots, Occasion::CircleWrite).await,
                Next::Group(slots) => {
                    let served = pass.serve(&slots, Occasion::Round).await;
                    let count = served.sent + served.woken;
                    self.schedule.lock().charge(count, host.now());
                    let waited = &self.log.context().metrics().round_seconds;
                    waited.observe(lag.as_secs_f64());
                    served
                }
                Next::Wait(until) => {
                    let timer = async {
                        match until {
                            Some(until) => host.sleep_until(until).await,
                            None => std::future::pending().await,
                        }
                    };
                    tokio::select! {
                        biased;
                        _ = changes.changed() => {}
                        () = timer => {}
                    }
                    continue;
                }
            };
            // It adds no more sessions to a crowd, but it does not leave its share to one either.
            // A group whose sessions are all busy takes almost no time, and is not worth a pass over the others.
            work += served.sent + served.woken + 1;
            let has_had_its_share = work >= schedule::GROUP_SIZE / 2 && host.now() >= slice_ends;
            if has_had_its_share || (served.woken > 0 && host.is_crowded()) {
                work = 0;
                slice_ends = self.let_requests_run(lag).await;
            }
        }
    }

    /// Gives the thread to the sessions, and returns until when the round may then keep it.
    ///
    /// The round never takes more than half of a thread that other work wants, so reading and
    /// saving writes always have the rest.
    async fn let_requests_run(&self, lag: Duration) -> Duration {
        let host = &self.log.context().host();
        let (began, scheduler) = (host.now(), self.log.context().scheduler());
        if lag < UNHURRIED && scheduler.has_a_crowd_catching_up() && scheduler.is_full() {
            host.sleep(LONGEST_PAUSE).await;
            return Duration::ZERO;
        }
        // The sequencer's threads may be waiting for this core.
        if lag >= TIMER_STEP {
            host.offer_core();
        }
        tokio::task::yield_now().await;
        host.let_crowd_pass(began + LONGEST_PAUSE).await;
        let now = host.now();
        if lag > LATE {
            now + (now - began).min(LONGEST_TIME_SLICE)
        } else {
            Duration::ZERO
        }
    }

    /// A small circle's readers need not wait for the round to reach them. A large one's would be another round.
    fn put_circle_readers_first(&self, head: Position) {
        // One thread looks while the others go on with the round. It comes back here for whatever
        // is saved meanwhile.
        let Some(mut scanned) = self.circles_scanned.try_lock() else {
            return;
        };
        if *scanned >= head {
            return;
        }
        let readers: BTreeSet<_> = {
            let view = self.log.view();
            let rosters = view.state.rosters();
            let circles = view.tail.circles_written(*scanned, head);
            circles
                .into_iter()
                .filter_map(|circle| rosters.circle(circle))
                .filter(|circle| !is_large(circle, head))
                .flat_map(|circle| circle.members(rosters.store(), Rosters::NOW))
                .collect()
        };
        *scanned = head;
        if !readers.is_empty() {
            let now = self.log.context().host().now();
            self.schedule.lock().put_first(readers, now);
        }
    }
}

impl Drop for Tallied {
    fn drop(&mut self) {
        self.0.count(self.1, -1);
    }
}
