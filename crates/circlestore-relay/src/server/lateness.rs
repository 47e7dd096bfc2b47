//! Measures how long work waits for the sessions' threads, be it behind other work or while the process is not run.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::Notify,
    time::{Instant, sleep_until},
};

const PERIOD: Duration = Duration::from_millis(20);
/// It goes on for this long after it was last asked, so that an idle relay wakes no thread.
const WANTED_FOR: Duration = Duration::from_secs(3);

pub(super) struct Lateness {
    state: Mutex<State>,
    wanted: Notify,
}

struct State {
    asked_at: Instant,
    /// When the check that is under way should have ended.
    due: Option<Instant>,
    /// The worst of the latest checks. What came in meanwhile takes about as long again to be read.
    worst: Duration,
    worst_until: Instant,
}

impl Lateness {
    pub fn new() -> Arc<Self> {
        let state = State {
            asked_at: Instant::now(),
            due: None,
            worst: Duration::ZERO,
            worst_until: Instant::now(),
        };
        Arc::new(Self {
            state: state.into(),
            wanted: Notify::new(),
        })
    }

    pub fn latest(&self) -> Duration {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.asked_at = now;
        let Some(due) = state.due else {
            self.wanted.notify_one();
            return Duration::ZERO;
        };
        match now < state.worst_until {
            true => state.worst.max(now - due),
            false => now - due,
        }
    }

    /// Runs on other threads than the sessions'.
    pub async fn measure(self: Arc<Self>, sessions: Handle) {
        loop {
            self.wanted.notified().await;
            while let Some(due) = self.next_check() {
                sleep_until(due).await;
                let ran_at = sessions.spawn(async { Instant::now() }).await;
                let (mut state, now) = (self.state.lock(), Instant::now());
                let late = ran_at.unwrap_or(due) - due;
                if late > state.worst || now >= state.worst_until {
                    state.worst = late;
                    state.worst_until = now + late + PERIOD;
                }
            }
        }
    }

    fn next_check(&self) -> Option<Instant> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.due = (now < state.asked_at + WANTED_FOR).then_some(now + PERIOD);
        state.due
    }
}
