//! What commands return.

use std::collections::BTreeMap;

use circlestore::{ResultSet, Value, WriteId};
use serde::{Deserialize, Serialize};

use crate::{
    Failure, FeedPage, FilePart, FileStatus, Log,
    value::{read_integer, read_rows, write_bytes, write_integer, write_rows},
};

/// What a command returned. Its JSON does not name the variant, since the caller knows what it
/// asked.
#[derive(Debug, Clone, Serialize)]
#[serde(untagged)]
#[allow(missing_docs, reason = "each variant is the type that it names")]
pub enum Reply {
    Nothing,
    Flag(bool),
    /// Of an outbox item or a circle, or else a pass, a code or a sign-in's request.
    Id(String),
    Texts(Vec<String>),
    Rows(Rows),
    Identity(Identity),
    Devices(Vec<UserDevice>),
    Invitation(Invitation),
    SignIn(crate::SignIn),
    Undone(Undone),
    OutboxItem(OutboxItem),
    Status(Status),
    Log(Log),
    FeedPage(FeedPage),
    Files(Vec<FileStatus>),
    FilePart(FilePart),
    ArchiveStep(Box<crate::ArchiveStep>),
    Position(u64),
    /// In Unix milliseconds.
    Time(Option<u64>),
    /// Base64 in JSON.
    Bytes(#[serde(serialize_with = "write_bytes")] Vec<u8>),
}

/// A result whose JSON is `{"value": …}` or `{"failure": {"name": …, "message": …}}`.
#[derive(Debug, Clone, Serialize)]
#[serde(rename_all = "camelCase")]
pub enum Answer {
    /// It worked.
    Value(Reply),
    /// It did not.
    Failure(Failure),
}

/// What some SQL returned, and the write that it made.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Rows {
    /// The column names of the last statement that has any.
    pub columns: Vec<String>,
    /// The same names made distinct, for a row as a map. See [`ResultSet::distinct_names`].
    pub keys: Vec<String>,
    /// That statement's rows.
    #[serde(serialize_with = "write_rows", deserialize_with = "read_rows")]
    pub rows: Vec<Vec<Value>>,
    /// How many rows were inserted, updated or deleted.
    pub changes: u64,
    /// As [`ResultSet::last_insert_rowid`].
    #[serde(serialize_with = "write_integer", deserialize_with = "read_integer")]
    pub last_insert_rowid: Option<i64>,
    /// The id in the outbox, once something has been committed.
    pub write: Option<String>,
}

/// Who a device is.
#[derive(Debug, Clone, Serialize)]
pub struct Identity {
    /// The device's id.
    pub id: String,
    /// Its store's.
    pub store: String,
    /// Its user's.
    pub user: String,
}

/// As [`circlestore::UserDevice`].
#[derive(Debug, Clone, Serialize)]
#[serde(rename_all = "camelCase")]
#[allow(missing_docs)]
pub struct UserDevice {
    pub id: String,
    pub joined: u64,
    pub linked_by: Option<String>,
}

/// As [`circlestore::Invitation`].
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs)]
pub struct Invitation {
    pub code: String,
    pub id: String,
}

/// As [`circlestore::Undone`].
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Undone {
    pub writes: Vec<String>,
    pub left: Option<u64>,
}

/// As [`circlestore::OutboxItem`].
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs)]
pub struct OutboxItem {
    pub id: String,
    pub kind: String,
    pub state: &'static str,
    pub error: Option<String>,
    pub content: String,
}

/// As [`circlestore::Status`].
#[derive(Debug, Clone, Serialize)]
#[serde(rename_all = "camelCase")]
#[allow(missing_docs)]
pub struct Status {
    pub position: u64,
    pub pending: u64,
    pub over_budget: bool,
    pub revoked: bool,
    pub suspended: bool,
    pub audiences: BTreeMap<String, AudienceStatus>,
}

/// As [`circlestore::AudienceStatus`].
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs)]
pub struct AudienceStatus {
    pub state: &'static str,
    pub epoch: Option<u32>,
    pub digest: String,
    pub error: Option<String>,
}

impl Answer {
    /// Its JSON.
    pub fn to_json(&self) -> String {
        to_json(self)
    }
}

pub(crate) fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every map in this crate has text for keys")
}

impl From<Result<Reply, Failure>> for Answer {
    fn from(result: Result<Reply, Failure>) -> Self {
        result.map_or_else(Self::Failure, Self::Value)
    }
}

impl From<Result<(), Failure>> for Answer {
    fn from(result: Result<(), Failure>) -> Self {
        result.map(|()| Reply::Nothing).into()
    }
}

impl Rows {
    pub(crate) fn written(self, write: Option<WriteId>) -> Self {
        Self {
            write: write.map(|id| id.to_string()),
            ..self
        }
    }
}

impl From<ResultSet> for Rows {
    fn from(result: ResultSet) -> Self {
        let keys = result.distinct_names();
        let ResultSet {
            columns,
            rows,
            changes,
            last_insert_rowid,
        } = result;
        Self {
            columns,
            keys,
            rows,
            changes,
            last_insert_rowid,
            write: None,
        }
    }
}

impl From<WriteId> for Reply {
    fn from(id: WriteId) -> Self {
        Self::Id(id.to_string())
    }
}

impl From<circlestore::Undone> for Undone {
    fn from(undone: circlestore::Undone) -> Self {
        Self {
            writes: undone.writes.iter().map(ToString::to_string).collect(),
            left: undone.left.map(|it| it as u64),
        }
    }
}

impl From<circlestore::Undone> for Reply {
    fn from(undone: circlestore::Undone) -> Self {
        Self::Undone(undone.into())
    }
}

impl From<circlestore::Invitation> for Reply {
    fn from(invitation: circlestore::Invitation) -> Self {
        Self::Invitation(Invitation {
            code: invitation.code.to_string(),
            id: invitation.id.to_string(),
        })
    }
}

impl From<circlestore::UserDevice> for UserDevice {
    fn from(
        circlestore::UserDevice {
            id,
            joined,
            linked_by,
        }: circlestore::UserDevice,
    ) -> Self {
        Self {
            id: id.to_string(),
            joined: joined.0,
            linked_by: linked_by.map(|id| id.to_string()),
        }
    }
}

impl OutboxItem {
    pub(crate) fn new(id: WriteId, item: circlestore::OutboxItem) -> Self {
        let (id, state) = (id.to_string(), item.state.name());
        Self {
            id,
            kind: item.kind,
            state,
            error: item.error,
            content: item.content,
        }
    }
}

impl From<circlestore::Status> for Status {
    fn from(status: circlestore::Status) -> Self {
        let audiences = status
            .audiences
            .into_iter()
            .map(|(id, audience)| (id.to_string(), audience.into()));
        let (position, pending) = (status.position.0, status.pending as u64);
        Self {
            position,
            pending,
            over_budget: status.over_budget,
            revoked: status.revoked,
            suspended: status.suspended,
            audiences: audiences.collect(),
        }
    }
}

impl From<circlestore::AudienceStatus> for AudienceStatus {
    fn from(status: circlestore::AudienceStatus) -> Self {
        let (state, epoch) = (status.state.name(), status.epoch.map(|epoch| epoch.0));
        Self {
            state,
            epoch,
            digest: status.digest.to_string(),
            error: status.error,
        }
    }
}
