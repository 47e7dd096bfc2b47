//! What a device says unasked.

use std::{collections::BTreeMap, sync::Arc};

use circlestore::Event;
use serde::Serialize;

use crate::{Failure, LogLevel, Rows, UserDevice, reply::to_json};

/// Hears each notice, on whichever thread it arises. It must pass the notice on, and not use the
/// device.
pub type Tell = Arc<dyn Fn(Notice) + Send + Sync>;

/// Whether a device is in touch with a relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub enum Connection {
    /// It is not trying: the app has said so, or the device has been revoked.
    Offline,
    /// It is trying.
    Connecting,
    /// A relay has welcomed it.
    Connected,
}

/// An [`Event`] of the same name, or news of a live query.
#[derive(Debug, Clone, Serialize)]
#[serde(
    tag = "type",
    rename_all = "camelCase",
    rename_all_fields = "camelCase"
)]
#[allow(missing_docs, reason = "the library's events document these")]
pub enum Notice {
    Outbox {
        id: String,
        state: &'static str,
        error: Option<&'static str>,
    },
    Decided {
        author: String,
        id: String,
        position: u64,
        verdicts: BTreeMap<String, Option<&'static str>>,
    },
    Conflicts {
        audience: String,
        position: u64,
        id: String,
        rows: usize,
    },
    Circle {
        id: String,
        state: &'static str,
    },
    AccessLost {
        audience: String,
    },
    DeviceAdded {
        device: UserDevice,
    },
    Copied {
        original: String,
        device: String,
    },
    Progress {
        audience: String,
        position: u64,
        head: u64,
    },
    Loading {
        audience: String,
        bytes: u64,
        total_bytes: u64,
        rows: u64,
        share: f64,
    },
    Loaded {
        from: u64,
        to: u64,
    },
    Synced {
        at: u64,
    },
    Resting,
    Trouble {
        failure: Failure,
    },
    /// A line of the diagnostic log, if the app has asked for that.
    Logged {
        level: LogLevel,
        line: String,
    },
    /// Whoever waits for an outbox item should look at it again. The app is not told.
    CommittedElsewhere,
    /// The connection changed, and why if it was lost.
    Connection {
        state: Connection,
        failure: Option<Failure>,
    },
    /// A live query's rows, at first and after each change.
    Rows {
        watch: String,
        rows: Rows,
    },
    /// A live query could not be run again.
    WatchFailed {
        watch: String,
        failure: Failure,
    },
}

impl Notice {
    /// `None` for an event that only an operator needs.
    pub fn of(event: &Event) -> Option<Self> {
        Some(match event {
            Event::Outbox { id, state, error } => Self::Outbox {
                id: id.to_string(),
                state: state.name(),
                error: *error,
            },
            Event::Decided {
                author,
                id,
                position,
                verdicts,
            } => Self::Decided {
                author: author.to_string(),
                id: id.to_string(),
                position: position.0,
                verdicts: verdicts
                    .iter()
                    .map(|(audience, loss)| (audience.to_string(), *loss))
                    .collect(),
            },
            Event::Conflicts(new) => Self::Conflicts {
                audience: new.audience.to_string(),
                position: new.position.0,
                id: new.write.to_string(),
                rows: new.rows,
            },
            Event::Circle { id, state } => Self::Circle {
                id: id.to_string(),
                state: state.name(),
            },
            Event::AccessLost(audience) => Self::AccessLost {
                audience: audience.to_string(),
            },
            Event::DeviceAdded(device) => Self::DeviceAdded {
                device: (*device).into(),
            },
            Event::Copied { original, device } => Self::Copied {
                original: original.to_string(),
                device: device.to_string(),
            },
            Event::Progress {
                audience,
                position,
                head,
            } => Self::Progress {
                audience: audience.to_string(),
                position: position.0,
                head: head.0,
            },
            &Event::Loading {
                audience,
                bytes,
                total_bytes,
                rows,
                share,
            } => Self::Loading {
                audience: audience.to_string(),
                bytes,
                total_bytes,
                rows,
                share,
            },
            Event::Loaded { from, to } => Self::Loaded {
                from: from.0,
                to: to.0,
            },
            Event::Trouble(error) => Self::Trouble {
                failure: error.as_ref().into(),
            },
            Event::Synced { unix_ms } => Self::Synced { at: *unix_ms },
            Event::Resting => Self::Resting,
            Event::CommittedElsewhere => Self::CommittedElsewhere,
            Event::Connected => Connection::Connected.into(),
            Event::Disconnected(error) => Self::disconnected(error.as_ref().into()),
            _ => return None,
        })
    }

    /// Its JSON.
    pub fn to_json(&self) -> String {
        to_json(self)
    }

    pub(crate) fn disconnected(failure: Failure) -> Self {
        Self::Connection {
            state: Connection::Connecting,
            failure: Some(failure),
        }
    }
}

impl From<Connection> for Notice {
    fn from(state: Connection) -> Self {
        Self::Connection {
            state,
            failure: None,
        }
    }
}
