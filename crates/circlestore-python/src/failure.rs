//! Calling the library from Python, and raising what it fails with.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use circlestore_bindings::Failure;
use pyo3::{exceptions::PyRuntimeError, prelude::*};

static HAS_FORKED: AtomicBool = AtomicBool::new(false);

/// A child of `fork` has its parent's devices without their threads and file locks, and would damage
/// their files. This returns the descriptors of the locks that it shares with its parent.
#[pyfunction]
pub(crate) fn forbid_after_fork() -> Vec<i32> {
    HAS_FORKED.store(true, Ordering::Relaxed);
    circlestore::locking_descriptors()
}

/// For the `Drop` of whatever holds a part of a device. In a child of `fork`, ending a transaction
/// would undo the parent's, and waiting for a thread would never end.
pub(crate) fn leak_after_fork<T>(part: &Arc<T>) {
    if HAS_FORKED.load(Ordering::Relaxed) {
        std::mem::forget(part.clone());
    }
}

/// Runs `work` while other Python threads go on.
pub(crate) fn call<T: Send>(
    python: Python<'_>,
    work: impl FnOnce() -> Result<T, Failure> + Send,
) -> PyResult<T> {
    if HAS_FORKED.load(Ordering::Relaxed) {
        return Err(PyRuntimeError::new_err(
            "a device cannot be used after a fork",
        ));
    }
    python
        .detach(|| catch_unwind(AssertUnwindSafe(work)))
        .unwrap_or_else(|_| Err(Failure::crashed()))
        .map_err(|failure| exception(python, failure))
}

/// The subclass of `CirclestoreError` that has the failure's name.
pub(crate) fn exception(python: Python<'_>, Failure { name, message }: Failure) -> PyErr {
    let make = || {
        let classes = python.import("circlestore")?.getattr("CirclestoreError")?;
        match classes.getattr(name) {
            Ok(class) => class.call1((message,)),
            Err(_) => classes.call_method1("Unlisted", (format!("{name}: {message}"),)),
        }
    };
    make().map_or_else(|error| error, PyErr::from_value)
}
