//! Everything that an app can ask of a device without waiting for the network.

use circlestore::{Milestone, Value};
use serde::Deserialize;

use crate::value::read_values;

/// One call. Each is the [`circlestore::Device`] method of the same name, unless it says otherwise.
/// Wherever a circle or a user is asked for, its id or its name will do.
#[derive(Debug, Clone, Deserialize)]
#[serde(
    tag = "command",
    rename_all = "camelCase",
    rename_all_fields = "camelCase",
    // A misspelt option could otherwise skip a check.
    deny_unknown_fields
)]
#[allow(missing_docs, reason = "the library's methods document these")]
pub enum Command {
    /// The ids of the device, its store and its user.
    Identity,
    HasJoinedDespite {
        failure: String,
    },
    Status,
    Devices,
    SyncedAt,
    Relays,
    SetRelays {
        relays: Vec<String>,
    },

    Query {
        sql: String,
        #[serde(deserialize_with = "read_values")]
        parameters: Vec<Value>,
    },
    Execute {
        sql: String,
        #[serde(deserialize_with = "read_values")]
        parameters: Vec<Value>,
        /// Another command follows at once, so live queries wait for that.
        #[serde(default)]
        followed: bool,
    },
    /// Opens a transaction. Until it ends, any command but the next three fails as `Busy`.
    Begin {
        #[serde(default)]
        strict: bool,
    },
    /// Runs statements in the open transaction.
    Step {
        sql: String,
        #[serde(deserialize_with = "read_values")]
        parameters: Vec<Value>,
    },
    Commit,
    Rollback,
    Migrate {
        ddl: String,
        #[serde(default)]
        destroy: bool,
        #[serde(default)]
        set_aside: bool,
    },
    DeclareLocal {
        ddl: String,
    },

    RestoreConflicts {
        write: String,
        audience: Option<String>,
        #[serde(default)]
        onto_present_rows: bool,
    },
    DismissConflicts {
        write: String,
        audience: Option<String>,
    },
    UndoDelete {
        write: String,
        audience: Option<String>,
        #[serde(default)]
        onto_present_rows: bool,
    },
    MoveRow {
        table: String,
        #[serde(deserialize_with = "read_values")]
        key: Vec<Value>,
        from: String,
        to: String,
    },

    /// Starts a live query, whose rows come as notices under the name `watch`.
    Watch {
        watch: String,
        sql: String,
        #[serde(deserialize_with = "read_values")]
        parameters: Vec<Value>,
    },
    Unwatch {
        watch: String,
    },

    Invite {
        name: String,
        #[serde(default)]
        admin: bool,
        valid_for_ms: Option<u64>,
        external_id: Option<String>,
    },
    Link {
        valid_for_ms: Option<u64>,
    },
    InviteReplacement {
        user: String,
        valid_for_ms: Option<u64>,
        #[serde(default)]
        destroy: bool,
    },
    /// One step of it, for a host that carries the requests. It gives the next, given the service's answers so far.
    ApproveSignIn {
        code: String,
        replace: Option<String>,
        answers: Vec<String>,
    },
    PaperKey,
    NameCustodian {
        name: String,
    },
    /// It gives the id of the last of its outbox items.
    ConfirmUser {
        user: String,
        safety_number: Option<String>,
        #[serde(default)]
        unverified: bool,
    },
    SetAdmin {
        user: String,
        admin: bool,
    },
    LimitCircleCreators {
        limited: bool,
    },
    SetCircleCreator {
        user: String,
        allowed: bool,
    },
    RequireConsent {
        /// Null ends the requirement, so it must be said.
        #[serde(deserialize_with = "Option::deserialize")]
        above: Option<u32>,
    },
    ConsentTo {
        proposal: u64,
    },
    RetractProposal {
        proposal: u64,
    },
    UpgradeStore,
    RestartStore {
        #[serde(default)]
        destroy: bool,
    },
    Restart {
        audience: String,
        #[serde(default)]
        source: Option<String>,
    },
    EndRestart,
    ConfirmMembers {
        audience: String,
    },
    AskRestartStatus,
    PassFor {
        user: String,
    },
    /// It gives the id of the last of its outbox items.
    EnterWith {
        pass: String,
    },
    RenameCircle {
        circle: String,
        name: String,
    },
    CloseCircle {
        circle: String,
    },
    ReopenCircle {
        circle: String,
    },
    CreateCircle {
        name: String,
    },
    AddMembers {
        circle: String,
        users: Vec<String>,
        #[serde(default)]
        manager: bool,
    },
    AddReadOnly {
        circle: String,
        users: Vec<String>,
    },
    RemoveMembers {
        circle: String,
        users: Vec<String>,
        #[serde(default)]
        destroy: bool,
    },
    LeaveCircle {
        circle: String,
        #[serde(default)]
        destroy: bool,
    },
    Revoke {
        #[serde(default)]
        users: Vec<String>,
        #[serde(default)]
        devices: Vec<String>,
        #[serde(default)]
        keep: Vec<String>,
        #[serde(default)]
        destroy: bool,
    },
    TrustKeeper {
        user: String,
        trusted: bool,
    },
    Reset {
        audience: String,
        #[serde(default)]
        destroy: bool,
    },
    RestoreVoidedRows {
        audience: String,
    },
    DismissVoidedRows {
        audience: String,
    },

    Feed {
        name: String,
        after: Option<String>,
        limit: Option<u32>,
    },
    AckFeed {
        name: String,
        cursor: String,
    },
    SetFeedBound {
        name: String,
        bound: u64,
    },
    DropFeed {
        name: String,
    },

    File(crate::FileCommand),
    /// Takes the next step of the job with this name.
    StepArchiveJob {
        job: String,
        request: crate::ArchiveRequest,
    },
    /// Gives it up.
    EndArchiveJob {
        job: String,
    },

    /// Only where there is a file system.
    #[cfg(feature = "native")]
    Export {
        file: std::path::PathBuf,
    },
    /// The file that `export` would write.
    ExportBytes,

    /// It gives the item if that has reached the milestone, and otherwise nothing.
    OutboxItem {
        id: String,
        reached: Milestone,
    },
    AcceptHandover {
        id: String,
    },
    DismissHandover {
        id: String,
    },
    ForbidHandovers {
        #[serde(default)]
        users: Vec<String>,
        #[serde(default)]
        devices: Vec<String>,
    },
    Retry {
        id: String,
    },
    Dismiss {
        id: String,
    },
}
