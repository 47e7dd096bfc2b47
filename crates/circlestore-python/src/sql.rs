//! A device's statements, outside a transaction.

use std::{sync::Arc, time::Duration};

use circlestore_bindings::Failure;
use circlestore_uniffi::{Core, SharedDevice};
use pyo3::prelude::*;

use crate::{
    awaiting::Call,
    failure::{call, exception},
    queued::{QueuedTransaction, QueuedWatch, rows_call},
    transaction::SqlTransaction,
    values::{Form, read_parameters},
};

/// Runs SQL on a device. The methods that return a [`Call`] use its thread, and the others the caller's.
#[pyclass(frozen)]
pub(crate) struct Sql {
    device: SharedDevice,
}

impl Sql {
    fn core(&self, python: Python<'_>) -> PyResult<Arc<Core>> {
        self.device
            .core()
            .map_err(|failure| exception(python, failure))
    }
}

#[pymethods]
impl Sql {
    /// `number` is what the core's `share` returned.
    #[new]
    fn new(python: Python<'_>, number: u64) -> PyResult<Self> {
        let device =
            SharedDevice::take(number).ok_or_else(|| exception(python, Failure::closed()))?;
        Ok(Self { device })
    }

    fn query<'py>(
        &self,
        sql: &str,
        parameters: &Bound<'py, PyAny>,
        form: Form,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (python, parameters) = (parameters.py(), read_parameters(parameters)?);
        let found = call(python, || {
            Ok(self.device.native()?.device().query(sql, &parameters)?)
        })?;
        form.shape(python, &found, None)
    }

    /// For an event loop: the rows if they can be had at once, and otherwise `None`.
    fn try_query<'py>(
        &self,
        sql: &str,
        parameters: &Bound<'py, PyAny>,
        form: Form,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        if !self.device.is_idle() {
            return Ok(None);
        }
        let (python, parameters) = (parameters.py(), read_parameters(parameters)?);
        let found = call(python, || {
            Ok(self.device.native()?.device().try_query(sql, &parameters))
        })?;
        found
            .map(|found| form.shape(python, &found, None))
            .transpose()
    }

    fn execute<'py>(
        &self,
        sql: &str,
        parameters: &Bound<'py, PyAny>,
        form: Form,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (python, parameters) = (parameters.py(), read_parameters(parameters)?);
        let done = call(python, || {
            Ok(self.device.native()?.device().execute(sql, &parameters)?)
        })?;
        form.shape(python, &done.value, done.write.map(|id| id.to_string()))
    }

    /// Opens a transaction, which is rolled back once it has been idle for this many seconds.
    fn begin(
        &self,
        python: Python<'_>,
        strict: bool,
        longest_idle: f64,
    ) -> PyResult<SqlTransaction> {
        call(python, || {
            let longest_idle =
                Duration::try_from_secs_f64(longest_idle).map_err(Failure::bad_argument)?;
            let mut open = self.device.native()?.device().begin()?;
            if strict {
                open.strict()?;
            }
            Ok(SqlTransaction::new(open, longest_idle))
        })
    }

    /// As `begin`, for a transaction that takes the write lock at its first write.
    fn begin_deferred(&self, python: Python<'_>, longest_idle: f64) -> PyResult<SqlTransaction> {
        call(python, || {
            let longest_idle =
                Duration::try_from_secs_f64(longest_idle).map_err(Failure::bad_argument)?;
            let open = self.device.native()?.device().begin_deferred()?;
            Ok(SqlTransaction::new(open, longest_idle))
        })
    }

    /// As `begin`, for a transaction that sees what a migration would leave, and cannot be committed.
    fn rehearse(
        &self,
        python: Python<'_>,
        ddl: &str,
        longest_idle: f64,
    ) -> PyResult<SqlTransaction> {
        call(python, || {
            let longest_idle =
                Duration::try_from_secs_f64(longest_idle).map_err(Failure::bad_argument)?;
            let open = self.device.native()?.device().rehearse_migration(ddl)?;
            Ok(SqlTransaction::new(open, longest_idle))
        })
    }

    /// Names the schema that queries now see.
    fn schema_head(&self, python: Python<'_>) -> PyResult<String> {
        call(python, || {
            Ok(self.device.native()?.device().schema_head()?.to_string())
        })
    }

    /// The names of that schema's triggers, with those that only feed a search.
    fn declared_triggers(&self, python: Python<'_>) -> PyResult<Vec<String>> {
        call(python, || {
            Ok(self.device.native()?.device().declared_triggers()?)
        })
    }

    /// How far in the store's log the rows are that queries now see.
    fn rows_position(&self, python: Python<'_>) -> PyResult<u64> {
        call(python, || {
            Ok(self.device.native()?.device().rows_position()?.0)
        })
    }

    /// Identifies the store's rows in those of these names that are tables or views.
    fn rows_read(&self, python: Python<'_>, names: Vec<String>) -> PyResult<RowsRead> {
        call(python, || {
            Ok(RowsRead(self.device.native()?.device().rows_read(&names)?))
        })
    }

    /// Queues a migration that was written for that schema and those rows, and returns its id in the outbox.
    fn migrate_from(
        &self,
        python: Python<'_>,
        ddl: &str,
        schema: &str,
        read: &RowsRead,
    ) -> PyResult<String> {
        call(python, || {
            let schema = schema.parse().map_err(Failure::bad_argument)?;
            Ok(self
                .device
                .native()?
                .device()
                .migrate_from(ddl, schema, read.0.as_ref())?
                .to_string())
        })
    }

    fn queue_query(
        &self,
        sql: String,
        parameters: &Bound<'_, PyAny>,
        form: Form,
    ) -> PyResult<Call> {
        let (core, parameters) = (self.core(parameters.py())?, read_parameters(parameters)?);
        Ok(rows_call(form, async move {
            core.query_values(sql, parameters).await
        }))
    }

    fn queue_execute(
        &self,
        sql: String,
        parameters: &Bound<'_, PyAny>,
        form: Form,
    ) -> PyResult<Call> {
        let (core, parameters) = (self.core(parameters.py())?, read_parameters(parameters)?);
        Ok(rows_call(form, async move {
            core.execute_values(sql, parameters).await
        }))
    }

    fn queue_conflicts(&self, python: Python<'_>, form: Form) -> PyResult<Call> {
        let core = self.core(python)?;
        Ok(rows_call(form, async move { core.conflict_values().await }))
    }

    fn queue_outbox(&self, python: Python<'_>, form: Form) -> PyResult<Call> {
        let core = self.core(python)?;
        Ok(rows_call(form, async move { core.outbox_values().await }))
    }

    fn queue_begin(&self, python: Python<'_>, strict: bool) -> PyResult<Call> {
        let core = self.core(python)?;
        Ok(Call::new(
            async move { core.begin(strict).await },
            QueuedTransaction::wrap,
        ))
    }

    fn queue_watch(&self, sql: String, parameters: &Bound<'_, PyAny>) -> PyResult<Call> {
        let (core, parameters) = (self.core(parameters.py())?, read_parameters(parameters)?);
        Ok(Call::new(
            async move { core.watch_values(sql, parameters).await },
            QueuedWatch::wrap,
        ))
    }
}

/// The rows that a migration was computed from, if any.
#[pyclass(frozen, eq)]
#[derive(PartialEq)]
pub(crate) struct RowsRead(pub Option<circlestore::RowsRead>);
