//! The Python SDK's native module: all of `circlestore-uniffi`, and a short way to run SQL.
//!
//! A call through UniFFI changes threads four times and packs each value in Python, which costs many
//! times what a point read does. So statements run here, on the caller's own thread and without the
//! interpreter's lock. For asyncio they are queued from here for the device's thread. Every other call still goes through UniFFI, to the same device.

mod awaiting;
mod failure;
mod queued;
mod sql;
mod transaction;
mod values;

circlestore_uniffi::uniffi_reexport_scaffolding!();

#[pyo3::pymodule]
mod native {
    #[pymodule_export]
    use crate::{
        awaiting::Wakeups, failure::forbid_after_fork, sql::Sql, transaction::SqlTransaction,
        values::for_uniffi,
    };
}
