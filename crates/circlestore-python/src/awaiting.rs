//! Awaiting the device's thread from asyncio.
//!
//! The event loop polls each call itself. The device's thread wakes it through a socket, and so never
//! waits for the interpreter's lock, nor enters an interpreter that is exiting.

use std::{
    io::{Read, Write},
    os::{
        fd::{AsRawFd, RawFd},
        unix::net::UnixStream,
    },
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};

use circlestore_bindings::Failure;
use circlestore_uniffi::CirclestoreError;
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::failure::call;

/// What a call has come to, which becomes a Python value on the loop's thread.
type Outcome = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;
type Work = Pin<Box<dyn Future<Output = Result<Outcome, Failure>> + Send>>;

/// Tells one event loop which of its calls to poll again.
#[pyclass(frozen)]
pub(crate) struct Wakeups(Arc<WokenCalls>);

struct WokenCalls {
    numbers: Mutex<Vec<usize>>,
    /// It has a byte to read while there are any numbers.
    reader: UnixStream,
    writer: UnixStream,
}

#[pymethods]
impl Wakeups {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Self(Arc::new(WokenCalls {
            numbers: Mutex::default(),
            reader,
            writer,
        })))
    }

    /// What the loop is to watch.
    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    /// The numbers of the calls that have been woken.
    fn take(&self) -> PyResult<Vec<usize>> {
        let mut numbers = self.0.numbers.lock();
        if !numbers.is_empty() {
            (&self.0.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut numbers))
    }
}

struct CallWaker {
    woken: Arc<WokenCalls>,
    number: usize,
}

impl Wake for CallWaker {
    fn wake(self: Arc<Self>) {
        let mut numbers = self.woken.numbers.lock();
        if numbers.is_empty() {
            // The socket is empty and both its ends are open, so this cannot fail.
            let _ = (&self.woken.writer).write_all(&[0]);
        }
        numbers.push(self.number);
    }
}

/// A call that starts when it is first polled.
#[pyclass(frozen)]
pub(crate) struct Call(Mutex<Option<Work>>);

impl Call {
    /// `convert` makes Python's value of what `work` returns.
    pub(crate) fn new<T: Send + 'static>(
        work: impl Future<Output = Result<T, CirclestoreError>> + Send + 'static,
        convert: impl FnOnce(Python<'_>, T) -> PyResult<Py<PyAny>> + Send + 'static,
    ) -> Self {
        let work = async move {
            let value = work.await.map_err(|error| Failure {
                name: error.name(),
                message: error.to_string(),
            })?;
            Ok(Box::new(move |python: Python<'_>| convert(python, value)) as Outcome)
        };
        Self(Mutex::new(Some(Box::pin(work))))
    }
}

#[pymethods]
impl Call {
    /// Returns its value in a tuple of one. Without a value, `wakeups` will be given `number`.
    fn poll(
        &self,
        python: Python<'_>,
        wakeups: &Wakeups,
        number: usize,
    ) -> PyResult<Option<(Py<PyAny>,)>> {
        let woken = wakeups.0.clone();
        let waker = Waker::from(Arc::new(CallWaker { woken, number }));
        let outcome = call(python, || {
            let mut work = self.0.lock();
            let work = work.as_mut().ok_or_else(Failure::closed)?;
            match work.as_mut().poll(&mut Context::from_waker(&waker)) {
                Poll::Ready(outcome) => outcome.map(Some),
                Poll::Pending => Ok(None),
            }
        })?;
        outcome.map(|convert| Ok((convert(python)?,))).transpose()
    }

    /// Stops waiting. What the device's thread has been asked to do still happens.
    fn end(&self) {
        *self.0.lock() = None;
    }
}
