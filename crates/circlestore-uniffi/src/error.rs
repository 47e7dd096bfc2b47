//! One error variant for each name, so that each language catches them by type.

use circlestore_bindings::Failure;

pub(crate) type Result<T> = std::result::Result<T, CirclestoreError>;

macro_rules! errors {
    ($($name:ident)*) => {
        /// Every failure of the SDK, under the same name as in Rust. The message says what to do
        /// next.
        #[derive(Debug, Clone, thiserror::Error, uniffi::Error)]
        #[uniffi(flat_error)]
        #[allow(missing_docs, reason = "docs/reference/errors.md describes each name")]
        pub enum CirclestoreError {
            $(#[error("{0}")] $name(String),)*
            /// A name that this list lacks. The message starts with it.
            #[error("{0}: {1}")]
            Unlisted(String, String),
        }

        impl CirclestoreError {
            pub(crate) fn named(name: &str, message: String) -> Self {
                match name {
                    $(stringify!($name) => Self::$name(message),)*
                    _ => Self::Unlisted(name.into(), message),
                }
            }

            /// The name of its variant.
            pub fn name(&self) -> &'static str {
                match self {
                    $(Self::$name(_) => stringify!($name),)*
                    Self::Unlisted(..) => "Unlisted",
                }
            }
        }
    };
}

errors! {
    // A broken schema rule.
    KeySpansAudiences StoreReferencesCircle ReferenceAcrossCircles HiddenVeto NonDeterministicRule
    MissingPrimaryKey UnsupportedSchema
    // Why a write lost. One that cannot hold here fails at once with the same name.
    DuplicateKey UniqueTaken ParentMissing RowStillReferenced CheckFailed DependsOnLostWrite AnotherPartLost
    Malformed ChangedSinceRead AlreadyResolved DeviceCopied NotPermitted ParentDeleted RowDeleted
    TableDropped ColumnDropped MissedCopy SchemaChanged TooCostly CannotReplace
    // Why this device refused a statement or a commit.
    NotAMember CircleReloading StoreReloading ReferenceOutsideAudience KeyIsImmutable WriteTooLarge
    UnknownCursor NoSuchHandover CannotAccept
    BadArchive UnknownArchive
    NoSuchConflict NothingToUndo CannotRestore CannotRetry CannotMove InvalidSql InvalidText SqlNotAllowed RolledBack
    // Why an outbox item never entered the log.
    AccessLost UnknownUser Superseded LastAdmin InviteEnded TooManyDevices WouldDestroy
    KeysChanged Unconfirmed NeedsConsent CircleClosed NotASource
    // Why a saved write has no verdict on this device.
    NoVerdict
    // Why a write to several audiences is unknown after a restore.
    WriteIncomplete
    // Why a pending item waits.
    OverBudget
    // Why a file could not be stored or read.
    BadFileReference FileTooLarge FileNotUploaded FileGone FileNotShared UnreadableFile
    // Why a sign-in failed.
    BadToken ForeignToken TokenExpired TokenReplayed WrongNonce ApprovalNeeded SignInUnavailable
    // Why syncing failed.
    RelayUnreachable RelayTampered RelayRolledBack BadKey BadCheckpoint Diverged SyncTimeout UnknownStore
    MayNotCreate UnsupportedVersion UpdateNeeded StagingCopyDamaged WaitTimeout SchemaUnconfirmed Suspended
    RelayRestored StoreSuspended StoreFull
    // Trouble with the device itself, or with an argument.
    UnsupportedSqlite KeyChangeUnfinished CommitInDoubt StorageCleared
    NoDevice DeviceExists NotJoined NewerFormat OlderFormat WrongKey DatabaseDamaged DiskFull StorageFailed
    Busy Closed Crashed BadArgument BadCertificate BadCode BadName BadRelayUrl InsecureRelay AmbiguousName
    UnknownCircle UnknownItem UnknownTable BadLocalSchema WrongKindOfCode
    NothingToConfirm WrongSafetyNumber UnknownProposal
}

impl CirclestoreError {
    pub(crate) fn closed() -> Self {
        Failure::closed().into()
    }

    pub(crate) fn crashed() -> Self {
        Failure::crashed().into()
    }
}

impl From<Failure> for CirclestoreError {
    fn from(failure: Failure) -> Self {
        Self::named(failure.name, failure.message)
    }
}
