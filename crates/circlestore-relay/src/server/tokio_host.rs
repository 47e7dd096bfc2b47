//! Real time, three sets of threads, and tasks that can all be ended at once.
//!
//! Sessions have threads of their own. Whatever they have to do, the sequencer, the follower and an
//! engine's leases wait for none of it: a relay that is late with those takes itself for cut off,
//! and sends all its devices away. The third set verifies signatures in a burst, and exists only then.

use std::{
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::JoinSet,
    time::Instant,
};

use super::lateness::Lateness;
use crate::Host;

/// So many tasks in the queue that all the sessions' threads share mean that each thread's own is
/// full.
const CROWD: usize = 32;

pub(super) struct TokioHost {
    started: Instant,
    tasks: Mutex<Tasks>,
    upkeep: Handle,
    pub sessions: Handle,
    aside: Handle,
    lateness: Arc<Lateness>,
}

/// They end, without waiting for anything, when this is dropped.
pub(super) struct SessionThreads(Vec<Runtime>);

#[derive(Default)]
struct Tasks {
    running: JoinSet<()>,
    is_stopped: bool,
}

impl TokioHost {
    /// Sessions get as many threads as the caller's runtime has, and all else runs on that.
    pub fn new() -> io::Result<(Self, SessionThreads)> {
        let upkeep = Handle::current();
        let runtime = Builder::new_multi_thread()
            .worker_threads(upkeep.metrics().num_workers())
            .thread_name("sessions")
            .enable_all()
            .build()?;
        let sessions = runtime.handle().clone();
        let aside = Builder::new_current_thread()
            .max_blocking_threads(upkeep.metrics().num_workers())
            .thread_name("verifying")
            .build()?;
        let host = Self {
            started: Instant::now(),
            tasks: Mutex::default(),
            upkeep,
            sessions: sessions.clone(),
            aside: aside.handle().clone(),
            lateness: Lateness::new(),
        };
        host.spawn(Box::pin(host.lateness.clone().measure(sessions)));
        Ok((host, SessionThreads(vec![runtime, aside])))
    }

    pub fn run_among_sessions(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.run_on(&self.sessions, task);
    }

    fn run_on(&self, threads: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        let mut tasks = self.tasks.lock();
        while tasks.running.try_join_next().is_some() {}
        if !tasks.is_stopped {
            tasks.running.spawn_on(task, threads);
        }
    }

    pub fn stop(&self) {
        let mut tasks = self.tasks.lock();
        tasks.is_stopped = true;
        tasks.running.abort_all();
    }

    /// Waits until the stopped tasks have let go of all that they held.
    pub async fn stopped(&self) {
        let mut running = std::mem::take(&mut self.tasks.lock().running);
        running.shutdown().await;
    }
}

impl Drop for SessionThreads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}

impl Host for TokioHost {
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn unix_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH
            .elapsed()
            .map_or(0, |since| since.as_millis() as u64)
    }

    fn sleep_until(&self, deadline: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep_until(self.started + deadline))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.run_on(&self.upkeep, task);
    }

    fn spawn_among_sessions(&self, task: BoxFuture<'static, ()>) {
        self.run_among_sessions(task);
    }

    fn session_threads(&self) -> usize {
        self.sessions.metrics().num_workers()
    }

    fn is_crowded(&self) -> bool {
        self.sessions.metrics().global_queue_depth() > CROWD
    }

    fn lateness(&self) -> Duration {
        self.lateness.latest()
    }

    fn run_aside(&self, job: Box<dyn FnOnce() + Send>) {
        self.aside.spawn_blocking(job);
    }

    fn offer_core(&self) {
        std::thread::yield_now();
    }

    fn nonce(&self) -> [u8; 16] {
        rand::random()
    }
}
