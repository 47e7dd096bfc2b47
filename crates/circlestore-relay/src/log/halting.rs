//! Keeping a store's [`Halts`] where every relay finds them, also after a crash.

use std::time::Duration;

use super::StoreLog;
use crate::{
    Unserved,
    engine::EngineError,
    metrics::Counted,
    state::{Halts, TrimPoints},
};

/// How long a store stays open for the sake of the reports that its sequencer holds.
const REPORTS_LAST: Duration = Duration::from_secs(24 * 3600);

impl StoreLog {
    pub fn note_report(&self) {
        self.context.metrics().recovery_reports.inc();
        *self.reported_at.lock() = Some(self.context.host().now());
    }

    /// Whether closing the store would lose the reports of devices that may not connect again soon.
    pub fn holds_reports(&self) -> bool {
        let now = self.context.host().now();
        (self.reported_at.lock()).is_some_and(|at| now < at + REPORTS_LAST)
    }

    /// Whether the store takes nothing until an admin resumes it, as far as this relay knows.
    pub fn is_stopped(&self) -> bool {
        let view = self.view();
        view.trim_points.halts.stop_the_store(&view.state)
    }

    /// Adds the sequencer's halts to those that the engine keeps. Once it has returned, no sequencer that has
    /// missed them can append.
    pub async fn keep_halts(&self, halts: &Halts) -> Result<(), Unserved> {
        let mut counted = self.counted_halts.lock().await;
        if !self.trim_points().halts.includes(halts) {
            self.add_halts(halts).await?;
        }
        let count = self.trim_points().halts.count();
        if *counted < count {
            (self.context.engine().raise_halt_count(self.id, count)).await?;
            *counted = count;
        }
        Ok(())
    }

    /// Reads the halts again if another relay has added to them.
    pub async fn catch_up_with_halts(&self) -> Result<(), Unserved> {
        if self.context.engine().halt_count(self.id).await? > self.trim_points().halts.count() {
            self.refresh_trim_points().await?;
            self.note_stop();
        }
        Ok(())
    }

    async fn add_halts(&self, halts: &Halts) -> Result<(), Unserved> {
        loop {
            let mut next = TrimPoints::clone(&*self.refresh_trim_points().await?);
            if next.halts.includes(halts) {
                return Ok(());
            }
            next.halts.merge(halts);
            let engine = self.context.engine();
            match (engine.raise_trim_points(self.id, next.version, next.encode(), None)).await {
                Ok(()) => {
                    next.version += 1;
                    self.adopt_trim_points(next.into());
                    self.note_stop();
                    return Ok(());
                }
                Err(EngineError::Conflict) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Tells the operator when the store stops, and when it resumes. A stop sends the live sessions
    /// away, so that their devices report.
    pub(super) fn note_stop(&self) {
        let is_stopped = self.is_stopped();
        let mut counted = self.counted_as_stopped.lock();
        if counted.is_some() == is_stopped {
            return;
        }
        let (store, head) = (self.id, self.head().position);
        let gauge = &self.context.metrics().stores_awaiting_restart;
        *counted = is_stopped.then(|| Counted::new(gauge));
        if is_stopped {
            tracing::warn!(%store, %head, "the log may have lost its end, so the store takes no writes; let devices report, then run `circlestore restart` on an admin's device");
            self.dismiss();
        } else {
            tracing::info!(%store, %head, "the store has resumed");
        }
    }
}
