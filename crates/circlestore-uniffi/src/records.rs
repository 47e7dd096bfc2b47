//! The plain data that calls return. Ids and states are text, as they are in the system tables.

use std::collections::HashMap;

use circlestore::Value;
use circlestore_bindings::{
    self as bindings, Connection, Failure, Identity, Invitation, Log, LogEntry, LoggedChange,
    Reply, Rows, Undone, UserDevice,
};

use crate::error::{CirclestoreError, Result};

/// A SQL value.
#[uniffi::remote(Enum)]
pub enum Value {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
}

/// What some SQL returned, and the write that it made.
#[uniffi::remote(Record)]
pub struct Rows {
    pub columns: Vec<String>,
    pub keys: Vec<String>,
    pub rows: Vec<Vec<Value>>,
    pub changes: u64,
    pub last_insert_rowid: Option<i64>,
    pub write: Option<String>,
}

/// The ids of a device, its store and its user.
#[uniffi::remote(Record)]
pub struct Identity {
    pub id: String,
    pub store: String,
    pub user: String,
}

/// One of the user's devices. It joined at the position `joined`, with a link from `linked_by`
/// unless it was her first.
#[uniffi::remote(Record)]
pub struct UserDevice {
    pub id: String,
    pub joined: u64,
    pub linked_by: Option<String>,
}

/// A one-time code. It works once the outbox item `id` is saved.
#[uniffi::remote(Record)]
pub struct Invitation {
    pub code: String,
    pub id: String,
}

/// The writes that undo a delete, and how many rows they leave gone or with a nulled reference. That is unknown once the
/// store has forgotten the delete.
#[uniffi::remote(Record)]
pub struct Undone {
    pub writes: Vec<String>,
    pub left: Option<u64>,
}

/// What an audit found: the entries after the position `after`, oldest first, but for so many
/// `left_out`.
#[uniffi::remote(Record)]
pub struct Log {
    pub entries: Vec<LogEntry>,
    pub after: u64,
    pub left_out: u64,
    pub proven_whole: bool,
    #[uniffi(default = None)]
    pub lost_through: Option<u64>,
}

/// One write or roster change. `saved_at` is in seconds since 1970, by the relay's clock, and
/// `error` is why it lost.
#[uniffi::remote(Record)]
pub struct LogEntry {
    pub position: u64,
    pub saved_at: u64,
    pub id: String,
    pub user: String,
    pub name: Option<String>,
    pub device: String,
    pub error: Option<String>,
    pub changes: Vec<LoggedChange>,
}

/// One thing that an entry asked for. `content` is a JSON object.
#[uniffi::remote(Record)]
pub struct LoggedChange {
    pub change: String,
    pub table: Option<String>,
    pub content: String,
}

/// Offline is by request. A device that has lost its relay is connecting.
#[uniffi::remote(Enum)]
pub enum Connection {
    Offline,
    Connecting,
    Connected,
}

/// A write or a membership change of this device.
#[derive(uniffi::Record)]
pub struct OutboxItem {
    pub id: String,
    pub kind: String,
    /// `pending`, `saved`, and then one of `applied`, `lost` and `rejected`.
    pub state: String,
    /// Why it lost or was rejected.
    pub error: Option<String>,
    /// What it says, as JSON.
    pub content: String,
}

/// Where a device stands.
#[derive(uniffi::Record)]
pub struct Status {
    /// How far it has applied the log.
    pub position: u64,
    /// How many outbox items have no outcome yet.
    pub pending: u64,
    /// Whether they wait because the user has spent a budget.
    pub over_budget: bool,
    pub revoked: bool,
    pub suspended: bool,
    /// By circle id, and `store`.
    pub audiences: HashMap<String, AudienceStatus>,
}

/// Where one audience stands. Readers at the same position have the same digest.
#[derive(uniffi::Record)]
pub struct AudienceStatus {
    /// `reloading` or `ready`.
    pub state: String,
    pub epoch: Option<u32>,
    pub digest: String,
    pub error: Option<String>,
}

/// An error that is reported, and not thrown.
#[derive(Clone, uniffi::Record)]
pub struct Problem {
    pub name: String,
    pub message: String,
}

/// What some command returns.
pub(crate) trait FromReply: Sized {
    fn from_reply(reply: Reply) -> Result<Self>;
}

macro_rules! replies {
    ($($type:ty: $variant:pat => $value:expr,)*) => {$(
        impl FromReply for $type {
            fn from_reply(reply: Reply) -> Result<Self> {
                let $variant = reply else { return Err(CirclestoreError::crashed()) };
                Ok($value)
            }
        }
    )*};
}

replies! {
    (): Reply::Nothing => (),
    u64: Reply::Position(position) => position,
    Option<u64>: Reply::Time(time) => time,
    Vec<u8>: Reply::Bytes(bytes) => bytes,
    bool: Reply::Flag(flag) => flag,
    String: Reply::Id(id) => id,
    Vec<String>: Reply::Texts(texts) => texts,
    Vec<UserDevice>: Reply::Devices(devices) => devices,
    Rows: Reply::Rows(rows) => rows,
    Identity: Reply::Identity(identity) => identity,
    Invitation: Reply::Invitation(invitation) => invitation,
    Undone: Reply::Undone(undone) => undone,
    bindings::ArchiveStep: Reply::ArchiveStep(step) => *step,
    bindings::FeedPage: Reply::FeedPage(page) => page,
    Vec<bindings::FileStatus>: Reply::Files(files) => files,
    Status: Reply::Status(status) => status.into(),
}

impl FromReply for Option<OutboxItem> {
    fn from_reply(reply: Reply) -> Result<Self> {
        match reply {
            Reply::OutboxItem(item) => Ok(Some(item.into())),
            other => <()>::from_reply(other).map(|()| None),
        }
    }
}

impl From<bindings::OutboxItem> for OutboxItem {
    fn from(item: bindings::OutboxItem) -> Self {
        Self {
            id: item.id,
            kind: item.kind,
            state: item.state.into(),
            error: item.error,
            content: item.content,
        }
    }
}

impl From<bindings::Status> for Status {
    fn from(
        bindings::Status {
            position,
            pending,
            over_budget,
            revoked,
            suspended,
            audiences,
        }: bindings::Status,
    ) -> Self {
        let audiences = audiences
            .into_iter()
            .map(|(id, audience)| (id, audience.into()))
            .collect();
        Self {
            position,
            pending,
            over_budget,
            revoked,
            suspended,
            audiences,
        }
    }
}

impl From<bindings::AudienceStatus> for AudienceStatus {
    fn from(status: bindings::AudienceStatus) -> Self {
        Self {
            state: status.state.into(),
            epoch: status.epoch,
            digest: status.digest,
            error: status.error,
        }
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        Self {
            name: failure.name.into(),
            message: failure.message,
        }
    }
}
