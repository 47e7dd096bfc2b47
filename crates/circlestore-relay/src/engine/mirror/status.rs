//! Whether a relay may serve, and what is wrong if not.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::MirrorError;
use crate::engine::EngineError;

#[derive(Clone)]
enum End {
    Closed,
    Failed(MirrorError),
}

pub(super) struct Status {
    /// No other relay serves before this.
    leased_until: watch::Sender<Instant>,
    end: watch::Sender<Option<End>>,
    /// The latest failure, until something has succeeded since.
    trouble: Mutex<Option<EngineError>>,
}

impl Status {
    pub fn new(leased_until: Instant) -> Self {
        Self {
            leased_until: watch::Sender::new(leased_until),
            end: watch::Sender::new(None),
            trouble: Mutex::default(),
        }
    }

    pub fn leased_until(&self) -> Instant {
        *self.leased_until.borrow()
    }

    pub fn extend_lease(&self, until: Instant) {
        self.leased_until.send_modify(|it| *it = until.max(*it));
    }

    /// Waits until it is certain that no other relay was serving at the time of the call.
    pub async fn leased(&self, patience: Duration) -> Result<(), EngineError> {
        let (now, mut lease) = (Instant::now(), self.leased_until.subscribe());
        let leased = async { drop(lease.wait_for(|until| *until > now).await) };
        self.within(patience, leased).await
    }

    /// Gives up on `work` after a time, or once the relay has stopped serving.
    pub async fn within<T>(
        &self,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, EngineError> {
        let mut end = self.end.subscribe();
        let done = tokio::select! {
            biased;
            _ = end.wait_for(Option::is_some) => None,
            done = timeout(patience, work) => done.ok(),
        };
        done.ok_or_else(|| self.reason())
    }

    /// Why a call got no answer.
    pub fn reason(&self) -> EngineError {
        match self.end.borrow().clone() {
            Some(End::Failed(error)) => EngineError::unavailable(error),
            Some(End::Closed) => EngineError::unavailable("it is closed"),
            None => (self.trouble.lock().clone())
                .unwrap_or_else(|| EngineError::unavailable("the mirror did not answer in time")),
        }
    }

    pub fn note_trouble(&self, error: EngineError) {
        if self.trouble.lock().replace(error.clone()).is_none() {
            tracing::error!(%error, "writes wait, and the relay keeps trying");
        }
    }

    pub fn note_success(&self) {
        if self.trouble.lock().take().is_some() {
            tracing::info!("the mirror works again");
        }
    }

    /// Stops serving, and returns whether it had been until now.
    pub fn close(&self) -> bool {
        self.finish(End::Closed)
    }

    pub fn fail(&self, error: MirrorError) {
        if self.finish(End::Failed(error.clone())) {
            tracing::error!(%error, "the relay stops");
        }
    }

    pub fn failure(&self) -> Option<MirrorError> {
        match self.end.borrow().clone() {
            Some(End::Failed(error)) => Some(error),
            _ => None,
        }
    }

    pub async fn failed(&self) -> MirrorError {
        let mut end = self.end.subscribe();
        loop {
            if let Some(error) = self.failure() {
                return error;
            }
            let _ = end.changed().await;
        }
    }

    fn finish(&self, end: End) -> bool {
        self.end.send_if_modified(|it| {
            let is_first = it.is_none();
            it.get_or_insert(end);
            is_first
        })
    }
}
