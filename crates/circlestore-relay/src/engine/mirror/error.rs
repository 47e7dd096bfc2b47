//! Why a mirror cannot be used.

use std::{path::PathBuf, sync::Arc};

use crate::engine::{Cause, OpenError};

/// Why a relay does not start with a mirror, or stops. The first field is the mirror's place.
#[derive(Debug, Clone, thiserror::Error)]
pub enum MirrorError {
    /// The place, or a setting that goes with it, makes no sense.
    #[error("{0} cannot be a mirror: {1}")]
    BadPlace(String, String),
    /// Neither it nor the folder has a store, and no operator has said that both are new.
    #[error(
        "neither the --data folder nor {0} holds a store; if the relay's disk was lost, mount its mirror or correct --mirror, \
         and if the mirror is to be new, run `circlestore create-mirror {0}`"
    )]
    NotCreated(String),
    /// It cannot be reached, refuses the relay's keys, or is full.
    #[error("cannot use the mirror at {0}: {1}")]
    Unavailable(String, #[source] Cause),
    /// It overwrites an object that it was told to create only if absent.
    #[error(
        "the storage at {0} ignores conditional writes (If-None-Match), so two relays could overwrite each other there; choose other storage"
    )]
    Unconditional(String),
    /// The storage will delete its objects, by this rule.
    #[error(
        "a lifecycle rule will delete the objects at {0} ({1}), and the stores could not heal without them; remove the rule, or keep it to other prefixes"
    )]
    Expiring(String, String),
    /// The folder has stores, and has never had this mirror.
    #[error(
        "{1} holds stores, and the mirror at {0} is not theirs; to serve the mirror's stores give an empty --data folder, \
         and to mirror the folder's give an empty place"
    )]
    NotItsFolder(String, PathBuf),
    /// The folder has another mirror, or one that reached further.
    #[error(
        "{place} is not the mirror of {folder}: {problem}; check --mirror. If the folder's mirror is lost, \
         give an empty place and --leave-mirror {id}"
    )]
    NotItsMirror {
        /// What was given as the mirror.
        place: String,
        /// The relay's folder.
        folder: PathBuf,
        /// The id of the folder's mirror.
        id: String,
        /// How they differ.
        problem: &'static str,
    },
    /// It has lost a batch that the running relay stored.
    #[error(
        "the mirror at {0} has lost batch {1}, so it was rolled back; keep this relay's folder, and give it a new mirror"
    )]
    RolledBack(String, u64),
    /// Its relay has gone on without it.
    #[error(
        "the mirror at {0} was left with --leave-mirror, so it lacks what came later; give the relay's new mirror"
    )]
    Left(String),
    /// A folder was told to leave the mirror with this id, and has nothing from it.
    #[error(
        "{1} has no record of the mirror {0}, so keep that mirror; if the folder is new, first start the relay with the old \
         --mirror alone, and otherwise correct or remove --leave-mirror"
    )]
    NeverHad(String, PathBuf),
    /// It was to take the place of a folder's mirror, and holds one already.
    #[error("{0} holds a mirror already; with --leave-mirror, give an empty place")]
    NotEmpty(String),
    /// It is a cluster's, and was given to a single relay or another cluster. Or it is the other way round.
    #[error(
        "{0} holds the mirror of another relay or cluster, or of this cluster before it was restored; give an empty place"
    )]
    Foreign(String),
    /// It has more of a store than its cluster does.
    #[error(
        "the mirror at {0} has records of the store {1} that the cluster has lost; restore from it, or give an empty place"
    )]
    Ahead(String, circlestore_protocol::StoreId),
    /// One of its objects is missing, or fails its hash.
    #[error(
        "the mirror at {0} is damaged: {1}; go on from the relay's folder or a backup, with a new mirror"
    )]
    Damaged(String, String),
    /// It was written by a version that this one cannot read.
    #[error("the mirror at {0} has format {1}, which this version cannot read; upgrade the relay")]
    UnknownFormat(String, i64),
    /// Another relay has claimed it.
    #[error("another relay has taken the mirror at {0}; run only one relay for each mirror")]
    Taken(String),
    /// The relay's own folder cannot be used.
    #[error(transparent)]
    Folder(Arc<OpenError>),
}

impl MirrorError {
    /// The error's public name.
    pub fn name(&self) -> &'static str {
        match self {
            Self::BadPlace(..) | Self::NotCreated(_) => "BadMirror",
            Self::Unavailable(..) => "MirrorUnavailable",
            Self::Unconditional(_) | Self::Expiring(..) => "MirrorUnsafe",
            Self::NotItsFolder(..)
            | Self::NotItsMirror { .. }
            | Self::RolledBack(..)
            | Self::Left(_)
            | Self::NeverHad(..)
            | Self::Foreign(_)
            | Self::Ahead(..)
            | Self::NotEmpty(_) => "MirrorMismatch",
            Self::Damaged(..) => "MirrorDamaged",
            Self::UnknownFormat(..) => "UnknownFormat",
            Self::Taken(_) => "MirrorTaken",
            Self::Folder(error) => error.name(),
        }
    }
}

impl From<OpenError> for MirrorError {
    fn from(error: OpenError) -> Self {
        Self::Folder(error.into())
    }
}
