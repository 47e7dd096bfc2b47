//! What an audit asks for and finds, in plain data.

use circlestore::{Device, LogQuery, Position, Subject, Value};
use serde::{Deserialize, Serialize};

use crate::{Failure, value::read_values};

/// As [`LogQuery`].
#[derive(Debug, Clone, Deserialize)]
#[serde(default)]
pub struct LogRequest {
    /// `store`, or a circle's id or name.
    pub audience: String,
    /// Only this table's rows.
    pub table: Option<String>,
    /// Only the table's row with this key.
    #[serde(deserialize_with = "read_values")]
    pub key: Vec<Value>,
    /// The roster, and no rows.
    pub roster: bool,
    /// Reads forwards from this position.
    pub after: Option<u64>,
    /// Only so many entries: the next ones with `after`, and otherwise the latest.
    pub limit: u32,
}

/// As [`circlestore::Log`].
#[derive(Debug, Clone, Serialize)]
#[serde(rename_all = "camelCase")]
#[allow(missing_docs)]
pub struct Log {
    pub entries: Vec<LogEntry>,
    pub after: u64,
    pub left_out: u64,
    pub proven_whole: bool,
    pub lost_through: Option<u64>,
}

/// As [`circlestore::LogEntry`].
#[derive(Debug, Clone, Serialize)]
#[serde(rename_all = "camelCase")]
#[allow(missing_docs)]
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

/// One of [`circlestore::AuditAction::changes`].
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs)]
pub struct LoggedChange {
    pub change: String,
    pub table: Option<String>,
    pub content: String,
}

impl Default for LogRequest {
    fn default() -> Self {
        Self {
            audience: "store".into(),
            table: None,
            key: Vec::new(),
            roster: false,
            after: None,
            limit: 1000,
        }
    }
}

impl LogRequest {
    pub(crate) fn query(&self, device: &Device) -> Result<LogQuery, Failure> {
        let subject = match (self.table.clone(), self.roster) {
            (Some(_), true) => return Err(Failure::bad_argument("a roster has no table")),
            (None, _) if !self.key.is_empty() => {
                return Err(Failure::bad_argument("a key needs its table"));
            }
            (Some(table), false) => Subject::Rows {
                table,
                key: self.key.clone(),
            },
            (None, true) => Subject::Roster,
            (None, false) => Subject::Writes,
        };
        let audience = device.find_audience(&self.audience)?;
        Ok(LogQuery {
            audience,
            subject,
            after: Position(self.after.unwrap_or(0)),
            limit: self.limit as usize,
        })
    }
}

impl From<circlestore::Log> for Log {
    fn from(log: circlestore::Log) -> Self {
        let entries = log.entries.into_iter().map(Into::into).collect();
        Self {
            entries,
            after: log.after.0,
            left_out: log.left_out,
            proven_whole: log.is_proven_whole,
            lost_through: log.lost_through.map(|it| it.0),
        }
    }
}

impl From<circlestore::LogEntry> for LogEntry {
    fn from(entry: circlestore::LogEntry) -> Self {
        let changes = entry
            .audit_action
            .changes()
            .into_iter()
            .map(|(change, table, content)| LoggedChange {
                change: change.into(),
                table: table.map(Into::into),
                content,
            });
        Self {
            position: entry.position.0,
            saved_at: entry.saved_at,
            id: entry.id.to_string(),
            user: entry.user.to_string(),
            device: entry.device.to_string(),
            error: entry.error.map(Into::into),
            changes: changes.collect(),
            name: entry.user_name,
        }
    }
}
