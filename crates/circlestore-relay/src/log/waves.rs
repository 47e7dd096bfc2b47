//! Wakes a store's sessions a group at a time, at a pace that the relay can keep up.
//!
//! Waking thousands at once would put every write, answer and append behind all of their socket writes, and an entry
//! that just missed them would wait for two rounds. Here the queue of runnable tasks stays short, and each group gets
//! all that is durable when its moment comes. With few sessions a round takes no time, and nothing waits.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use tokio::sync::watch;

use super::Pulse;
use crate::hub::Site;

const GROUPS: usize = 64;
/// Timers are no finer than this, so a pause is taken only once this much is owed, and this much lateness is made up.
const TIMER_STEP: Duration = Duration::from_millis(1);

pub(crate) struct Waves {
    groups: [watch::Sender<Pulse>; GROUPS],
    joined: AtomicUsize,
}

impl Waves {
    pub fn new(first: Pulse) -> Self {
        Self { groups: std::array::from_fn(|_| watch::Sender::new(first)), joined: AtomicUsize::new(0) }
    }

    /// A session's place. It hears of each pulse after this call, or of a later one.
    pub fn join(&self) -> watch::Receiver<Pulse> {
        self.groups[self.joined.fetch_add(1, Ordering::Relaxed) % GROUPS].subscribe()
    }

    pub fn sessions(&self) -> usize {
        self.groups.iter().map(watch::Sender::receiver_count).sum()
    }

    pub async fn run(&self, site: &Site, mut pulses: watch::Receiver<Pulse>) {
        let mut due = Duration::ZERO;
        while pulses.changed().await.is_ok() {
            for group in self.groups.iter().filter(|group| !group.is_closed()) {
                let pulse = *pulses.borrow();
                if group.send_if_modified(|heard| std::mem::replace(heard, pulse) != pulse) {
                    let now = site.host.now();
                    due = due.max(now.saturating_sub(TIMER_STEP))
                        + site.limits.time_to_wake(group.receiver_count());
                    if due > now + TIMER_STEP {
                        site.host.sleep_until(due - TIMER_STEP).await;
                    }
                    // Threads that are behind the pace finish one group before the next is woken.
                    tokio::task::yield_now().await;
                }
            }
        }
    }
}
