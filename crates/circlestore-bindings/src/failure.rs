//! An error as another language sees it.

use std::{fmt::Display, time::Duration};

use serde::Serialize;

/// A failure, under the name that it has in every language.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Failure {
    /// As [`circlestore::Error::name`], or one of the few that only a binding can meet.
    pub name: &'static str,
    /// What happened, and what to do next.
    pub message: String,
}

impl Failure {
    /// For what the Rust library's types would have ruled out.
    pub fn bad_argument(problem: impl Display) -> Self {
        Self {
            name: "BadArgument",
            message: format!("{problem}; correct the call"),
        }
    }

    /// For a sync or an audit while the app has taken the device offline.
    pub fn offline() -> Self {
        Self {
            name: "RelayUnreachable",
            message: "the app has taken this device offline; go online first".into(),
        }
    }

    /// For a panic, which must not unwind into another language.
    pub fn crashed() -> Self {
        Self {
            name: "Crashed",
            message: "the library panicked; please report it".into(),
        }
    }

    /// For a call on a device that has been closed.
    pub fn closed() -> Self {
        Self {
            name: "Closed",
            message: "the device has been closed; open it again".into(),
        }
    }

    /// For a call on a transaction that has ended, perhaps because it was idle for `longest_idle`.
    pub fn transaction_ended(longest_idle: Duration) -> Self {
        Self {
            name: "RolledBack",
            message: format!(
                "the transaction has ended, or was idle for {longest_idle:?}; \
                 inside it, wait only for its own statements, not for the device or the network"
            ),
        }
    }

    /// For a call that waited behind a transaction until that was rolled back as idle.
    pub fn stranded() -> Self {
        Self {
            name: "RolledBack",
            message: "this call waited behind a transaction that was rolled back as idle, \
                      and was not run"
                .into(),
        }
    }

    pub(crate) fn no_transaction() -> Self {
        Self {
            name: "RolledBack",
            message: "the transaction has been rolled back; start a new one".into(),
        }
    }

    pub(crate) fn in_transaction() -> Self {
        Self {
            name: "Busy",
            message: "a transaction is open; commit it or roll it back first".into(),
        }
    }
}

impl From<&circlestore::Error> for Failure {
    fn from(error: &circlestore::Error) -> Self {
        Self {
            name: error.name(),
            message: error.to_string(),
        }
    }
}

impl From<circlestore::Error> for Failure {
    fn from(error: circlestore::Error) -> Self {
        Self::from(&error)
    }
}

impl From<serde_json::Error> for Failure {
    fn from(error: serde_json::Error) -> Self {
        Self::bad_argument(error)
    }
}
