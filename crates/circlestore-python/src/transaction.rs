//! A transaction that stays open between calls. It holds up syncing and every other call, so one
//! that is left idle is rolled back.

use std::{
    sync::{Arc, LazyLock, Weak, mpsc},
    time::{Duration, Instant},
};

use circlestore::OpenTransaction;
use circlestore_bindings::Failure;
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::{
    failure::{call, leak_after_fork},
    sql::RowsRead,
    values::{Form, read_parameters},
};

/// How often open transactions are looked at. Nothing wakes while there is none.
const LOOK_EVERY: Duration = Duration::from_millis(250);

static IDLE_WATCHER: LazyLock<mpsc::Sender<Weak<Mutex<State>>>> = LazyLock::new(|| {
    let (sender, begun) = mpsc::channel();
    std::thread::spawn(move || roll_back_idle_transactions(&begun));
    sender
});

/// An open transaction. Dropping it rolls it back.
#[pyclass(frozen)]
pub(crate) struct SqlTransaction(Arc<Mutex<State>>);

struct State {
    open: Option<OpenTransaction>,
    used_at: Instant,
    longest_idle: Duration,
}

impl SqlTransaction {
    pub(crate) fn new(open: OpenTransaction, longest_idle: Duration) -> Self {
        let state = Arc::new(Mutex::new(State {
            open: Some(open),
            used_at: Instant::now(),
            longest_idle,
        }));
        // The watcher never ends.
        let _ = IDLE_WATCHER.send(Arc::downgrade(&state));
        Self(state)
    }
}

impl Drop for SqlTransaction {
    fn drop(&mut self) {
        leak_after_fork(&self.0);
    }
}

#[pymethods]
impl SqlTransaction {
    fn execute<'py>(
        &self,
        sql: &str,
        parameters: &Bound<'py, PyAny>,
        form: Form,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (python, parameters) = (parameters.py(), read_parameters(parameters)?);
        let done = call(python, || {
            let mut state = self.0.lock();
            let Some(open) = &mut state.open else {
                return Err(Failure::transaction_ended(state.longest_idle));
            };
            let done = open.execute(sql, &parameters);
            state.used_at = Instant::now();
            Ok(done?)
        })?;
        form.shape(python, &done, None)
    }

    /// False once it has been idle for too long, or a failure has ended it.
    fn is_open(&self, python: Python<'_>) -> PyResult<bool> {
        call(python, || {
            Ok(self
                .0
                .lock()
                .open
                .as_ref()
                .is_some_and(OpenTransaction::is_open))
        })
    }

    /// Names the schema that it sees.
    fn schema_head(&self, python: Python<'_>) -> PyResult<String> {
        call(python, || {
            let state = self.0.lock();
            let Some(open) = &state.open else {
                return Err(Failure::transaction_ended(state.longest_idle));
            };
            Ok(open.schema_head()?.to_string())
        })
    }

    /// The names of that schema's triggers, with those that only feed a search.
    fn declared_triggers(&self, python: Python<'_>) -> PyResult<Vec<String>> {
        call(python, || {
            let state = self.0.lock();
            let Some(open) = &state.open else {
                return Err(Failure::transaction_ended(state.longest_idle));
            };
            Ok(open.declared_triggers())
        })
    }

    /// Returns the write's id in the outbox, if any row changed.
    fn commit(&self, python: Python<'_>) -> PyResult<Option<String>> {
        call(python, || {
            let mut state = self.0.lock();
            let Some(open) = state.open.take() else {
                return Err(Failure::transaction_ended(state.longest_idle));
            };
            Ok(open.commit(None)?.map(|id| id.to_string()))
        })
    }

    /// Undoes it, and identifies the rows that it began with in these tables, if that can still be told.
    fn roll_back_to_rows(
        &self,
        python: Python<'_>,
        names: Vec<String>,
    ) -> PyResult<Option<RowsRead>> {
        call(python, || {
            let open = self.0.lock().open.take();
            Ok(open.and_then(|it| it.roll_back_to_rows(&names).ok().map(RowsRead)))
        })
    }

    /// Undoes it, unless it has ended.
    fn roll_back(&self, python: Python<'_>) -> PyResult<()> {
        call(python, || {
            self.0.lock().open = None;
            Ok(())
        })
    }
}

impl State {
    /// Returns whether it is still open.
    fn roll_back_if_idle(&mut self) -> bool {
        if self.used_at.elapsed() >= self.longest_idle {
            self.open = None;
        }
        self.open.is_some()
    }
}

fn roll_back_idle_transactions(begun: &mpsc::Receiver<Weak<Mutex<State>>>) {
    while let Ok(first) = begun.recv() {
        let mut open = vec![first];
        while !open.is_empty() {
            std::thread::sleep(LOOK_EVERY);
            open.extend(begun.try_iter());
            open.retain(|state| {
                // One that is locked is running a statement.
                state.upgrade().is_some_and(|state| {
                    state.try_lock().is_none_or(|mut it| it.roll_back_if_idle())
                })
            });
        }
    }
}
