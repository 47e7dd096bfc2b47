//! Everything that can go wrong on a device, by name.

use std::path::PathBuf;

use circlestore_protocol::{
    Audience, BadCode, CircleId, CodeKind, Denial, DeviceId, Epoch, Position, Rejection, UserId,
    WriteId,
    codec::Undecodable,
    file::{self, BadFileReference},
    limits,
};
use circlestore_rows::schema::SchemaErrors;

use crate::{ItemState, sign_in_error::SignInError};

/// A result with this crate's [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure. [`Error::name`] is the same word in every language, and the message says what to do
/// next.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum Error {
    #[error(transparent)]
    Schema(#[from] SchemaErrors),
    #[error(transparent)]
    Rows(#[from] circlestore_rows::Error),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    SignIn(#[from] SignInError),
    #[error(
        "this device is not in the audience {0}; ask a manager or an admin to add you, then sync"
    )]
    NotAMember(Audience),
    #[error("you may only read the circle {0}; ask one of its managers to add you as a member")]
    ReadOnly(CircleId),
    #[error(
        "only admins, and users whom they name, create circles in this store; ask an admin to run `creators add USER` \
         (in an app, `set_circle_creator`), or `creators everyone`"
    )]
    NotACreator,
    #[error("the circle {0} is still loading; sync, and write again once its state is 'ready'")]
    CircleReloading(CircleId),
    #[error("the write is {0} bytes and the limit is {limit}; split it into several", limit = limits::WRITE_BYTES)]
    WriteTooLarge(usize),
    #[error("the write touches {0} audiences and the limit is {limit}; split it into several", limit = limits::PARTS)]
    TooManyAudiences(usize),
    #[error("a name must have 1 to {} bytes", limits::NAME_BYTES)]
    BadName,
    #[error("the external id {0:?} belongs to {1}, who has joined or has an unused invite")]
    ExternalIdTaken(String, String),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(
        "no user is called {0:?}; they must be invited first, and this device must have synced since"
    )]
    UnknownUser(String),
    #[error("this device knows no circle {0:?}; sync, or look in circlestore_circles")]
    UnknownCircle(String),
    #[error(
        "nothing is waiting for your confirmation of the user {0}; sync, and look in circlestore_waiting"
    )]
    NothingToConfirm(UserId),
    #[error(
        "that is not the safety number of the user's present keys; sync and compare again. If it still differs, someone \
         else has used a replacement code or a paper key in her name, so confirm nothing and tell another admin"
    )]
    WrongSafetyNumber,
    #[error(
        "an admin could have used this user's replacement code, or a thief her paper key; ask her to read out her safety number and pass it, or else say that she is unverified"
    )]
    NoSafetyNumber,
    #[error("no open proposal has the id {0}; sync, and look in circlestore_proposals")]
    UnknownProposal(Position),
    #[error("{name:?} could be any of {}; use one of those ids", ids.join(", "))]
    AmbiguousName { name: String, ids: Vec<String> },
    #[error(
        "this device lacks the keys of {epochs} epochs of {audience}, and a reset takes all that they sealed from every \
         reader. Any member who has them sends them on syncing. Only if every member has synced, or is gone for good, \
         repeat it with --destroy (in an SDK, the option `destroy`)"
    )]
    ResetWouldDestroy { audience: Audience, epochs: usize },
    #[error(
        "this device has read writes to {0} that a restart would give up. Let more devices sync and run \
         `circlestore restart --status`, or restore a newer backup. To go on without those writes, repeat it with \
         --destroy (in an SDK, the option `destroy`)"
    )]
    RestartWouldDestroy(Audience),
    #[error(
        "she is the last member of these circles, which nobody can read once the code is used: {}. A device or a paper \
         key of hers can still reach them, and add someone. If she has neither, repeat it with --destroy (in an SDK, the \
         option `destroy`)", listed(.0)
    )]
    ReplacementWouldDestroy(Vec<CircleId>),
    #[error(
        "you have become the last member of a circle, which nobody could read once this code is used. Nothing has \
         changed. A device or a paper key of yours can still reach it, and add someone. If you have neither, ask an \
         admin for a code made with --destroy (in an SDK, the option `destroy`)"
    )]
    JoinWouldDestroy,
    #[error(
        "these devices and paper keys descend from what you revoke, and are the last that can read some circle: {}. Ask \
         their user which are hers. Spare those with --keep ID, and name the others with --device ID (in an SDK, `keep` \
         and `devices`)", listed(.0)
    )]
    DescendantsWouldDestroy(Vec<DeviceId>),
    #[error(
        "{0} is the id that this device is taking, because it is a copy, so revoking it would erase this device. To \
         revoke the original, sync until this device has its new id. To end both, name both ids"
    )]
    RevokesOwnNewId(DeviceId),
    #[error(transparent)]
    BadCode(#[from] BadCode),
    #[error("{}", match .found {
        CodeKind::Link => "this code is a link: it would add this device to a user who has other devices, \
                           and they would read all that it reads. If you made it yourself on your own device, say that \
                           you expect a link; otherwise ask for an invite",
        CodeKind::Invite => "this code is an invite: it would make a new user. For another device of \
                             yours, make a link on one that you have",
        CodeKind::PaperKey => "this code is a paper key: it would add this device to the user who printed it, and her \
                               other devices would read all that it reads. If you printed it yourself, say that you \
                               expect a paper key; otherwise ask for an invite",
        CodeKind::Replacement => "this code is a replacement code: it would take the place of a user who has had other \
                                  devices. If you have lost yours, say that you expect a replacement. If you are new, \
                                  someone has used your invite, so tell the managers of your circles",
    })]
    WrongKindOfCode { found: CodeKind },
    #[error(
        "this code says that it is of the kind '{claimed}', and the store's roster says otherwise; whoever made it has \
         altered it, so do not trust them, and tell an admin"
    )]
    MislabelledCode { claimed: CodeKind },
    #[error(
        "the outbox has no item {0}; it was never this device's, or has been dismissed or pruned"
    )]
    UnknownItem(WriteId),
    #[error(
        "this device has no hand-over {0}; sync, and look in circlestore_handovers, which lists those that are still open"
    )]
    NoSuchHandover(WriteId),
    #[error(
        "this hand-over cannot be accepted: {0}. Its content is in circlestore_handovers until it is dismissed"
    )]
    CannotAccept(String),
    #[error("the time ran out while {id} was {}; it stays in the outbox, so sync and do not repeat it", state.name())]
    WaitTimeout { id: WriteId, state: ItemState },
    #[error(
        "{0} was given up, because another copy of this device may have sent it; see whether it has taken effect before you repeat it"
    )]
    DeviceCopied(WriteId),

    #[error("{} holds no device; create a store there, or join one with a code", .0.display())]
    NoDevice(PathBuf),
    #[error("this folder already holds a device; sync to go on with it, or use an empty folder")]
    DeviceExists,
    #[error(
        "an earlier join has enrolled this folder for another user than this code's; finish it by joining with \
         its code again, and use this code in an empty folder"
    )]
    JoinedAsAnother,
    #[error("another device has taken the place of this unfinished one; open the folder again")]
    DeviceReplaced,
    #[error(
        "both {} and {} hold a device, as when a backup is copied into a folder that was not emptied; neither has \
         been changed, so move the one that you do not want out of the folder, with its -wal file", .0[0], .0[1]
    )]
    TwoDatabases([String; 2]),
    #[error("this device has not finished joining its store; sync, or join again")]
    NotJoined,
    #[error("this folder was written by a newer version (format {0}); update the app")]
    NewerFormat(u32),
    #[error(
        "this folder was written by an older version (format {0}); export it with that version"
    )]
    OlderFormat(u32),
    #[error(
        "the device's database is damaged ({0}); restore the folder from a backup, or link a new device"
    )]
    Damaged(#[from] Undecodable),
    #[error(
        "the staging copy in which a load was running is damaged; nothing is lost, and the load starts again in a new \
         copy, with what it has downloaded. If this happens again, check the disk"
    )]
    StagingCopyDamaged,
    #[error(transparent)]
    WrongKey(#[from] KeyProblem),
    #[error(
        "the new key is in force, but the disk then failed ({0}), and a power cut could bring the old one back; keep \
         both until a change of key has succeeded, which may be from the new key to itself"
    )]
    KeyChangeUnfinished(std::io::Error),
    #[error(
        "a commit has failed, and so has taking it back, so it may yet take effect after a crash; once the disk works \
         again, make another commit, and then look whether this one is there"
    )]
    CommitInDoubt(#[source] Box<Error>),
    #[error(
        "a process was killed during a commit, which may yet take effect, and another has the write lock; try again \
         once that one has gone on or has ended"
    )]
    KilledCommit,
    #[error("{} is open elsewhere; stop everything that uses it, and try again", .0.display())]
    FolderInUse(PathBuf),
    #[error("{} was erased, salvaged or given a new key while this device was dormant; open it again", .0.display())]
    ChangedWhileDormant(PathBuf),
    #[error(
        "another commit has changed what this transaction read; roll it back, and run it again"
    )]
    ReadIsStale,
    #[error("other membership changes are queued on this device; sync, and try again")]
    ChangesQueued,
    #[error("cannot use {}: {source}", path.display())]
    Io {
        path: PathBuf,
        source: std::io::Error,
    },

    #[error("{0:?} is not a relay's address; use wss://HOST[:PORT], or ws:// on this machine")]
    BadRelayUrl(String),
    #[error(
        "{0} is not on this machine and is not encrypted; use wss://, or allow plain connections explicitly"
    )]
    InsecureRelay(String),
    #[error("cannot use the extra root certificates: {0}; give a PEM file")]
    BadCertificate(String),
    #[error("no relay answers ({0}); writes stay pending on this device until one does")]
    RelayUnreachable(String),
    #[error("the time ran out before the device was current; sync again to go on from here")]
    SyncTimeout,
    #[error(
        "this user has spent a budget; what is pending goes out by itself when that is renewed"
    )]
    OverBudget,
    /// A write stays pending, because the store's roster does not confirm the migrations that this device
    /// has applied.
    #[error(
        "writes wait until another user's device confirms the latest migration, or an admin revokes the device that has named a false one"
    )]
    SchemaUnconfirmed,
    /// An admin has suspended this device.
    #[error(
        "an admin has suspended this device, so it shows no rows and cannot sync; keep it, since it may have the last copy of a circle, and ask an admin to reinstate it (`circlestore reinstate`)"
    )]
    Suspended,
    /// A write stays pending, because the relay's log may have lost a removal or a migration.
    #[error(
        "the relay has lost the end of its log, or may have; writes stay pending until their audience has resumed, \
         and `circlestore restart --status` says what that is waiting for"
    )]
    RelayRestored,
    #[error(
        "the relay's operator has suspended this store; writes stay pending until it is reinstated"
    )]
    StoreSuspended,
    #[error(
        "this store has used up its quota on the relay; writes stay pending until the operator raises it, or old history is trimmed"
    )]
    StoreFull,
    #[error("the relay does not know this store or this device; check the relay's address")]
    UnknownStore,
    #[error("the relay's operator does not allow this store to be created; ask them for a token")]
    MayNotCreate,
    #[error(
        "the relay speaks version {0} of the protocol, which is too old; its operator must upgrade it"
    )]
    UnsupportedVersion(u32),
    #[error(
        "the store or its relay has been upgraded beyond this app; update the app. Until then it can be used offline, \
         and its writes stay pending"
    )]
    UpdateNeeded,
    #[error(
        "this app was written for schema {app}, and the store needs one for schema {needed} or later; update the app. \
         Writes that it has committed are converted and sent"
    )]
    AppOutdated { app: u32, needed: u32 },
    #[error("the relay broke the rules: {0}; nothing of it was applied, so tell the store's admin")]
    RelayTampered(#[from] Tampering),
    #[error(
        "the relay has lost history that this device has seen, as after a restore from a backup; if there is no newer \
         one, an admin must resume the store (`circlestore restart`), and this device then carries on by itself, \
         unless the log has lost its joining"
    )]
    RelayRolledBack,
    #[error(
        "this device has no good key for epoch {} of {audience}; it has asked for one, and any member who has it \
         answers on syncing, so have the other members sync", epoch.0
    )]
    BadKey { audience: Audience, epoch: Epoch },
    #[error(
        "a checkpoint of {0} is missing, damaged or false; this device takes another route by itself if the relay \
         has one, and otherwise waits for a keeper or a member to publish a new checkpoint"
    )]
    BadCheckpoint(Audience),
    #[error(
        "at position {position}, this device's rows of {audience} differ from those that device {publisher} \
         published; it does not vouch for that checkpoint, and an admin should find out which device is wrong"
    )]
    Diverged {
        audience: Audience,
        position: Position,
        publisher: DeviceId,
    },
    /// Another thread or process is syncing this folder, and met this error.
    #[error("{message}")]
    InFollower { name: &'static str, message: String },
}

/// Why a file could not be stored or read.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum FileError {
    #[error(transparent)]
    BadReference(BadFileReference),
    #[error(
        "a file may have at most {} bytes (2 GiB); nothing was stored, so split it into several",
        file::FILE_BYTES
    )]
    TooLarge,
    #[error(
        "no relay has this file yet, or no write that names it; a device that has it must sync, so try again later"
    )]
    NotUploaded,
    #[error(
        "no write named this file within the retention, so the relay has deleted it; it comes back if the device that \
         stored it still has it, and writes its reference into a row"
    )]
    Gone,
    #[error(
        "this device is in no audience whose rows have named this file; ask a manager to add you, or a member to share it"
    )]
    NotClaimed,
    #[error(
        "a row that was written here names a file that this device cannot fetch, so its readers cannot either; the list of \
         files shows it as `unshared`; ask someone who can fetch it to write its reference there"
    )]
    NotShared,
    #[error(
        "everyone in the store can read a migration, and this one has the reference of a file that is not theirs; nothing \
         was queued, so pick its rows by their keys or use an ordinary write"
    )]
    InMigration,
    #[error(
        "the disk has no room for this file; free some space or evict other files, and ask again"
    )]
    NoRoom,
    #[error(
        "a file was damaged on this device before it was saved, so it stays pending; store it again, and check the disk"
    )]
    Damaged,
    #[error(
        "the file's parts were not all given, or its draft was left for so long that it is gone; store it again"
    )]
    BadDraft,
    #[error("cannot read the file to store ({0}); nothing was stored")]
    Unreadable(std::io::Error),
    #[error("cannot write the file's bytes out ({0})")]
    Unwritable(std::io::Error),
}

impl FileError {
    fn name(&self) -> &'static str {
        match self {
            Self::BadReference(_) => "BadFileReference",
            Self::TooLarge => "FileTooLarge",
            Self::NotUploaded => "FileNotUploaded",
            Self::Gone => "FileGone",
            Self::NotShared | Self::InMigration => "FileNotShared",
            Self::NotClaimed => "NotAMember",
            Self::NoRoom => "DiskFull",
            Self::Unwritable(error) if error.kind() == std::io::ErrorKind::StorageFull => {
                "DiskFull"
            }
            Self::Damaged => "DatabaseDamaged",
            Self::BadDraft | Self::Unreadable(_) => "UnreadableFile",
            Self::Unwritable(_) => "StorageFailed",
        }
    }
}

impl From<BadFileReference> for Error {
    fn from(error: BadFileReference) -> Self {
        FileError::BadReference(error).into()
    }
}

/// Why a folder does not open with the key that was given. Nothing in it has changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum KeyProblem {
    #[error("this folder is encrypted; give its key")]
    Missing,
    #[error(
        "the key does not open this folder, unless its first page is damaged; give its own key"
    )]
    Wrong,
    #[error(
        "this folder is not encrypted; open it with no key, or encrypt it first by changing its key"
    )]
    NotEncrypted,
    #[error("a folder's key is 32 random bytes, or 64 hexadecimal digits; a password will not do")]
    Malformed,
}

/// What a relay was caught at.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Tampering {
    /// It admitted, altered, repeated or left out an entry.
    #[error("the entry at position {0} cannot stand there ({1})")]
    Entry(Position, Denial),
    /// It sent entries or blocks out of order, or left a gap.
    #[error("its history does not go on from position {0}")]
    Disorder(Position),
    /// It said that a write of this device was saved, and the audience has not had it.
    #[error("a write to {0} that it called saved is not in its log")]
    Dropped(Audience),
    /// It offered a checkpoint on one user's word, where another's is needed.
    #[error("it offered the checkpoint at position {0} without a second user's vouch")]
    Unvouched(Position),
    /// It had this device replay a store that started with imported rows.
    #[error("it sent the log from its start, and not the checkpoint of the store's first rows")]
    FirstRowsWithheld,
    /// It refused an entry for having seen the history that it sent itself.
    #[error("its history differs from the one that it sent this device")]
    Fork,
    /// It showed a new device a custodian that the maker of its code did not know.
    #[error("it shows another custodian than the one that the code's maker knew")]
    OtherCustodian,
    /// Its log has lost the migration that created a table for circles' rows, and has another table of that name.
    #[error(
        "since the restart, another table has the name of one that held circles' rows; read the schema, and accept it with `circlestore restart --confirm store`"
    )]
    OtherTable,
    /// It sent a message that does not decode, or that came out of turn.
    #[error("it sent a message that makes no sense")]
    Nonsense,
}

impl Error {
    /// The error's public name.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Schema(errors) => errors.name(),
            Self::Rows(error) => error.name(),
            Self::File(error) => error.name(),
            Self::SignIn(error) => error.name(),
            Self::NotAMember(_) => "NotAMember",
            Self::ReadOnly(_) | Self::NotACreator | Self::RevokesOwnNewId(_) => {
                Rejection::NotPermitted.name()
            }
            Self::CircleReloading(_) => "CircleReloading",
            Self::WriteTooLarge(_) | Self::TooManyAudiences(_) => "WriteTooLarge",
            Self::BadName | Self::ExternalIdTaken(..) => "BadName",
            Self::Rejected(rejection) => rejection.name(),
            Self::UnknownUser(_) => "UnknownUser",
            Self::UnknownCircle(_) => "UnknownCircle",
            Self::NothingToConfirm(_) => "NothingToConfirm",
            Self::WrongSafetyNumber | Self::NoSafetyNumber => "WrongSafetyNumber",
            Self::UnknownProposal(_) => "UnknownProposal",
            Self::AmbiguousName { .. } => "AmbiguousName",
            Self::ResetWouldDestroy { .. }
            | Self::RestartWouldDestroy(_)
            | Self::ReplacementWouldDestroy(_)
            | Self::JoinWouldDestroy
            | Self::DescendantsWouldDestroy(_) => Rejection::WouldDestroy.name(),
            Self::BadCode(BadCode::Garbled) => "BadCode",
            Self::BadCode(BadCode::Newer) | Self::UpdateNeeded | Self::AppOutdated { .. } => {
                "UpdateNeeded"
            }
            Self::WrongKindOfCode { .. } | Self::MislabelledCode { .. } => "WrongKindOfCode",
            Self::UnknownItem(_) => "UnknownItem",
            Self::NoSuchHandover(_) => "NoSuchHandover",
            Self::CannotAccept(_) => "CannotAccept",
            Self::WaitTimeout { .. } => "WaitTimeout",
            Self::DeviceCopied(_) => "DeviceCopied",
            Self::NoDevice(_) | Self::DeviceReplaced => "NoDevice",
            Self::DeviceExists | Self::JoinedAsAnother => "DeviceExists",
            Self::NotJoined => "NotJoined",
            Self::NewerFormat(_) => "NewerFormat",
            Self::OlderFormat(_) => "OlderFormat",
            Self::ChangedWhileDormant(_) => "Closed",
            Self::WrongKey(_) => "WrongKey",
            Self::FolderInUse(_) | Self::ReadIsStale | Self::ChangesQueued => "Busy",
            Self::KeyChangeUnfinished(_) => "KeyChangeUnfinished",
            Self::CommitInDoubt(_) | Self::KilledCommit => "CommitInDoubt",
            Self::Damaged(_) | Self::TwoDatabases(_) => "DatabaseDamaged",
            Self::StagingCopyDamaged => "StagingCopyDamaged",
            Self::Io { source, .. }
                if matches!(
                    source.kind(),
                    std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded
                ) =>
            {
                "DiskFull"
            }
            Self::Io { .. } => "StorageFailed",
            Self::BadRelayUrl(_) => "BadRelayUrl",
            Self::InsecureRelay(_) => "InsecureRelay",
            Self::BadCertificate(_) => "BadCertificate",
            Self::RelayUnreachable(_) => "RelayUnreachable",
            Self::SchemaUnconfirmed => "SchemaUnconfirmed",
            Self::Suspended => "Suspended",
            Self::RelayRestored => "RelayRestored",
            Self::StoreSuspended => "StoreSuspended",
            Self::StoreFull => "StoreFull",
            Self::SyncTimeout => "SyncTimeout",
            Self::OverBudget => crate::OutboxItem::OVER_BUDGET,
            Self::UnknownStore => "UnknownStore",
            Self::MayNotCreate => "MayNotCreate",
            Self::UnsupportedVersion(_) => "UnsupportedVersion",
            Self::RelayTampered(_) => "RelayTampered",
            Self::RelayRolledBack => "RelayRolledBack",
            Self::BadKey { .. } => "BadKey",
            Self::BadCheckpoint(_) => "BadCheckpoint",
            Self::Diverged { .. } => "Diverged",
            Self::InFollower { name, .. } => name,
        }
    }
}

fn listed(ids: &[impl ToString]) -> String {
    Vec::from_iter(ids.iter().map(ToString::to_string)).join(", ")
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::Rows(error.into())
    }
}
