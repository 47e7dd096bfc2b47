//! Wakes a store's sessions a group at a time, at a pace that the relay can keep up.
//!
//! Waking thousands at once would put every write and answer behind all of their socket writes, and an entry that just
//! missed them would wait for two rounds. Here a group is woken only when the last has almost run, so the queue of
//! runnable tasks stays short even on a relay that is behind its pace. Each group gets all that is durable when its
//! moment comes. With few sessions a round takes no time, and nothing waits.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::Pulse;
use crate::hub::Site;

const GROUPS: usize = 128;
/// Timers are no finer than this, so a pause is taken only once this much is owed, and this much lateness is made up.
const TIMER_STEP: Duration = Duration::from_millis(1);
/// So many woken sessions keep the threads busy while the next group is being woken.
const STILL_TO_RUN: usize = 24;

/// A round waits no longer than this for its groups to run. Taking turns with a storm of handshakes, a group at a time,
/// it would last until the live devices took the relay for dead.
const LONGEST_ROUND: Duration = Duration::from_millis(300);

pub(crate) struct Waves {
    groups: [Group; GROUPS],
    joined: AtomicUsize,
    /// Sessions that have been woken and have yet to run. One that is waiting for its socket is not among them.
    runnable: AtomicUsize,
    have_run: Notify,
}

struct Group {
    pulse: watch::Sender<Pulse>,
    sleepers: Mutex<Sleepers>,
}

#[derive(Default)]
struct Sleepers {
    wave: u64,
    count: usize,
}

/// A session's place. It hears of each pulse after it joined, or of a later one.
pub(crate) struct Place<'a> {
    waves: &'a Waves,
    group: &'a Group,
    pulses: watch::Receiver<Pulse>,
}

/// Counts a session for as long as it waits for a wave, and then until it has run.
struct Asleep<'a> {
    waves: &'a Waves,
    group: &'a Group,
    wave: u64,
}

impl Waves {
    pub fn new(first: Pulse) -> Self {
        let group = |_| Group { pulse: watch::Sender::new(first), sleepers: Mutex::default() };
        let (joined, runnable, have_run) = Default::default();
        Self { groups: std::array::from_fn(group), joined, runnable, have_run }
    }

    pub fn join(&self) -> Place<'_> {
        let group = &self.groups[self.joined.fetch_add(1, Ordering::Relaxed) % GROUPS];
        Place { waves: self, group, pulses: group.pulse.subscribe() }
    }

    pub fn sessions(&self) -> usize {
        self.groups.iter().map(|group| group.pulse.receiver_count()).sum()
    }

    pub async fn run(&self, site: &Site, mut pulses: watch::Receiver<Pulse>) {
        let mut due = Duration::ZERO;
        while pulses.changed().await.is_ok() {
            let mut latest = site.host.now();
            for group in self.groups.iter().filter(|group| !group.pulse.is_closed()) {
                let pulse = *pulses.borrow();
                if *group.pulse.borrow() == pulse {
                    continue;
                }
                self.wake(group, pulse);
                let now = site.host.now();
                due = due.max(now.saturating_sub(TIMER_STEP))
                    + site.limits.time_to_wake(group.pulse.receiver_count());
                if due > now + TIMER_STEP {
                    site.host.sleep_until(due - TIMER_STEP).await;
                }
                latest += LONGEST_ROUND / GROUPS as u32;
                while self.runnable.load(Ordering::Acquire) > STILL_TO_RUN && site.host.now() < latest {
                    site.host.within(latest.saturating_sub(site.host.now()), self.have_run.notified()).await;
                }
            }
        }
    }

    fn wake(&self, group: &Group, pulse: Pulse) {
        {
            let mut sleepers = group.sleepers.lock();
            self.runnable.fetch_add(sleepers.count, Ordering::AcqRel);
            *sleepers = Sleepers { wave: sleepers.wave + 1, count: 0 };
        }
        group.pulse.send_replace(pulse);
    }
}

impl Place<'_> {
    /// Dropping the call loses nothing.
    pub async fn next(&mut self) -> Pulse {
        let _asleep = Asleep::new(self.waves, self.group);
        let _ = self.pulses.changed().await;
        *self.pulses.borrow_and_update()
    }
}

impl<'a> Asleep<'a> {
    fn new(waves: &'a Waves, group: &'a Group) -> Self {
        let mut sleepers = group.sleepers.lock();
        sleepers.count += 1;
        Self { waves, group, wave: sleepers.wave }
    }
}

impl Drop for Asleep<'_> {
    fn drop(&mut self) {
        let mut sleepers = self.group.sleepers.lock();
        if sleepers.wave == self.wave {
            sleepers.count -= 1;
        } else if self.waves.runnable.fetch_sub(1, Ordering::AcqRel) == STILL_TO_RUN + 1 {
            self.waves.have_run.notify_one();
        }
    }
}
