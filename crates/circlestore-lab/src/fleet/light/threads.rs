//! The threads on which a process's light devices run, and the control that tells whether they kept up.
//!
//! Beside its devices, each thread runs a task that only wakes on a timer. It waits for the thread
//! exactly as a message from a relay does, so its delay is the generator's own share of every wait
//! that a run reports.

use std::{collections::BTreeMap, num::NonZeroUsize, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::{
    sync::{
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
        oneshot,
    },
    task::{LocalSet, spawn_local},
};

use super::{Shared, Unstarted};
use crate::{
    fleet::shards::Clock,
    history::{History, Micros},
    latency::Latency,
};

const POCKETED_A_THREAD: usize = 1_500;
/// A thread can read about a megabyte a second for each of these, which is what a backlog needs. Many more threads
/// would be no faster, since each decides every roster change and opens every write for itself.
const READING_A_THREAD: usize = 500;
/// Devices that return together want more processors than the machine has. Phones would not take those from the
/// devices that stayed, or from the engines, so their threads give way.
const NICENESS_BEHIND: i32 = 15;
const WRITES_A_THREAD: usize = 3_000;
/// A store with so many writes a second would hold up others on its threads.
const BUSY: usize = 50;
/// A thread that has run out of work sleeps this long before it waits on its sockets. On loopback a relay's write would
/// otherwise wake the thread for each message, and pay for that with its own processor, which it would not for a phone.
/// It adds up to this much to every wait that is measured.
const NAP: Duration = Duration::from_micros(200);
const PROBE_EVERY: Duration = Duration::from_millis(10);

/// Devices of different habits never share a thread. On phones of their own, those with a long
/// catch-up ahead would slow nobody else.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Habit {
    Behind,
    /// An admin who will revoke somebody, and so wrap a new key for every device.
    Revoking,
    InPocket,
    OnScreen,
}

/// Starts some devices, on the thread that it is sent to.
type Job = Box<dyn FnOnce() + Send>;

/// It ends when the last clone is dropped.
#[derive(Clone)]
pub struct LightThread(UnboundedSender<Job>);

pub struct LightThreads {
    clock: Clock,
    /// How many threads a store's devices of one habit get, if the command line says so.
    chosen: Option<NonZeroUsize>,
    /// For each habit, the thread that small stores are filling, and how many devices it has.
    filling: Mutex<BTreeMap<Habit, (LightThread, usize)>>,
    probes: Arc<Mutex<Probes>>,
}

#[derive(Default)]
struct Probes {
    timed: Range<Micros>,
    delays: Latency,
}

impl LightThreads {
    pub fn new(clock: Clock, chosen: Option<NonZeroUsize>) -> Self {
        Self {
            clock,
            chosen,
            filling: Mutex::default(),
            probes: Arc::default(),
        }
    }

    /// Spreads one store's devices of one habit over threads: enough for the sockets, and for
    /// opening every write and signing a share of them.
    pub fn spread(
        &self,
        habit: Habit,
        devices: &[u32],
        writes_a_second: usize,
    ) -> Result<Vec<(LightThread, Vec<u32>)>> {
        let most = match habit {
            Habit::Behind | Habit::Revoking | Habit::OnScreen => READING_A_THREAD,
            Habit::InPocket => POCKETED_A_THREAD,
        };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let needed = (devices.len().div_ceil(most) + writes_a_second / WRITES_A_THREAD).min(cores);
        let count = self.chosen.map_or(needed, usize::from).min(devices.len());
        let group = |first| {
            let group = Vec::from_iter(devices.iter().copied().skip(first).step_by(count));
            let thread = match count == 1 && writes_a_second < BUSY {
                true => self.with_room(habit, group.len(), most)?,
                false => self.start(habit)?,
            };
            Ok((thread, group))
        };
        (0..count).map(group).collect()
    }

    /// A thread that quiet stores share.
    fn with_room(&self, habit: Habit, devices: usize, most: usize) -> Result<LightThread> {
        let mut filling = self.filling.lock();
        let (thread, present) = match filling.remove(&habit) {
            Some((thread, present)) if present + devices <= most => (thread, present),
            _ => (self.start(habit)?, 0),
        };
        filling.insert(habit, (thread.clone(), present + devices));
        Ok(thread)
    }

    fn start(&self, habit: Habit) -> Result<LightThread> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .on_thread_park(|| std::thread::sleep(NAP))
            .build()?;
        let ((sender, jobs), clock, probes) =
            (unbounded_channel(), self.clock, self.probes.clone());
        // The name tells the fleet's own work from the library's in a profile.
        let thread = std::thread::Builder::new().name("light devices".into());
        thread.spawn(move || {
            if habit == Habit::Behind {
                give_way();
            }
            // A phone wraps keys on cores of its own, and never behind an admin's 30,000.
            let _pool = rayon::ThreadPoolBuilder::new()
                .num_threads(1)
                .use_current_thread()
                .build();
            LocalSet::new().block_on(&runtime, serve(jobs, clock, probes));
        })?;
        Ok(LightThread(sender))
    }

    /// Only the probes that are due in this time count.
    pub fn time(&self, load: Range<Micros>) {
        self.probes.lock().timed = load;
    }

    /// How late the probes of all the threads woke. The timer alone adds up to a millisecond.
    pub fn delays(&self) -> Latency {
        self.probes.lock().delays.clone()
    }
}

impl LightThread {
    /// Runs devices of one store until their orders end. The caller keeps this thread until it has
    /// received what they recorded.
    pub fn run(
        &self,
        shared: Shared,
        devices: Vec<Unstarted>,
    ) -> Result<oneshot::Receiver<Result<History>>> {
        let (tell, recorded) = oneshot::channel();
        let job = move || {
            spawn_local(async move { drop(tell.send(super::run(shared, devices).await)) });
        };
        let sent = self.0.send(Box::new(job));
        sent.ok().context("a thread of light devices has ended")?;
        Ok(recorded)
    }
}

/// Lowers this thread's priority. Only Linux has one for each thread.
fn give_way() {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(NICENESS_BEHIND);
    }
}

async fn serve(mut jobs: UnboundedReceiver<Job>, clock: Clock, probes: Arc<Mutex<Probes>>) {
    spawn_local(async move {
        // Ticks that were missed all come afterwards, so a long stall counts as many probes.
        let mut ticks = tokio::time::interval(PROBE_EVERY);
        loop {
            let due = ticks.tick().await;
            let mut probes = probes.lock();
            if probes.timed.contains(&clock.at(due.into())) {
                probes.delays.record(due.elapsed());
            }
        }
    });
    while let Some(job) = jobs.recv().await {
        job();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_is_held_up_shows_in_the_control() {
        let threads = LightThreads::new(Clock::new(), None);
        threads.time(0..Micros::MAX);
        let (thread, _) = threads.spread(Habit::OnScreen, &[0], 0).unwrap().remove(0);
        while threads.delays().count() == 0 {
            std::thread::sleep(PROBE_EVERY);
        }
        let (tell, held) = oneshot::channel();
        let hold = move || {
            std::thread::sleep(Duration::from_millis(300));
            tell.send(()).unwrap();
        };
        assert!(thread.0.send(Box::new(hold)).is_ok());
        held.blocking_recv().unwrap();
        while threads.delays().count() < 40 {
            std::thread::sleep(PROBE_EVERY);
        }
        assert!(threads.delays().quantile_ms(1.0) > 250.0);
    }
}
