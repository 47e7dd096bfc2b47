//! All that the relay's core needs from the world, other than an engine and sockets.

use std::time::Duration;

use futures_util::future::BoxFuture;

/// Time, tasks and randomness: Tokio's for a real relay, and a simulation's for a stepped one.
pub trait Host: Send + Sync + 'static {
    /// The time since some fixed moment. It never goes backwards.
    fn now(&self) -> Duration;

    /// The time of day, in Unix milliseconds. It decides whether a code has expired, and which
    /// day's budgets apply.
    fn unix_ms(&self) -> u64;

    /// Ends once [`Self::now`] has reached `deadline`.
    fn sleep_until(&self, deadline: Duration) -> BoxFuture<'static, ()>;

    /// Runs a task beside the others.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs a task that takes turns with the sessions, if they have threads of their own.
    fn spawn_among_sessions(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    /// How many sessions can run at one moment.
    fn session_threads(&self) -> usize {
        1
    }

    /// Whether so many sessions are ready to run that more work should wait outside.
    fn is_crowded(&self) -> bool {
        false
    }

    /// How long work has lately waited for the sessions' threads.
    fn lateness(&self) -> Duration {
        Duration::ZERO
    }

    /// Runs a job that only computes, on other threads than the sessions' if it has any.
    fn run_aside(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    /// Lets a thread that is waiting for this one's core have it. The kernel would leave it waiting
    /// for milliseconds.
    fn offer_core(&self) {}

    /// Bytes that no device can predict.
    fn nonce(&self) -> [u8; 16];
}

impl dyn Host {
    pub(crate) fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.now() + duration)
    }

    /// Does some computing away from the sessions' threads. Nothing is returned if the relay is stopping.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (tell, told) = tokio::sync::oneshot::channel();
        self.run_aside(Box::new(move || {
            if !tell.is_closed() {
                let _ = tell.send(job());
            }
        }));
        told.await.ok()
    }

    /// Lets the sessions that are ready run first. Yielding alone lets only some dozens go.
    pub(crate) async fn let_crowd_pass(&self, latest: Duration) {
        while self.is_crowded() && self.now() < latest {
            tokio::task::yield_now().await;
        }
    }

    /// Gives up on `work` after `limit`.
    pub(crate) async fn within<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            done = work => Some(done),
            () = self.sleep(limit) => None,
        }
    }
}

/// A duration as the wire counts it: rounded up, so that only no time at all is 0.
pub(crate) fn millis(duration: Duration) -> u32 {
    duration
        .as_micros()
        .div_ceil(1000)
        .try_into()
        .unwrap_or(u32::MAX)
}
