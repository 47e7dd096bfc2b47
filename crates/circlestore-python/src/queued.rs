//! Statements for asyncio, which run on the device's thread in the order of all its other calls.

use std::sync::Arc;

use circlestore_bindings::Rows;
use circlestore_uniffi::{CirclestoreError, CoreTransaction, CoreWatch};
use pyo3::{IntoPyObjectExt, prelude::*};

use crate::{
    awaiting::Call,
    failure::leak_after_fork,
    values::{Form, read_parameters},
};

/// A call that returns rows in this form.
pub(crate) fn rows_call(
    form: Form,
    work: impl Future<Output = Result<Rows, CirclestoreError>> + Send + 'static,
) -> Call {
    Call::new(work, move |python, rows| {
        Ok(form.shape_rows(python, rows)?.unbind())
    })
}

/// An open transaction. Dropping it rolls it back.
#[pyclass(frozen)]
pub(crate) struct QueuedTransaction(Arc<CoreTransaction>);

impl QueuedTransaction {
    pub(crate) fn wrap(python: Python<'_>, open: CoreTransaction) -> PyResult<Py<PyAny>> {
        Self(open.into()).into_py_any(python)
    }
}

impl Drop for QueuedTransaction {
    fn drop(&mut self) {
        leak_after_fork(&self.0);
    }
}

#[pymethods]
impl QueuedTransaction {
    fn execute(&self, sql: String, parameters: &Bound<'_, PyAny>, form: Form) -> PyResult<Call> {
        let (open, parameters) = (self.0.clone(), read_parameters(parameters)?);
        Ok(rows_call(
            form,
            async move { open.step(sql, parameters).await },
        ))
    }

    /// The call returns the write's id in the outbox, if any row changed.
    fn commit(&self) -> Call {
        let open = self.0.clone();
        Call::new(async move { open.commit().await }, |python, write| {
            write.into_py_any(python)
        })
    }

    /// Undoes it, unless it has ended. It does not wait.
    fn roll_back(&self) {
        self.0.roll_back();
    }
}

/// A live query.
#[pyclass(frozen)]
pub(crate) struct QueuedWatch(Arc<CoreWatch>);

impl QueuedWatch {
    pub(crate) fn wrap(python: Python<'_>, watch: CoreWatch) -> PyResult<Py<PyAny>> {
        Self(watch.into()).into_py_any(python)
    }
}

impl Drop for QueuedWatch {
    fn drop(&mut self) {
        leak_after_fork(&self.0);
    }
}

#[pymethods]
impl QueuedWatch {
    /// The call returns the next rows that differ, or `None` once the query has ended.
    fn next(&self, form: Form) -> Call {
        let watch = self.0.clone();
        Call::new(async move { watch.next().await }, move |python, rows| {
            let rows = rows.map(|rows| form.shape_rows(python, rows));
            rows.transpose()?.into_py_any(python)
        })
    }

    fn cancel(&self) {
        self.0.cancel();
    }
}
