//! What can go wrong between a relay and the other parts of its cluster.

use std::error::Error;

use circlestore_protocol::Position;
use circlestore_relay::engine::EngineError;
use deadpool_postgres::{HookError, PoolError};

use crate::UnknownFormat;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error("etcd: {0}")]
    Etcd(Box<etcd_client::Error>),
    #[error("PostgreSQL: {}", describe(.0))]
    Postgres(#[from] tokio_postgres::Error),
    #[error("PostgreSQL: {0}")]
    Pool(PoolError),
    #[error("no node answered in time")]
    Silent,
    #[error("etcd's watch ended or fell silent")]
    WatchEnded,
    #[error("no PostgreSQL node that answers is the primary")]
    NotPrimary,
    #[error(
        "the tail starts after position {0}, and no PostgreSQL node that answers has got that far"
    )]
    Behind(Position),
    #[error("no PostgreSQL node that answers has the latest changes")]
    Stale,
    #[error("a node holds a value that fails its hash")]
    DamagedCopy,
    #[error("every node holds a value that fails its hash")]
    Damaged,
    #[error(
        "the archive ends at position {archived}, and the log in etcd, which ends at {head}, does not lead there"
    )]
    RolledBack { archived: Position, head: Position },
    #[error(
        "a file is in object storage, and was not found there; give the --files that the cluster's relays have"
    )]
    NoObject,
    #[error(
        "the place for files lacks the cluster's `identity`; mount it or correct --files, or if the files are lost for good, put an empty object of that name there"
    )]
    WrongFiles,
    #[error(
        "the cluster may have lost saved writes; stop all relays, run `circlestore restore --from-archive` to its end, and start them"
    )]
    MayHaveLostWrites,
    #[error(
        "PostgreSQL has lost changes that it had confirmed; stop all relays, run `circlestore restore --from-archive`, and start them"
    )]
    LostChanges,
    #[error("a restore or a move of the store has not ended")]
    BeingCopied,
    #[error("the cluster has yet to be converted to this version's format")]
    NotConverted,
    #[error("the store may no longer be deleted")]
    NotDeleted,
    #[error("the tail has reached its bound")]
    Full,
    /// A transaction that several requests were part of has failed.
    #[error(transparent)]
    Shared(std::sync::Arc<Fault>),
    #[error(transparent)]
    Format(#[from] UnknownFormat),
}

/// The server's detail can quote a row, so only its message is shown.
pub(crate) fn describe(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), error.source()) {
        (Some(refusal), _) => refusal.message().into(),
        (None, Some(cause)) => format!("{error}: {cause}"),
        (None, None) => error.to_string(),
    }
}

impl From<PoolError> for Fault {
    fn from(error: PoolError) -> Self {
        match error {
            PoolError::Backend(error) | PoolError::PostCreateHook(HookError::Backend(error)) => {
                Self::Postgres(error)
            }
            other => Self::Pool(other),
        }
    }
}

impl From<etcd_client::Error> for Fault {
    fn from(error: etcd_client::Error) -> Self {
        Self::Etcd(error.into())
    }
}

impl From<Fault> for EngineError {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Damaged
            | Fault::RolledBack { .. }
            | Fault::MayHaveLostWrites
            | Fault::LostChanges => Self::corrupt(fault),
            Fault::Full => Self::Full,
            _ => Self::unavailable(fault),
        }
    }
}
