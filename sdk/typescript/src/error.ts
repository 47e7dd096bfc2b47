/** A broken schema rule. */
export type SchemaErrorName =
  | "KeySpansAudiences"
  | "StoreReferencesCircle"
  | "ReferenceAcrossCircles"
  | "HiddenVeto"
  | "NonDeterministicRule"
  | "MissingPrimaryKey"
  | "UnsupportedSchema";

/** Why a write lost, or a row was set aside. A write that cannot hold here fails at once with the same name. */
export type VerdictName =
  | "DuplicateKey"
  | "UniqueTaken"
  | "ParentMissing"
  | "RowStillReferenced"
  | "CheckFailed"
  | "DependsOnLostWrite"
  | "AnotherPartLost"
  | "Malformed"
  | "ChangedSinceRead"
  | "AlreadyResolved"
  | "DeviceCopied"
  | "SchemaChanged"
  | "TooCostly"
  | "CannotReplace"
  | "NotPermitted"
  | "ParentDeleted"
  | "TableDropped"
  | "ColumnDropped"
  | "MissedCopy"
  | "RowDeleted";

/** Why this device refused a statement or a commit. */
export type CommitErrorName =
  | "NotAMember"
  | "CircleReloading"
  | "StoreReloading"
  | "ReferenceOutsideAudience"
  | "KeyIsImmutable"
  | "WriteTooLarge"
  | "NoSuchConflict"
  | "UnknownCursor"
  | "BadFileReference"
  | "FileTooLarge"
  | "FileNotUploaded"
  | "FileGone"
  | "FileNotShared"
  | "UnreadableFile"
  | "BadArchive"
  | "UnknownArchive"
  | "NothingToUndo"
  | "CannotRestore"
  | "CannotRetry"
  | "NoSuchHandover"
  | "CannotAccept"
  | "CannotMove"
  | "InvalidSql"
  | "InvalidText"
  | "SqlNotAllowed"
  | "RolledBack";

/** Why an outbox item never entered the log. */
export type RejectionName =
  | "AccessLost"
  | "NotPermitted"
  | "UnknownUser"
  | "Superseded"
  | "LastAdmin"
  | "InviteEnded"
  | "TooManyDevices"
  | "WouldDestroy"
  | "KeysChanged"
  | "Unconfirmed"
  | "NeedsConsent"
  | "CircleClosed"
  | "NotASource"
  | "AmbiguousName";

/** The error of a `saved` write whose verdict this device cannot learn, having lost access first. Do not make it again. */
export type NoVerdictName = "NoVerdict";

/** The error of an `unknown` write: a relay has lost one of its parts, and the others may have applied. Do not make it again whole. */
export type WriteIncompleteName = "WriteIncomplete";

/** The error of a `pending` item whose user has spent a budget. It goes out by itself when that is renewed. */
export type OverBudgetName = "OverBudget";

/** Why syncing failed. */
export type SyncErrorName =
  | "RelayUnreachable"
  | "RelayTampered"
  | "RelayRolledBack"
  | "BadKey"
  | "BadCheckpoint"
  | "UpdateNeeded"
  | "Diverged"
  | "SchemaUnconfirmed"
  | "Suspended"
  | "RelayRestored"
  | "StoreSuspended"
  | "StoreFull"
  | "StagingCopyDamaged"
  | "SyncTimeout"
  | "WaitTimeout"
  | "UnknownStore"
  | "MayNotCreate"
  | "UnsupportedVersion";

/** Trouble with the device itself, or with an argument. */
export type DeviceErrorName =
  | "NoDevice"
  | "DeviceExists"
  | "NotJoined"
  | "NewerFormat"
  | "OlderFormat"
  | "WrongKey"
  | "KeyChangeUnfinished"
  | "BadLocalSchema"
  | "DatabaseDamaged"
  | "UnsupportedSqlite"
  | "DiskFull"
  | "StorageFailed"
  | "StorageCleared"
  | "CommitInDoubt"
  | "Busy"
  | "Closed"
  | "Crashed"
  | "BadArgument"
  | "BadCertificate"
  | "BadCode"
  | "WrongKindOfCode"
  | "BadName"
  | "BadRelayUrl"
  | "InsecureRelay"
  | "UnknownCircle"
  | "UnknownProposal"
  | "NothingToConfirm"
  | "WrongSafetyNumber"
  | "BadToken"
  | "ForeignToken"
  | "TokenExpired"
  | "TokenReplayed"
  | "WrongNonce"
  | "ApprovalNeeded"
  | "SignInUnavailable"
  | "UnknownTable"
  | "UnknownItem";

/** The same words as in Rust and on the command line. */
export type ErrorName =
  | SchemaErrorName
  | VerdictName
  | NoVerdictName
  | WriteIncompleteName
  | OverBudgetName
  | CommitErrorName
  | RejectionName
  | SyncErrorName
  | DeviceErrorName;

/** Every failure of the SDK. Switch on `name`; `message` says what to do next. */
export class CirclestoreError extends Error {
  constructor(
    override readonly name: ErrorName,
    message: string,
  ) {
    super(message);
  }
}
