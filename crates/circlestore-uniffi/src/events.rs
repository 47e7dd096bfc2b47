//! What a device says unasked, and its way to each listener.

use std::{collections::HashMap, sync::Arc};

use circlestore_bindings::{Connection, LogLevel, Notice, UserDevice};
use tokio::sync::{Mutex, broadcast, watch};

use crate::{gate::gated, records::Problem, watch::WatchTargets};

/// How far a listener may fall behind before it misses events.
const BACKLOG: usize = 4096;

/// Something that syncing did. Events follow the commit that they describe.
#[derive(Clone, uniffi::Enum)]
pub enum Event {
    /// An item of this device's outbox was committed, as `pending`, or has moved on.
    Outbox {
        id: String,
        state: String,
        error: Option<String>,
    },
    /// A write by any device was decided. Each audience's verdict is null if it applied, or why it
    /// lost.
    Decided {
        author: String,
        id: String,
        position: u64,
        verdicts: HashMap<String, Option<String>>,
    },
    /// The write `id` lost, or set rows aside: `rows` more are in `circlestore_conflicts`.
    Conflicts {
        audience: String,
        position: u64,
        id: String,
        rows: u64,
    },
    /// A circle began to load, or appeared.
    Circle { id: String, state: String },
    /// This device was removed, and the audience's rows have left it. Nobody deleted them.
    AccessLost { audience: String },
    /// Another device now acts for this user. Show it to her: if she does not know it, she should
    /// revoke it.
    DeviceAdded { device: UserDevice },
    /// This device turned out to be a copy, as after a restore from a backup, and now has the id
    /// `device`. If no other copy is still in use, revoke `original`.
    Copied { original: String, device: String },
    /// How far an audience has replayed the log.
    Progress {
        audience: String,
        position: u64,
        head: u64,
    },
    /// How much of an audience's checkpoints has been loaded. `share` goes from 0 to 1.
    Loading {
        audience: String,
        bytes: u64,
        total_bytes: u64,
        rows: u64,
        share: f64,
    },
    /// Checkpoints took the device past the writes in between, for which no `Decided` comes.
    Loaded { start: u64, end: u64 },
    /// Something is wrong that syncing works around.
    Trouble { problem: Problem },
    /// The connection changed, and why if it was lost.
    ConnectionChanged {
        state: Connection,
        problem: Option<Problem>,
    },
    /// A line of the diagnostic log, if the options asked for that. It never holds a row or a key.
    Logged { level: LogLevel, line: String },
    /// This listener fell behind, and so many events were dropped. The system tables still tell the
    /// outcome.
    Missed { count: u64 },
}

/// A queue of events. Make one by hand to hear a join's progress: it goes in the options.
#[derive(uniffi::Object)]
pub struct Events {
    /// `None` marks the end.
    sender: broadcast::Sender<Option<Event>>,
    receiver: Mutex<Option<broadcast::Receiver<Option<Event>>>>,
}

#[uniffi::export]
impl Events {
    /// One that no device feeds yet.
    #[uniffi::constructor]
    pub fn new() -> Self {
        Self::of(broadcast::Sender::new(BACKLOG))
    }

    /// The next event, or nothing once the device is closed.
    pub async fn next(&self) -> Option<Event> {
        let mut receiver = gated(self.receiver.lock()).await;
        match gated(receiver.as_mut()?.recv()).await {
            Ok(Some(event)) => Some(event),
            Err(broadcast::error::RecvError::Lagged(count)) => Some(Event::Missed { count }),
            Ok(None) | Err(broadcast::error::RecvError::Closed) => receiver.take().and(None),
        }
    }
}

impl Events {
    fn of(sender: broadcast::Sender<Option<Event>>) -> Self {
        Self {
            receiver: Mutex::new(Some(sender.subscribe())),
            sender,
        }
    }
}

/// Passes each notice to whoever it is for.
pub(crate) struct NoticeListeners {
    events: broadcast::Sender<Option<Event>>,
    connection: watch::Sender<Connection>,
    /// The id that the device has taken since it was opened, if it has.
    new_id: watch::Sender<Option<String>>,
    /// It changes when an outbox item may have moved on with no event.
    commits_elsewhere: watch::Sender<()>,
    pub watches: Arc<WatchTargets>,
}

impl NoticeListeners {
    pub fn new(first: Option<&Events>) -> Self {
        Self {
            events: first.map_or_else(
                || broadcast::Sender::new(BACKLOG),
                |first| first.sender.clone(),
            ),
            connection: watch::Sender::new(Connection::Offline),
            new_id: watch::Sender::new(None),
            commits_elsewhere: watch::Sender::new(()),
            watches: Arc::default(),
        }
    }

    pub fn subscribe(&self) -> Events {
        Events::of(self.events.clone())
    }

    pub fn commits_elsewhere(&self) -> watch::Receiver<()> {
        self.commits_elsewhere.subscribe()
    }

    pub fn connection(&self) -> Connection {
        *self.connection.borrow()
    }

    pub fn new_id(&self) -> Option<String> {
        self.new_id.borrow().clone()
    }

    pub fn end_all(&self) {
        let _ = self.events.send(None);
        self.watches.end_all();
    }

    pub fn hear(&self, notice: Notice) {
        let event = match notice {
            Notice::Rows { watch, rows } => return self.watches.deliver(&watch, Ok(rows)),
            Notice::WatchFailed { watch, failure } => {
                return self.watches.deliver(&watch, Err(failure.into()));
            }
            // These SDKs ask `synced_at`.
            Notice::Synced { .. } | Notice::Resting => return,
            Notice::CommittedElsewhere => return self.commits_elsewhere.send_replace(()),
            Notice::Connection { state, failure } => {
                self.connection.send_replace(state);
                Event::ConnectionChanged {
                    state,
                    problem: failure.map(Into::into),
                }
            }
            Notice::Outbox { id, state, error } => Event::Outbox {
                id,
                state: state.into(),
                error: error.map(Into::into),
            },
            Notice::Decided {
                author,
                id,
                position,
                verdicts,
            } => {
                let verdicts = verdicts
                    .into_iter()
                    .map(|(audience, loss)| (audience, loss.map(Into::into)));
                Event::Decided {
                    author,
                    id,
                    position,
                    verdicts: verdicts.collect(),
                }
            }
            Notice::Conflicts {
                audience,
                position,
                id,
                rows,
            } => Event::Conflicts {
                audience,
                position,
                id,
                rows: rows as u64,
            },
            Notice::Circle { id, state } => Event::Circle {
                id,
                state: state.into(),
            },
            Notice::AccessLost { audience } => Event::AccessLost { audience },
            Notice::DeviceAdded { device } => Event::DeviceAdded { device },
            Notice::Copied { original, device } => {
                self.new_id.send_replace(Some(device.clone()));
                Event::Copied { original, device }
            }
            Notice::Progress {
                audience,
                position,
                head,
            } => Event::Progress {
                audience,
                position,
                head,
            },
            Notice::Loading {
                audience,
                bytes,
                total_bytes,
                rows,
                share,
            } => Event::Loading {
                audience,
                bytes,
                total_bytes,
                rows,
                share,
            },
            Notice::Loaded { from, to } => Event::Loaded {
                start: from,
                end: to,
            },
            Notice::Logged { level, line } => Event::Logged { level, line },
            Notice::Trouble { failure } => Event::Trouble {
                problem: failure.into(),
            },
        };
        let _ = self.events.send(Some(event));
    }
}
