//! Why a command failed, by name.

use std::{io, path::PathBuf, process::ExitCode};

use circlestore::Error;
use circlestore_relay::TransferError;
use serde_json::json;

use crate::advice::advice;

pub type Result<T, E = CommandFailure> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum CommandFailure {
    #[error(transparent)]
    Device(#[from] Error),
    #[error("in the statement at line {line}: {source}")]
    Statement { line: usize, source: Error },
    #[error("line {line}: {problem}; nothing was written")]
    Unbalanced { line: usize, problem: &'static str },
    #[error(transparent)]
    Relay(#[from] circlestore_relay::StartError),
    #[error(transparent)]
    Cluster(#[from] circlestore_cluster::JoinClusterError),
    #[error(transparent)]
    Logs(#[from] circlestore_relay::engine::OpenError),
    #[error(transparent)]
    Mirror(#[from] circlestore_relay::engine::mirror::MirrorError),
    #[error(transparent)]
    Copy(#[from] TransferError),
    #[error(transparent)]
    Engine(#[from] circlestore_relay::engine::EngineError),
    #[error("there is no store {0}; `circlestore stores list` shows those that there are")]
    UnknownStore(circlestore::StoreId),
    #[error(
        "the backup was never finished, so it may lack stores; those that it has were restored ({0})"
    )]
    UnfinishedBackup(usize),
    #[error(
        "the backup's file `contents` is damaged, so nothing shows whether it lacks a store; a restore has copied those that it has"
    )]
    UnlistedBackup,
    /// At least one store's failure, and the number of stores that had none.
    #[error("{} of {} failed:{}", .0.len(), crate::output::counted(.0.len() + .1, "store"), a_line_each(.0))]
    SomeStores(Vec<(circlestore::StoreId, CommandFailure)>, usize),
    #[error(
        "the store {0} is in PostgreSQL and not in etcd, so it was not copied; if etcd has lost data, run `circlestore restore --from-archive` first"
    )]
    OnlyInArchive(circlestore::StoreId),
    #[error(transparent)]
    Demo(#[from] crate::demo::Mishap),
    #[error(transparent)]
    Postgres(#[from] crate::feed::PostgresError),
    /// What the argument parser said.
    #[error("{0}")]
    Usage(String),
    #[error("cannot read {}: {source}; give UTF-8 text that this user may read", path.display())]
    Unreadable { path: PathBuf, source: io::Error },
    #[error("nothing was changed, since {} is no directory that can be applied:\n{}", .0.display(), .1)]
    BadDirectory(PathBuf, String),
    #[error("nothing was changed, since {0}; if that is meant, pass --force")]
    DoubtfulDirectory(String),
    /// With the number of changes that have not applied, and the name of the first one's cause.
    #[error("{} of the changes did not apply, and the rest did: {}; run the command again, which also prints the codes", .0, advice(.1))]
    DirectoryUnfinished(usize, String),
    #[error("the outbox has no finished item {0}; `circlestore outbox --all` lists what it has")]
    UnknownItem(circlestore::WriteId),
    /// A change that had to be saved before the command returned, with the name of its rejection.
    #[error("the change was rejected: {}", advice(.0))]
    Rejected(String),
    /// A write that was waited for, with the name of the reason.
    #[error("write {id} is {}: {}", state.name(), advice(name))]
    Unapplied {
        id: circlestore::WriteId,
        state: circlestore::ItemState,
        name: String,
    },
    #[error(
        "this device may not publish the store's checkpoints; an admin must run `circlestore keeper trust USER`"
    )]
    NotAKeeper,
    #[error(
        "the sign-in service faces the network, so its user must be no admin and in no circle; invite a user for it, and join with a folder of its own"
    )]
    ServiceHasRights,
    #[error("cannot use the OpenID Connect provider: {0}")]
    Provider(String),
    #[error("cannot {doing}: {source}")]
    System {
        doing: &'static str,
        source: io::Error,
    },
    /// It came after the command had printed its result, so stdout has no room for it.
    #[error(transparent)]
    AfterReply(Box<Self>),
    /// Whoever was reading stdout has had enough. The command stops, and has not failed.
    #[error("stdout is closed")]
    ClosedPipe,
}

fn a_line_each(failures: &[(circlestore::StoreId, CommandFailure)]) -> String {
    let line = |(store, failure): &(_, _)| format!("\n{store}: {failure}");
    failures.iter().map(line).collect()
}

impl CommandFailure {
    pub fn name(&self) -> &str {
        match self {
            Self::Device(error) | Self::Statement { source: error, .. } => error.name(),
            Self::Unbalanced { .. } => "InvalidSql",
            Self::Relay(error) => error.name(),
            Self::Cluster(error) => error.name(),
            Self::Logs(error) => error.name(),
            Self::Mirror(error) => error.name(),
            Self::SomeStores(failures, _) => failures[0].1.name(),
            Self::Copy(TransferError::Damaged(_) | TransferError::DamagedCopy(_)) => "LogDamaged",
            Self::Copy(TransferError::Deleted(_)) => "StoreDeleted",
            Self::Copy(TransferError::Diverged) => "LogsDiffer",
            Self::Copy(TransferError::Incomplete(_))
            | Self::UnfinishedBackup(_)
            | Self::UnlistedBackup => "CopyIncomplete",
            Self::Copy(TransferError::LostChunk(..)) => "ChunkLost",
            Self::Copy(_) | Self::OnlyInArchive(_) => "CopyFailed",
            Self::Engine(_) => "ClusterUnavailable",
            Self::UnknownStore(_) => "UnknownStore",
            Self::Demo(_) => "DemoFailed",
            Self::Postgres(error) => error.name(),
            Self::Usage(_) => "BadUsage",
            Self::Unreadable { .. } => "UnreadableFile",
            Self::BadDirectory(..) => "BadDirectory",
            Self::DoubtfulDirectory(_) => "DoubtfulDirectory",
            Self::DirectoryUnfinished(_, name) => name,
            Self::UnknownItem(_) => "UnknownItem",
            Self::AfterReply(failure) => failure.name(),
            Self::NotAKeeper | Self::ServiceHasRights => "NotPermitted",
            Self::Provider(_) => "SignInUnavailable",
            Self::Rejected(name) | Self::Unapplied { name, .. } => name,
            Self::System { .. } | Self::ClosedPipe => "SystemFailed",
        }
    }

    pub fn to_json(&self) -> serde_json::Value {
        let mut value = json!({ "error": self.name(), "message": self.to_string() });
        if let Self::Device(Error::Schema(errors)) = self {
            value["errors"] = json!(errors);
        }
        if let Self::Unapplied { id, state, .. } | Self::Device(Error::WaitTimeout { id, state }) =
            self
        {
            (value["write"], value["state"]) = (json!(id.to_string()), json!(state.name()));
        }
        value
    }

    pub fn exit_code(&self) -> ExitCode {
        ExitCode::from(if matches!(self, Self::Usage(_)) { 2 } else { 1 })
    }

    /// For `map_err`.
    pub fn system(doing: &'static str) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::System { doing, source }
    }
}
