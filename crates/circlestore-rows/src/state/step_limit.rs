//! Stops a schema's triggers, views and search indexes from running for ever on this device. They
//! decide no verdict, but they hold the database while they run.

use std::sync::{
    Arc, Mutex, MutexGuard, PoisonError,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use rusqlite::{Connection, ErrorCode};

use crate::{Error, Loss, Result};

/// SQLite reports after so many steps.
pub(crate) const STEPS_A_REPORT: u16 = 1000;

type Watcher = Box<dyn FnMut() -> bool + Send>;

/// Passes a connection's reports of progress to whoever is watching its statements.
#[derive(Clone, Default)]
pub(crate) struct Progress(Arc<Mutex<Option<Watcher>>>);

impl Progress {
    pub(crate) fn install(connection: &mut Connection) -> rusqlite::Result<Self> {
        let progress = Self::default();
        let shared = progress.clone();
        let report = move || shared.watcher().as_mut().is_some_and(|it| it());
        connection.progress_handler(STEPS_A_REPORT.into(), Some(report))?;
        Ok(progress)
    }

    /// Stops the statements that `work` runs once `is_over` says so. Inside another such call, only the
    /// outer one counts.
    pub(crate) fn watch<T>(
        &self,
        is_over: impl FnMut() -> bool + Send + 'static,
        work: impl FnOnce() -> T,
    ) -> T {
        if self.watcher().is_some() {
            return work();
        }
        *self.watcher() = Some(Box::new(is_over));
        let outcome = work();
        *self.watcher() = None;
        outcome
    }

    fn watcher(&self) -> MutexGuard<'_, Option<Watcher>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Steps of SQLite's virtual machine that may still be taken.
pub(crate) struct StepLimit {
    left: Arc<AtomicU64>,
    progress: Progress,
}

impl StepLimit {
    pub(crate) fn of(steps: u64, progress: &Progress) -> Self {
        Self {
            left: Arc::new(steps.into()),
            progress: progress.clone(),
        }
    }

    pub(crate) fn reset(&self, steps: u64) {
        self.left.store(steps, Relaxed);
    }

    pub(crate) fn add(&self, steps: u64) {
        self.left.fetch_add(steps, Relaxed);
    }

    /// Fails with `TooCostly` once the steps are used up. If that stops a statement that writes, SQLite
    /// rolls the transaction back.
    pub(crate) fn run<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let left = self.left.clone();
        let is_over = move || {
            let rest = left.load(Relaxed).saturating_sub(STEPS_A_REPORT.into());
            left.store(rest, Relaxed);
            rest == 0
        };
        match self.progress.watch(is_over, work) {
            Err(Error::Storage(error))
                if error.sqlite_error_code() == Some(ErrorCode::OperationInterrupted)
                    && self.left.load(Relaxed) == 0 =>
            {
                Err(Loss::TooCostly.because(
                    "the statement, with the schema's triggers and views, is too much work",
                ))
            }
            outcome => outcome,
        }
    }
}
