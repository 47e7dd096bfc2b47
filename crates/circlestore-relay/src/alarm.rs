//! Why a relay stops serving a store.

use circlestore_protocol::{Position, StoreFormat};

use crate::engine::EngineError;

/// Evidence that an engine does not hold the log that was written. The store stays stopped until
/// the relay restarts.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Alarm {
    /// A record or a wrap fails its hash, does not follow the one before, or breaks the rules.
    #[error("the log is damaged at position {0}; restore it from a backup")]
    Damaged(Position),
    /// The log no longer leads to a position that this relay has seen.
    #[error(
        "the log once reached position {seen}, and now ends at {head} or differs; restore its latest copy"
    )]
    RolledBack {
        /// How far it had been followed.
        seen: Position,
        /// Where the engine says that it ends.
        head: Position,
    },
    /// A newer relay has let the store be raised to a format that this one cannot judge.
    #[error("the store has format {0}, which is newer than this relay; upgrade the relay")]
    NewerFormat(StoreFormat),
    /// Its operator has deleted it. This ends only the log that was open then, and is never raised for the store.
    #[error("the store has been deleted")]
    Deleted,
    /// The engine itself found damage.
    #[error(transparent)]
    Engine(EngineError),
}

/// Why a store cannot answer now.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Unserved {
    /// It may answer later.
    #[error(transparent)]
    Engine(EngineError),
    /// It will not.
    #[error(transparent)]
    Stopped(#[from] Alarm),
    /// The relay is shutting down, holds as many stores as it may, or has fallen out of touch with
    /// the log.
    #[error("the relay is shutting down, full, or out of touch with the log")]
    Closed,
    /// Some of what was asked for has been trimmed.
    #[error("that range of the log has been trimmed")]
    Trimmed,
}

impl From<EngineError> for Unserved {
    fn from(error: EngineError) -> Self {
        match error {
            EngineError::Corrupt(_) => Self::Stopped(Alarm::Engine(error)),
            _ => Self::Engine(error),
        }
    }
}
