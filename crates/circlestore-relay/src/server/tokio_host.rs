//! Real time, and tasks that can all be ended at once.

use std::time::{Duration, SystemTime};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::Instant};

use crate::Host;

pub(super) struct TokioHost {
    started: Instant,
    tasks: Mutex<Tasks>,
}

#[derive(Default)]
struct Tasks {
    running: JoinSet<()>,
    is_stopped: bool,
}

impl TokioHost {
    pub fn new() -> Self {
        Self { started: Instant::now(), tasks: Mutex::default() }
    }

    pub fn run(&self, task: impl Future<Output = ()> + Send + 'static) {
        let mut tasks = self.tasks.lock();
        while tasks.running.try_join_next().is_some() {}
        if !tasks.is_stopped {
            tasks.running.spawn(task);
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

impl Host for TokioHost {
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn unix_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
    }

    fn sleep_until(&self, deadline: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep_until(self.started + deadline))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.run(task);
    }

    fn nonce(&self) -> [u8; 16] {
        rand::random()
    }
}
